package storage

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func TestRebuildReadsTheValuesAfterOneThatIsDamaged(t *testing.T) {
	path, keys := t.TempDir(), []string{"a", "b", "c", "d"}
	d := must(OpenDir(path, Identity{Cell: "cell", Replica: "r0"}, Options{}))
	check(d.Format())
	s := must(d.OpenStore(0))
	var records []Record
	for _, key := range keys { // each in a block of its own
		records = append(records, Record{Key: []byte(key), Value: bytes.Repeat([]byte(key), 64<<10)})
	}
	check(errors.Join(s.Save(nil, 1, records), s.Close()))
	for _, blob := range must(filepath.Glob(filepath.Join(path, "store-1", "*.blob"))) {
		check(os.WriteFile(blob, bytes.Replace(must(os.ReadFile(blob)), []byte("bbbb"), []byte("bbbB"), 1), 0o600))
	}

	s = must(d.OpenStore(1))
	var lost []string
	export := func(stored func(string) []byte, _ func(Record) error) (bool, error) {
		for _, key := range keys {
			if stored(key) == nil {
				lost = append(lost, key)
			}
		}
		return false, nil
	}
	check(s.Rebuild(Position{Index: 1}, export, func(*View) error { return nil }))
	_ = s.Close() // it repeats why it has stopped
	if check(d.Close()); !slices.Equal(lost, []string{"b"}) {
		t.Errorf("it could not read %q", lost)
	}
}
