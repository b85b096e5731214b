package workload

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestAFileAddsGroupsToTheOneItExtendsAndReplacesItsEvents(t *testing.T) {
	text, err := ReadFile("../../workloads/tallowmere-short-grace.yaml")
	if err != nil {
		t.Fatal(err)
	}
	w := parse(t, string(text), 1)
	if w.Name != "tallowmere-short-grace" || w.Sessions() != 91_600 || len(w.Locksets) != 3 || len(w.Filesets) != 4 || len(w.Events) != 2 {
		t.Errorf("it reads as:\n%s", text)
	}
}

func TestABadExtendsIsRefused(t *testing.T) {
	for base, want := range map[string]string{"self.yaml": "extends another", "missing.yaml": "no such file"} {
		file := filepath.Join(t.TempDir(), "self.yaml")
		if err := os.WriteFile(file, []byte("extends: "+base), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := ReadFile(file); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("extending %s: %v, want %q", base, err, want)
		}
	}
}
