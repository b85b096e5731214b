package storage

import (
	"bytes"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// Every opening of the Store moves on to a new manifest, and a power cut may keep any of the names that are unsynced.
func TestManifestIsDurableBeforeAMarkerNamesIt(t *testing.T) {
	disk := filledDisk()
	markers := 0
	disk.beforeChange(func(op errorfs.Op) error {
		if _, number, ok := strings.Cut(op.Path, ".MANIFEST-"); ok && op.Kind == errorfs.OpCreate {
			markers++
			if _, err := disk.mem.CrashClone(vfs.CrashCloneCfg{}).Stat(path.Join(path.Dir(op.Path), "MANIFEST-"+number)); err != nil {
				t.Errorf("%s could outlive what it names: %v", op.Path, err)
			}
		}
		return nil
	})
	if _, _, err := start(t, disk); err != nil || markers == 0 {
		t.Fatalf("the start made %d markers, and gave %v", markers, err)
	}
}

// If a power cut kept the removal of the old marker and not the name of the new, the Store would seem not to exist.
func TestMarkerIsDurableBeforeTheLastIsRemoved(t *testing.T) {
	disk := filledDisk()
	removed := 0
	disk.beforeChange(func(op errorfs.Op) error {
		if old := path.Base(op.Path); strings.HasPrefix(old, "marker.manifest.") && op.Kind == errorfs.OpRemove {
			removed++
			isSuccessor := func(name string) bool { return strings.HasPrefix(name, "marker.manifest.") && name > old }
			if durable := must(afterPowerCut(disk.mem).List(path.Dir(op.Path))); !slices.ContainsFunc(durable, isSuccessor) {
				t.Errorf("%s is removed while only these names are durable: %v", old, durable)
			}
		}
		return nil
	})
	if _, _, err := start(t, disk); err != nil || removed == 0 {
		t.Fatalf("the start removed %d markers, and gave %v", removed, err)
	}
}

func TestRebuildReadsNoFileThatWasCutShortByTheStop(t *testing.T) {
	for _, kind := range []string{".sst", ".blob"} {
		disk := newTestDisk(vfs.NewCrashableMem())
		s := openTestStore(disk)
		db, value := s.current(), bytes.Repeat([]byte("v"), 64<<10)
		disk.beforeChange(func(op errorfs.Op) error {
			if strings.HasSuffix(op.Path, kind) {
				db.latch.trip(ErrDamaged)
			}
			return nil
		})
		check(db.pebble.Set([]byte{recordPrefix, 'k'}, value, pebble.NoSync))
		flushes := db.pebble.Metrics().Flush.Count // which counts those that fail too
		must(db.pebble.AsyncFlush())
		for db.pebble.Metrics().Flush.Count < flushes+2 && db.pebble.Metrics().Levels[0].TablesFlushed == 0 {
			time.Sleep(time.Millisecond)
		}
		if db.err() == nil {
			t.Fatalf("the flush wrote no %s file", kind)
		}
		err := s.Rebuild(Position{Index: 1}, func(stored func(string) []byte, _ func(Record) error) (bool, error) {
			if !bytes.Equal(stored("k"), value) {
				t.Errorf("%s: it did not read the value", kind)
			}
			return false, nil
		}, func(*View) error { return nil })
		if err != nil {
			t.Errorf("%s: %v", kind, err)
		}
		_ = s.Close() // it has stopped
	}
}
