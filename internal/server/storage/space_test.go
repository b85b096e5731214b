package storage

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestWritesWaitForSpaceWhereverTheDiskFills(t *testing.T) {
	const saves = 12
	for n, reached := 0, true; reached; n++ {
		synctest.Test(t, func(t *testing.T) {
			disk := newTestDisk(vfs.NewCrashableMem())
			d := openFormatted(testOptions(disk))
			log, _, err := d.OpenLog()
			check(err)
			s := must(d.OpenStore(0))
			d.WaitForSpace(t.Context().Done())
			left := n
			disk.beforeChange(func(op errorfs.Op) error {
				takesRoom := !isSync(op) && op.Kind != errorfs.OpFileSyncTo && op.Kind != errorfs.OpRemove
				if takesRoom && left == 0 {
					return syscall.ENOSPC
				} else if takesRoom {
					left--
				}
				return nil
			})
			done := make(chan error, 1)
			go func() {
				done <- inOrder(
					func() error { return log.Append(nil, nil, make([]byte, 20<<10)) }, log.Sync,
					func() error { return d.RaiseVersion(2) },
					func() error { return saveRange(s, 0, saves) }, s.Sync,
				)
			}()
			time.Sleep(time.Minute)
			if reached = d.WaitingForSpace(); !reached && len(done) == 0 {
				t.Fatalf("change %d: the writes are stuck, and the directory does not say so", n)
			}
			disk.beforeChange(nil)
			if err := errors.Join(<-done, log.Close(), s.Close()); err != nil || d.WaitingForSpace() {
				t.Fatalf("change %d: with room again: %v", n, err)
			}
			s, got := must(d.OpenStore(saves)), newCollector()
			must(s.Load(got.visit))
			if !maps.Equal(got.contents, contentsAt(saves)) {
				t.Fatalf("change %d: the store has other contents", n)
			}
			check(errors.Join(s.Close(), d.Close()))
		})
		if !reached && n < 5 {
			t.Fatalf("no write waited at change %d", n)
		}
	}
}

func TestFailedSyncIsNotTriedAgain(t *testing.T) {
	disk := newTestDisk(vfs.NewCrashableMem())
	d := openFormatted(testOptions(disk))
	log, _, err := d.OpenLog()
	check(err)
	d.WaitForSpace(t.Context().Done())
	check(log.Append(nil, nil, []byte("meta")))
	disk.failAt(1, false) // the write succeeds, and so would a second sync
	if err := log.Sync(); !IsFull(err) || errors.Is(err, ErrDamaged) {
		t.Errorf("Sync gave %v", err)
	}
	_ = log.Close()
	check(d.Close())
}

// shortFile takes one byte of each write, and then says that the disk is full.
type shortFile struct {
	vfs.File
	data []byte
}

func (f *shortFile) Write(p []byte) (int, error) {
	f.data = append(f.data, p[0])
	if len(p) > 1 {
		return 1, syscall.ENOSPC
	}
	return 1, nil
}

func TestPartialWriteGoesOnFromWhereItStopped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := openFormatted(testOptions(vfs.NewMem()))
		d.WaitForSpace(t.Context().Done())
		short := &shortFile{}
		n, err := (&retryingFile{short, d.root.fs.(retryingFS)}).Write([]byte("abc"))
		if n != 3 || err != nil || string(short.data) != "abc" {
			t.Errorf("wrote %q, and returned %d, %v", short.data, n, err)
		}
		check(d.Close())
	})
}

func TestStagedSnapshotGivesWayOnAFullDisk(t *testing.T) {
	disk := newTestDisk(vfs.NewCrashableMem())
	d := openFormatted(testOptions(disk))
	s := must(d.OpenStore(0))
	check(errors.Join(saveRange(s, 0, 20), s.Sync()))
	var snapshot bytes.Buffer
	view := must(s.View())
	check(errors.Join(view.WriteSnapshot(t.Context(), &snapshot, 0), view.Close()))
	d.WaitForSpace(t.Context().Done())
	disk.beforeChange(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWrite && bytes.Contains([]byte(op.Path), []byte(storeName(2)+"/0")) {
			return syscall.ENOSPC
		}
		return nil
	})
	if _, err := s.Stage(&snapshot, nil); !IsFull(err) || errors.Is(err, ErrDamaged) {
		t.Errorf("Stage gave %v", err)
	}
	if left := must(d.root.sub(storeName(2)).list()); len(left) > 0 {
		t.Errorf("it left %v", left)
	}
	check(errors.Join(s.Close(), d.Close()))
}

// A smallStore is on a disk that has room for capacity bytes, and that holds nothing else.
type smallStore struct {
	*Store
	dir      *Dir
	capacity int64
	index    uint64
	want     map[string]string
	rng      *rand.Rand
	large    bool // its values are of largeValue bytes, and not smallValue
}

const smallValue, largeValue = 4 << 10, 32 << 10

func (s *smallStore) valueSize() int {
	if s.large {
		return largeValue
	}
	return smallValue
}

func newSmallStore(t *testing.T, capacity int64) *smallStore {
	d := openFormatted(testOptions(vfs.NewMem()))
	s := &smallStore{Store: must(d.OpenStore(0)), dir: d, capacity: capacity, want: map[string]string{}, rng: rand.New(rand.NewPCG(1, 1))}
	t.Cleanup(func() { check(errors.Join(s.Close(), d.Close())) })
	return s
}

func (s *smallStore) space() Space {
	return Space{s.capacity, s.capacity - must(s.dir.root.size(isReplicaData))}
}

func (s *smallStore) write(key int, remove bool) {
	r := Record{Key: fmt.Appendf(nil, "%04d", key), Value: randomBytes(s.rng, s.valueSize()), Delete: remove}
	s.want[string(r.Key)] = string(r.Value)
	if remove {
		delete(s.want, string(r.Key))
	}
	s.index++
	check(s.Save(nil, s.index, []Record{r}))
}

// maintain does what a replica does several times a second.
func (s *smallStore) maintain() Headroom {
	check(s.Sync())
	time.Sleep(2 * reclaimPause)
	must(s.Headroom(s.space(), time.Now()))
	check(s.Reclaim(context.Background(), s.space, int64(len(s.want)*s.valueSize())))
	time.Sleep(time.Second) // for the old files to be removed
	return must(s.Headroom(s.space(), time.Now()))
}

func TestOverwritesStayWithinTheStoresShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const files = 128
		s := newSmallStore(t, 4*files*smallValue)
		for i := range 12 * files {
			key := i
			if i >= files {
				key = s.rng.IntN(files)
			}
			s.write(key, false)
			if i%16 != 0 {
				continue
			}
			room := s.maintain()
			if used := s.capacity - s.space().Free; room.Bytes < 0 || room.Full || used > s.capacity*6/10 {
				t.Fatalf("after %d writes the store takes %d bytes of %d, and has %+v", i, used, s.capacity, room)
			}
		}
		got := newCollector()
		must(s.Load(got.visit))
		if !maps.Equal(got.contents, s.want) {
			t.Error("the store has other contents")
		}
	})
}

func TestStoreThatIsTooLargeForItsDiskIsFullUntilFilesAreDeleted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const files = 128
		s := newSmallStore(t, files*smallValue*3/2)
		for i := range files {
			s.write(i, false)
		}
		if room := s.maintain(); !room.Full {
			t.Fatalf("it has %+v", room)
		}
		for i := range files {
			if i%4 != 0 { // which leaves something in each blob file
				s.write(i, true)
			}
		}
		if room := s.maintain(); room.Full || room.Bytes <= 0 {
			t.Fatalf("after the deletions it has %+v", room)
		}
	})
}

// Pebble removes the files that a compaction has freed in the background, and the disk is measured only now and then.
func TestStoreIsNotFullWhileItsOldFilesAreBeingRemoved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const files = 128
		s := newSmallStore(t, 4*files*smallValue)
		for i := range files {
			s.write(i, false)
		}
		overwrite := func() {
			for i := range files {
				if i%4 != 0 { // which leaves something in each blob file
					s.write(i, false)
				}
			}
			check(s.Sync())
		}
		overwrite()
		removed := time.Now().Add(2 * time.Second)
		lagging := func() Space {
			if time.Now().Before(removed) {
				return Space{s.capacity, files * smallValue * 3 / 4}
			}
			return s.space()
		}
		check(s.Reclaim(t.Context(), lagging, files*smallValue))
		overwrite()
		if room := must(s.Headroom(s.space(), time.Now())); room.Full {
			t.Errorf("with a quarter of its disk in files it has %+v", room)
		}
	})
}

func TestSlowReaderCannotKeepTheStoreOverItsShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const files = 128
		s := newSmallStore(t, files*smallValue*7/2)
		var view *View
		for i := range 2 * files {
			s.write(i%files, false)
			if i == files {
				check(s.Sync())
				view = must(s.View())
			}
		}
		ignore := func(_, _ []byte) error { return nil }
		if room := s.maintain(); room.Bytes >= 0 || room.Full || view.Scan(ignore) != nil {
			t.Fatalf("at first it has %+v, and the reader is told %v", room, view.Scan(ignore))
		}
		saved := make(chan error, 1)
		go func() { saved <- s.Save(nil, s.index+1, nil) }()
		time.Sleep(maxPinned)
		must(s.Headroom(s.space(), time.Now()))
		if len(saved) > 0 {
			t.Error("a Save went on, and could have left no room to make room")
		}
		if err := view.Scan(ignore); !errors.Is(err, ErrViewTooOld) {
			t.Errorf("a minute later the reader is told %v", err)
		}
		check(view.Close())
		time.Sleep(time.Second)
		if room := must(s.Headroom(s.space(), time.Now())); room.Bytes <= 0 || <-saved != nil {
			t.Errorf("without the reader it has %+v", room)
		}
	})
}

func TestCapacityLeavesOutWhatIsSetAside(t *testing.T) {
	mem := vfs.NewMem()
	d := openFormatted(testOptions(mem))
	defer d.Close()
	check(d.root.sub(logName).write("large", make([]byte, 1<<20)))
	mem.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 1 << 20, TotalBytes: 8 << 20})
	before := must(d.NewSpaceMeter().Measure())
	check(d.Quarantine(ErrDamaged))
	if after := must(d.NewSpaceMeter().Measure()); before.Capacity>>20 != 2 || after.Capacity>>20 != 1 {
		t.Errorf("it went from %+v to %+v", before, after)
	}
}

func TestSmallFilesDoNotLowerTheCapacity(t *testing.T) {
	const total, files = 8 << 20, 100
	mem := vfs.NewMem()
	d := openFormatted(testOptions(mem))
	defer d.Close()
	mem.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: total / 2, TotalBytes: total})
	before := must(d.NewSpaceMeter().Measure())
	for i := range files {
		check(d.root.sub(logName).write(fmt.Sprint("small", i), []byte("x")))
	}
	mem.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: total/2 - files*4096, TotalBytes: total})
	if after := must(d.NewSpaceMeter().Measure()); after.Capacity != before.Capacity {
		t.Errorf("it went from %+v to %+v", before, after)
	}
}

func (s *smallStore) reopen() {
	check(errors.Join(s.Sync(), s.Close()))
	s.Store = must(s.dir.OpenStore(0))
}

// Closing a store right after a flush leaves a compaction due, which Pebble asks for while it opens.
func TestStoreThatIsRestartedOftenGoesOnCompacting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const files = 128
		s := newSmallStore(t, 1<<30) // so large that only Pebble's own compactions run
		for range 20 {
			for range files / 4 {
				s.write(s.rng.IntN(files), false)
			}
			s.reopen()
		}
		for range 20 {
			s.write(s.rng.IntN(files), false)
			s.maintain()
		}
		if tables := s.live.pebble.Metrics().Levels[0].TablesCount; tables > 8 {
			t.Errorf("%d tables wait to be compacted", tables)
		}
	})
}

func TestStoreThatIsOpenedOverItsShareMakesRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const files = 128
		s := newSmallStore(t, 8*files*smallValue)
		for i := 0; s.space().Free > s.capacity/3; i++ {
			s.live.scheduler.started.Do(func() {}) // it grows as it did under a release that never compacted it
			s.write(i%files, false)
			if i%32 == 0 {
				s.reopen()
			}
		}
		s.reopen()
		if room := must(s.Headroom(s.space(), time.Now())); room.Bytes >= 0 {
			t.Fatalf("it is not over its share: %+v", room)
		}
		if room := s.maintain(); room.Bytes <= 0 {
			t.Errorf("it has %+v", room)
		}
	})
}

func TestRewriteThatFillsTheDiskGivesUpAndIsRemoved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const files = 256
		disk := newTestDisk(vfs.NewCrashableMem())
		d := openFormatted(testOptions(disk))
		s := &smallStore{Store: must(d.OpenStore(0)), dir: d, want: map[string]string{}, rng: rand.New(rand.NewPCG(1, 1))}
		for i := range files {
			s.write(i, false)
		}
		check(s.Sync())
		time.Sleep(time.Minute)
		d.WaitForSpace(t.Context().Done())
		mem := folder{disk.mem, testPath}
		before := must(mem.size(isReplicaData))
		disk.beforeChange(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileWrite && must(mem.size(isReplicaData)) > before+files*smallValue/2 {
				return syscall.ENOSPC
			}
			return nil
		})
		s.live.reclaimer.rewriting.Store(true)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if err := errors.Join(s.live.compactAll(ctx), s.Close()); !IsFull(err) || errors.Is(err, ErrDamaged) || ctx.Err() != nil {
			t.Errorf("the rewrite ended with %v", err)
		}

		check(d.RemoveLeftovers())
		if after := must(mem.size(isReplicaData)); after > before+files*smallValue/16 {
			t.Errorf("the directory took %d bytes before the rewrite, and now takes %d", before, after)
		}
		s.Store = must(d.OpenStore(0))
		got := newCollector()
		must(s.Load(got.visit))
		if !maps.Equal(got.contents, s.want) {
			t.Error("the store has other contents")
		}
		check(errors.Join(s.Close(), d.Close()))
	})
}

// A replica that is killed while it receives a snapshot leaves a second store, which may take a third of the disk.
func TestSnapshotThatWasNeverInstalledIsALeftover(t *testing.T) {
	disk := newTestDisk(vfs.NewCrashableMem())
	d := openFormatted(testOptions(disk))
	s := &smallStore{Store: must(d.OpenStore(0)), dir: d, want: map[string]string{}, rng: rand.New(rand.NewPCG(1, 1))}
	for i := range 64 {
		s.write(i, false)
	}
	var snapshot bytes.Buffer
	view := must(s.View())
	check(errors.Join(view.WriteSnapshot(t.Context(), &snapshot, 0), view.Close()))
	staged := must(s.Stage(&snapshot, nil))
	check(errors.Join(staged.db.close(), s.Close()))

	check(d.RemoveLeftovers())
	if _, err := disk.mem.Stat(staged.db.dir.path); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("the snapshot is still there, or else %v", err)
	}
	s.Store = must(d.OpenStore(0))
	got := newCollector()
	must(s.Load(got.visit))
	if !maps.Equal(got.contents, s.want) {
		t.Error("the store has other contents")
	}
	check(errors.Join(s.Close(), d.Close()))
}

func TestNoFileThatIsInUseIsALeftoverWhereverThePowerIsCut(t *testing.T) {
	const files = 16
	disk := newTestDisk(vfs.NewCrashableMem())
	d := openFormatted(testOptions(disk))
	s := &smallStore{Store: must(d.OpenStore(0)), dir: d, want: map[string]string{}, rng: rand.New(rand.NewPCG(1, 1))}
	var survivors []*vfs.MemFS
	disk.cutPowerAtEverySync(func(mem *vfs.MemFS) { survivors = append(survivors, mem) })
	for _, rewrite := range []bool{false, true} {
		for range files {
			s.write(s.rng.IntN(files), false)
		}
		s.live.reclaimer.rewriting.Store(rewrite)
		check(errors.Join(s.Sync(), s.live.compactAll(t.Context())))
	}
	check(errors.Join(s.Close(), d.Close()))

	contents := func(mem *vfs.MemFS, first func(*Dir) error) map[string]string {
		d := openFormatted(testOptions(afterPowerCut(mem)))
		check(first(d))
		s, got := must(d.OpenStore(0)), newCollector()
		must(s.Load(got.visit))
		check(errors.Join(s.Close(), d.Close()))
		return got.contents
	}
	for i, mem := range survivors {
		if !maps.Equal(contents(mem, (*Dir).RemoveLeftovers), contents(mem, func(*Dir) error { return nil })) {
			t.Fatalf("after power cut %d, removing the leftovers changed the store", i)
		}
	}
}

// To try the same compaction again at once would stop the Store again, and its replica would restart every few seconds.
func TestStoreThatFoundItsDiskFullPutsOffCompactionsThatMayNotFit(t *testing.T) {
	for name, mend := range map[string]func(*Space){
		"there is room": func(space *Space) { space.Free = space.Capacity / 2 },
		"time passes":   func(*Space) { time.Sleep(compactionDelay) },
	} {
		synctest.Test(t, func(t *testing.T) {
			s, space := newSmallStore(t, 1<<30), Space{Capacity: 1 << 30}
			check(errors.Join(s.Close(), s.dir.RemoveLeftovers()))
			s.Store = must(s.dir.OpenStore(0))
			compactions := func() int64 {
				for range 10 {
					s.write(0, false)
					check(s.Sync())
					must(s.Headroom(space, time.Now()))
					time.Sleep(time.Second)
				}
				return s.live.pebble.Metrics().Compact.Count
			}
			if n := compactions(); n != 0 {
				t.Errorf("it ran %d compactions with no room for them", n)
			}
			mend(&space)
			if compactions() == 0 {
				t.Errorf("it does not compact once %s", name)
			}
		})
	}
}
