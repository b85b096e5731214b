package storage

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// changesAt gives the records of the Save at index: small and large values, and deletions.
func changesAt(index uint64) []Record {
	rng := rand.New(rand.NewPCG(index, 0))
	records := make([]Record, 8)
	for i := range records {
		records[i].Key = fmt.Appendf(nil, "%x", rng.IntN(60))
		if records[i].Delete = rng.IntN(5) == 0; !records[i].Delete {
			records[i].Value = randomBytes(rng, rng.IntN(1<<rng.IntN(14)))
		}
	}
	return records
}

func contentsAt(index uint64) map[string]string {
	contents := map[string]string{}
	for i := range index {
		for _, r := range changesAt(i + 1) {
			if contents[string(r.Key)] = string(r.Value); r.Delete {
				delete(contents, string(r.Key))
			}
		}
	}
	return contents
}

func positionAt(index uint64) string { return strings.Repeat("p", int(index)) }

// saveRange makes the Saves after from, up to and including to.
func saveRange(s *Store, from, to uint64) error {
	for index := from + 1; index <= to; index++ {
		if err := s.Save([]byte(positionAt(index)), index, changesAt(index)); err != nil {
			return err
		}
	}
	return nil
}

// A collector gathers visited records, and insists on key order.
type collector struct {
	contents map[string]string
	last     string
}

func newCollector() *collector { return &collector{contents: map[string]string{}} }

func (c *collector) visit(key, value []byte) error {
	if len(c.contents) > 0 && string(key) <= c.last {
		return fmt.Errorf("key %q after %q", key, c.last)
	}
	c.last = string(key)
	c.contents[c.last] = string(value)
	return nil
}

func (c *collector) expect(t *testing.T, at Position) {
	t.Helper()
	if string(at.Data) != positionAt(at.Index) || !maps.Equal(c.contents, contentsAt(at.Index)) {
		t.Fatalf("records or position are not those of index %d", at.Index)
	}
}

func openTestStore(fs vfs.FS) *Store {
	d := openFormatted(testOptions(fs))
	defer func() { check(d.Close()) }()
	return must(d.OpenStore(0))
}

// loadStore starts on fs as a replica would, and checks that the records match their position.
func loadStore(t *testing.T, fs vfs.FS, logBase uint64) (index uint64, err error) {
	t.Helper()
	d := must(OpenDir(testPath, testID, testOptions(fs)))
	defer func() { check(d.Close()) }()
	s, err := d.OpenStore(logBase)
	if err != nil {
		return 0, err
	}
	got := newCollector()
	at, err := s.Load(got.visit)
	if err == nil {
		got.expect(t, at)
	}
	return at.Index, errors.Join(err, s.Close())
}

func TestStoreSurvivesPowerCutAtEverySync(t *testing.T) {
	disk := newTestDisk(vfs.NewCrashableMem())
	s := openTestStore(disk)
	promised := map[*vfs.MemFS]uint64{}
	var durable atomic.Uint64
	disk.cutPowerAtEverySync(func(left *vfs.MemFS) { promised[left] = durable.Load() })
	for index := uint64(0); index < 60; index += 10 {
		if err := errors.Join(saveRange(s, index, index+10), s.Sync()); err != nil {
			t.Fatal(err)
		}
		durable.Store(s.Durable())
		if s.Durable() != index+10 {
			t.Fatalf("durable %d after syncing %d", s.Durable(), index+10)
		}
	}
	check(s.Close())
	promised[afterPowerCut(disk.mem)] = 60
	for left, index := range promised {
		if got, err := loadStore(t, left, 0); err != nil || got < index {
			t.Fatalf("recovered index %d (%v), though %d was durable", got, err, index)
		}
	}
}

func TestStoreFlushesWhenAskedOrFull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := openTestStore(vfs.NewMem())
		defer func() { check(s.Close()) }()
		check(saveRange(s, 0, 1))
		if synctest.Wait(); s.Durable() != 0 {
			t.Errorf("durable %d before any flush", s.Durable())
		}
		s.Flush()
		if synctest.Wait(); s.Durable() != 1 {
			t.Errorf("durable %d after Flush, want 1", s.Durable())
		}
		check(saveRange(s, 1, 100))
		if synctest.Wait(); s.Durable() < 50 {
			t.Errorf("durable %d after many times FlushSize", s.Durable())
		}
	})
}

func TestStuckDiskHoldsSaveBackUntilItFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var armed atomic.Bool
		stuck := make(chan struct{})
		s := openTestStore(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if armed.Load() && isSync(op) {
				<-stuck
				return syscall.EIO
			}
			return nil
		})))
		armed.Store(true)
		done := make(chan error, 1)
		go func() { done <- saveRange(s, 0, 1000) }()
		synctest.Wait()
		s.Flush()
		if len(done) > 0 || s.Durable() != 0 {
			t.Error("Saves ran ahead of a stuck disk")
		}
		close(stuck)
		for _, err := range []error{<-done, s.Err(), s.Close()} {
			if !errors.Is(err, syscall.EIO) {
				t.Errorf("got %v, want the disk's error", err)
			}
		}
	})
}

func TestStoreStopsCleanlyWhereverTheDiskFills(t *testing.T) {
	for n := 0; ; n++ {
		disk := newTestDisk(vfs.NewCrashableMem())
		d := openFormatted(testOptions(disk))
		failed := disk.failAt(n, n%2 == 0)
		var durable uint64
		s, err := d.OpenStore(0)
		if err == nil {
			for index := uint64(0); index < 18 && err == nil; index += 3 {
				err = errors.Join(saveRange(s, index, index+3), s.Sync())
			}
			err, durable = errors.Join(err, s.Close()), s.Durable()
		}
		check(d.Close())
		if !failed() {
			return
		}
		if err != nil && (!errors.Is(err, syscall.ENOSPC) || errors.Is(err, ErrDamaged)) {
			t.Fatalf("change %d failed: got %v, want only a full disk", n, err)
		}
		for _, fs := range []vfs.FS{afterPowerCut(disk.mem), disk.mem} {
			if got, err := loadStore(t, fs, 0); err != nil || got < durable {
				t.Fatalf("change %d failed: recovered index %d (%v), though %d was durable", n, got, err, durable)
			}
		}
	}
}

func TestStoreNoticesDamage(t *testing.T) {
	const index = 9
	mem := vfs.NewCrashableMem()
	s := openTestStore(mem)
	check(errors.Join(saveRange(s, 0, 5), s.Sync(), saveRange(s, 5, index), s.Close()))
	noticed := 0
	try := func(what string, harm func(fs vfs.FS)) {
		fs := afterPowerCut(mem)
		harm(fs)
		if _, err := loadStore(t, fs, index); errors.Is(err, ErrDamaged) {
			noticed++
		} else if err != nil {
			t.Errorf("%s: got %v", what, err)
		}
	}
	try("no folder", func(fs vfs.FS) { check(fs.RemoveAll(fs.PathJoin(testPath, storeName(1)))) })
	for _, file := range append(filesIn(afterPowerCut(mem), storeName(1)), mem.PathJoin(testPath, liveStoreName)) {
		data := readFile(afterPowerCut(mem), file)
		try(file+" removed", func(fs vfs.FS) { check(fs.Remove(file)) })
		try(file+" cut short", func(fs vfs.FS) { writeFile(fs, file, data[:len(data)/2]) })
		// Files keep their indexes and footers at the end, so look more closely there.
		for back := 1; back <= len(data); back += 1 + back/8 {
			try(fmt.Sprintf("%s flipped %d from the end", file, back), func(fs vfs.FS) { flipBit(fs, file, len(data)-back) })
		}
	}
	if noticed == 0 {
		t.Error("no damage was noticed")
	}
}

// A start writes a manifest of two records, and only the second says where
// sequence numbers go on from. What is saved without it hides behind older records.
func TestStoreWithTornManifestIsDamagedOrSound(t *testing.T) {
	mem := vfs.NewCrashableMem()
	s := openTestStore(mem)
	check(errors.Join(saveRange(s, 0, 9), s.Close()))
	must(loadStore(t, mem, 0))
	files := filesIn(afterPowerCut(mem), storeName(1))
	manifest := slices.Max(slices.DeleteFunc(files, func(f string) bool { return !strings.HasPrefix(mem.PathBase(f), "MANIFEST") }))
	data := readFile(afterPowerCut(mem), manifest)
	for keep := range data {
		fs := afterPowerCut(mem)
		writeFile(fs, manifest, data[:keep])
		index, err := loadStore(t, fs, 0)
		if errors.Is(err, ErrDamaged) {
			continue
		}
		check(err)
		s := openTestStore(fs)
		check(errors.Join(saveRange(s, index, 12), s.Close()))
		if index := must(loadStore(t, fs, 0)); index != 12 {
			t.Fatalf("with %d bytes of the manifest left, a store saved up to 12 came back at %d", keep, index)
		}
	}
}

func TestStoreBehindLogIsDamaged(t *testing.T) {
	fs := vfs.NewMem()
	s := openTestStore(fs)
	check(errors.Join(saveRange(s, 0, 5), s.Close()))
	if _, err := loadStore(t, fs, 6); !errors.Is(err, ErrDamaged) {
		t.Errorf("store at 5, log from 6: got %v", err)
	}
	if err := saveRange(s, 5, 6); !errors.Is(err, ErrClosed) {
		t.Errorf("Save after Close: got %v", err)
	}
}

// Nothing reads the records here but Pebble's own goroutines.
func TestDamageFoundByCompactionStopsTheStore(t *testing.T) {
	for how, harm := range map[string]func(fs vfs.FS, file string){
		"value":   func(fs vfs.FS, file string) { flipBit(fs, file, 10) },
		"footer":  func(fs vfs.FS, file string) { flipBit(fs, file, len(readFile(fs, file))-1) },
		"removed": func(fs vfs.FS, file string) { check(fs.Remove(file)) },
	} {
		synctest.Test(t, func(t *testing.T) {
			fs := vfs.NewMem()
			s := openTestStore(fs)
			save := func(key string) error {
				defer synctest.Wait()
				large := make([]byte, 1000)
				return errors.Join(s.Save(nil, 1, []Record{{Key: []byte("a" + key), Value: large}, {Key: []byte("z" + key), Value: large}}), s.Sync())
			}
			check(save("first"))
			for _, file := range filesIn(fs, storeName(1)) {
				if strings.HasSuffix(file, blobSuffix) {
					harm(fs, file)
				}
			}
			for i := 0; i < 100 && save(fmt.Sprint(i)) == nil; i++ {
			}
			if err := s.Close(); !errors.Is(err, ErrDamaged) {
				t.Errorf("%s: got %v", how, err)
			}
		})
	}
}

// A start once waited most of a minute for a compaction, and so did its cell.
func TestOpeningBeginsNoCompaction(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := newTestDisk(vfs.NewCrashableMem())
		s := openTestStore(disk)
		var survivors []*vfs.MemFS // some are cut off with a compaction due
		disk.cutPowerAtEverySync(func(fs *vfs.MemFS) { survivors = append(survivors, fs) })
		for i := range uint64(8) {
			check(errors.Join(saveRange(s, 10*i+1, 10*i+10), s.Sync()))
			synctest.Wait()
		}
		check(s.Close())
		for _, fs := range survivors {
			s := openTestStore(fs)
			synctest.Wait()
			compactions := s.live.pebble.Metrics().Compact
			if check(s.Close()); compactions.Count+compactions.NumInProgress > 0 {
				t.Fatal("a compaction began before anything had been saved")
			}
		}
	})
}
