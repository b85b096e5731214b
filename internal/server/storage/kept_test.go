package storage

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// One of these is kept in a table, and the other in a blob file.
var keptValues = map[string][]byte{"large": bytes.Repeat([]byte("l"), 4000), "small": bytes.Repeat([]byte("s"), 300)}

// rebuildWithoutValues leaves them all unread.
func rebuildWithoutValues(s *Store) error {
	return s.Rebuild(Position{Index: 1}, func(_ func(string) []byte, add func(Record) error) (bool, error) {
		return true, errors.Join(add(Record{Key: []byte("large")}), add(Record{Key: []byte("small")}))
	}, func(*View) error { return nil })
}

func refillAll(s *Store) error {
	keys := []string{"large", "small"}
	return s.Search().Pass(context.Background(), keys, func(value []byte) {
		for _, key := range keys {
			if bytes.Equal(value, keptValues[key]) {
				check(s.Refill(key, value))
			}
		}
	})
}

func TestNoPowerCutLosesAValueThatIsUnread(t *testing.T) {
	disk := newTestDisk(vfs.NewCrashableMem())
	d := openFormatted(testOptions(disk))
	s := must(d.OpenStore(0))
	for key, value := range keptValues {
		check(s.Save(nil, 1, []Record{{Key: []byte(key), Value: value}}))
	}
	check(s.Sync())
	var survivors []*vfs.MemFS
	disk.cutPowerAtEverySync(func(left *vfs.MemFS) { survivors = append(survivors, left) })
	check(rebuildWithoutValues(s))
	_ = s.Close() // it has stopped
	s = must(d.OpenStore(1))
	check(errors.Join(refillAll(s), s.RemoveKept()))
	last := afterPowerCut(disk.mem)
	check(errors.Join(s.Close(), d.Close()))
	if slices.ContainsFunc(must(last.List(testPath)), isKept) {
		t.Error("the old store is still kept")
	}

	for i, left := range append(survivors, last) {
		s := openTestStore(left)
		s.removals.Wait()
		_ = refillAll(s) // a removal may have been cut short
		for key, want := range keptValues {
			if got := must(s.Get(key)); !bytes.Equal(got, want) {
				t.Errorf("after power cut %d, %s has %d bytes", i, key, len(got))
			}
		}
		check(s.Close())
	}
}

func TestRefillUndoesNoSave(t *testing.T) {
	s := openTestStore(vfs.NewMem())
	check(s.Save(nil, 1, []Record{{Key: []byte("written"), Value: []byte("new")}, {Key: []byte("deleted"), Delete: true}}))
	check(errors.Join(s.Refill("written", []byte("old")), s.Refill("deleted", []byte("old"))))
	if written, deleted := must(s.Get("written")), must(s.Get("deleted")); string(written) != "new" || deleted != nil {
		t.Errorf("they have %q and %q", written, deleted)
	}
	check(s.Close())
}

func TestRebuildDoesWithoutADiskThatIsSlowToFail(t *testing.T) {
	var isBad atomic.Bool
	var failures atomic.Int32
	disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if isBad.Load() && op.Kind == errorfs.OpFileReadAt && strings.Contains(op.Path, storeName(firstStore)) {
			failures.Add(1)
			time.Sleep(time.Millisecond)
			return &os.PathError{Op: "read", Path: op.Path, Err: syscall.EIO}
		}
		return nil
	}))
	s := openTestStore(disk)
	check(errors.Join(s.Save(nil, 1, []Record{{Key: []byte("flushed"), Value: keptValues["large"]}}), s.Sync()))
	check(s.Save(nil, 2, []Record{{Key: []byte("recent"), Value: keptValues["large"]}}))
	s.current().latch.failedReads.Store(int64(maxFailedReads - 10*time.Millisecond))
	check(s.Rebuild(Position{Index: 2}, func(stored func(string) []byte, _ func(Record) error) (bool, error) {
		isBad.Store(true)
		for range 100 {
			if stored("flushed") != nil {
				t.Error("a read has not failed")
			}
		}
		if !bytes.Equal(stored("recent"), keptValues["large"]) {
			t.Error("it has lost a value that is in no file")
		}
		return true, nil
	}, func(*View) error { return nil }))
	if failures.Load() > 20 {
		t.Errorf("it asked the disk %d times", failures.Load())
	}
	_ = s.Close() // it has stopped
}

func TestManifestThatHasLostItsEndCostsNoTable(t *testing.T) {
	fs := vfs.NewMem()
	d := openFormatted(testOptions(fs))
	s := must(d.OpenStore(0))
	check(errors.Join(s.Save(nil, 1, []Record{{Key: []byte("a"), Value: []byte("a")}}), s.Sync()))
	s.current().scheduler.Unregister() // so that the first table stays
	earlier := *s.current().catalog.manifest.Load()
	check(errors.Join(s.Save(nil, 2, []Record{{Key: []byte("b"), Value: []byte("b")}}), s.Close()))
	manifest := d.root.sub(storeName(firstStore)).join(earlier.name)
	writeFile(fs, manifest, readFile(fs, manifest)[:earlier.length])
	if _, err := d.OpenStore(2); !errors.Is(err, ErrDamaged) {
		t.Fatalf("it opened with %v", err)
	}
	var got []byte
	for s, err := range d.DamagedStores(2) {
		if err == nil {
			got, _ = s.current().getDespiteDamage("b")
			check(s.Close())
		}
	}
	if string(got) != "b" {
		t.Errorf("the spare gives %q", got)
	}
}

func TestSearchReadsACorruptBlockOnceForAllItsKeys(t *testing.T) {
	var reads atomic.Int32
	mem := vfs.NewMem()
	s := openTestStore(errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.Contains(op.Path, keptPrefix) {
			reads.Add(1)
		}
		return nil
	})))
	var records []Record
	var keys []string
	for i := range 100 {
		keys = append(keys, fmt.Sprint("k", i))
		records = append(records, Record{Key: []byte(keys[i]), Value: keptValues["small"][:100]})
	}
	check(errors.Join(s.Save(nil, 1, records), s.Sync(), rebuildWithoutValues(s)))
	for _, path := range filesIn(mem, keptPrefix+"1") {
		if strings.HasSuffix(path, tableSuffix) {
			flipBit(mem, path, 10)
		}
	}
	if err := s.Search().Pass(t.Context(), keys, func([]byte) {}); err == nil || int(reads.Load()) > len(keys)+20 {
		t.Errorf("it made %d reads, and gave %v", reads.Load(), err) // each key takes one of the index
	}
	_ = s.Close() // it has stopped
}
