package storage

import (
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// A replica on an empty disk makes three of these before it can vote.
func TestNewDatabaseTakesFewSyncs(t *testing.T) {
	disk, opts := newTestDisk(vfs.NewMem()), InMemory()
	var syncs atomic.Int64
	disk.beforeChange(func(op errorfs.Op) error {
		if isSync(op) {
			syncs.Add(1)
		}
		return nil
	})
	opts.FS = disk
	db := must(openDatabase(folder{disk, "/db"}, opts.withDefaults(), true))
	defer func() { check(db.close()) }()
	if n := syncs.Load(); n > 15 {
		t.Errorf("it took %d syncs", n)
	}
	if got, want := db.pebble.FormatMajorVersion(), db.options.FormatMajorVersion; got != want {
		t.Errorf("its format is %v, want %v", got, want)
	}
}
