package main

import (
	"path/filepath"
	"testing"
)

// Only a master under load passes work to other threads, so this one is made to think that it has that.
func TestAMasterWithThreadsBreaksNoPromise(t *testing.T) {
	t.Parallel()
	program := sabotaged(t, "internal/core/master/workers.go", "HasLightLoad() bool {", "HasLightLoad() bool { return false }\nfunc (m *Master) _() bool {")
	result := filepath.Join(t.TempDir(), "result.json")
	if out, status := lab(t, "run", write(t, []byte(contended)), "--bastion", program, "--json", result); status != 0 {
		t.Fatalf("exit status %d:\n%s", status, out)
	}
	ops := readResult(t, result).Ops
	for _, op := range []string{"read", "write", "lock"} {
		if ops[op].Completed == 0 {
			t.Errorf("%s: %+v", op, ops[op])
		}
	}
}
