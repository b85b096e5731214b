package storage

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallowmere/bastion/internal/test/knownbug"
)

// newCrowdedStore returns a store whose live values take the given percentage of its disk.
func newCrowdedStore(t *testing.T, files int, percent int64) *smallStore {
	return newSmallStore(t, 0).crowd(files, percent)
}

func (s *smallStore) crowd(files int, percent int64) *smallStore {
	s.capacity = int64(files) * largeValue * 100 / percent
	// So that Pebble's manifest and a flush are small parts of the disk, as they are of a real one.
	s.large, s.dir.opts.FlushSize = true, largeValue*3/2
	s.reopen()
	s.live.reclaimer.lowOnSpace.Store(true) // or Pebble would gather the values in one file
	for i := range files {
		s.write(i, false)
	}
	s.maintain()
	return s
}

func (s *smallStore) hasWhatWasWritten() bool {
	got := newCollector()
	must(s.Load(got.visit))
	return maps.Equal(got.contents, s.want)
}

// newRewrittenStore is newCrowdedStore, but the store was last rewritten when its disk was larger.
// Its values are in one file, as an earlier release or a far larger disk leaves them.
func newRewrittenStore(t *testing.T, files int, percent int64) *smallStore {
	s := newSmallStore(t, 0)
	s.dir.opts.tunePebble = func(o *pebble.Options) { o.TargetFileSizes[1] = 32 << 20 }
	return s.crowd(files, percent).rewrite(t)
}

func (s *smallStore) rewrite(t *testing.T) *smallStore {
	s.live.reclaimer.rewriting.Store(true)
	check(errors.Join(s.Sync(), s.live.compactAll(t.Context())))
	s.live.reclaimer.rewriting.Store(false)
	s.maintain()
	return s
}

// overwrite returns an error if old values come to take over 15% of the disk, of which the files take the given percentage.
// It runs two Reclaims for every four overwrites. A save that waits for one brings it forward, and gets none extra.
func (s *smallStore) overwrite(files int, percent int64) error {
	reclaimsLeft := 0
	for i := range files {
		if i%4 == 0 {
			reclaimsLeft = 2
		}
		for ; s.live.reclaimer.blockSaves.Load(); reclaimsLeft-- {
			if reclaimsLeft == 0 {
				return errors.New("saves go on waiting")
			}
			s.maintain()
		}
		s.write(s.rng.IntN(files), false)
		if i%4 != 3 {
			continue
		}
		for range reclaimsLeft {
			s.maintain()
		}
		if used := s.capacity - s.space().Free; used*100 > s.capacity*(percent+15) {
			return fmt.Errorf("after %d overwrites of files that take %d%% of the disk, it is %d%% full", i, percent, used*100/s.capacity)
		}
	}
	return nil
}

// The other replicas have room, so overwrites keep coming, though no copy of this store fits beside it.
func TestOldValuesDoNotFillADiskThatHasNoRoomForACopy(t *testing.T) {
	for _, percent := range []int64{48, 60} {
		synctest.Test(t, func(t *testing.T) {
			const files = 64
			s := newCrowdedStore(t, files, percent)
			if err := s.overwrite(files, percent); err != nil {
				t.Fatal(err)
			}
			if room := s.maintain(); percent > 50 && !room.Full || !s.hasWhatWasWritten() {
				t.Errorf("with files that take %d%% it has %+v, or other contents", percent, room)
			}
		})
	}
}

// A blob file is freed only if its live values fit in half of the free room.
func TestKnownIssueOldValuesStayInAFileThatIsTooLargeToMove(t *testing.T) {
	knownbug.Expect(t, func() error { return overwriteRewritten(t, newRewrittenStore) })
}

func TestRewriteMakesNoFileThatIsTooLargeToMove(t *testing.T) {
	err := overwriteRewritten(t, func(t *testing.T, files int, percent int64) *smallStore {
		return newCrowdedStore(t, files, percent).rewrite(t)
	})
	if err != nil {
		t.Error(err)
	}
}

func overwriteRewritten(t *testing.T, newStore func(t *testing.T, files int, percent int64) *smallStore) error {
	var failures []error
	for _, percent := range []int64{40, 60} { // the first fails narrowly, and the second whatever the timing of compactions
		synctest.Test(t, func(t *testing.T) {
			const files = 64
			s := newStore(t, files, percent)
			failures = append(failures, s.overwrite(files, percent))
			if room := s.maintain(); room.Full != (percent > 50) {
				failures = append(failures, fmt.Errorf("with files that take %d%% it has %+v", percent, room))
			}
			if !s.hasWhatWasWritten() {
				t.Errorf("with files that take %d%% it has other contents", percent)
			}
		})
	}
	return errors.Join(failures...)
}

// To remove old values takes some room, so a store that has none cannot, however little of it is live.
func TestKnownIssueStoreWithNoRoomAtAllKeepsItsOldValues(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const files = 64
		s := newRewrittenStore(t, files, 20)
		for i := range files {
			if i%8 != 0 {
				s.write(i, true)
			}
		}
		s.maintain() // the disk is still large, so it keeps the old values
		s.capacity -= s.space().Free
		if live := int64(len(s.want)) * largeValue; live > s.space().FileBytes() {
			t.Fatalf("files of %d bytes are too many for %+v", live, s.space())
		}
		for range 10 {
			s.maintain()
		}
		knownbug.Expect(t, func() error {
			if room := s.maintain(); room.Full {
				return fmt.Errorf("with files that take an eighth of its disk it has %+v", room)
			}
			return nil
		})
		s.capacity += s.capacity / 4 // as an operator would
		s.maintain()
		if room := s.maintain(); room.Full || !s.hasWhatWasWritten() {
			t.Errorf("once it has been given room it has %+v, or other contents", room)
		}
	})
}

func TestFullStoreKeepsTheRoomToRemoveOldValues(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const files = 64
		s := newCrowdedStore(t, files, 60)
		for s.space().Free >= s.space().reserve() {
			s.write(s.rng.IntN(files), false)
			check(s.Sync())
			time.Sleep(time.Second) // for compactions to end, and their old files to be removed
		}
		saveWaits := func() bool {
			must(s.Headroom(s.space(), time.Now()))
			saved := make(chan error, 1)
			go func() { saved <- s.Save(nil, s.index, nil) }()
			time.Sleep(time.Second)
			waits := len(saved) == 0
			s.live.reclaimer.blockSaves.Store(false)
			check(<-saved)
			return waits
		}
		if !saveWaits() {
			t.Error("old values may take the last of the disk")
		}
		// Now there is still no reserve, but nor are there old values. Only deletions can help, so they must be saved.
		s.capacity = s.capacity * 3 / 4
		for range 20 {
			s.maintain()
		}
		if room := s.maintain(); !room.Full || s.space().Free >= s.space().reserve() || saveWaits() {
			t.Errorf("with %+v of %+v, saves wait for what cannot come", room, s.space())
		}
	})
}

func TestRelocationComesToAnEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const files, size = 1024, 512 // the smallest values in blob files, where most of a file is overhead
		s := newSmallStore(t, files*size*3/2)
		for i := range files * 5 / 4 {
			s.index++
			check(s.Save(nil, s.index, []Record{{Key: fmt.Appendf(nil, "%04d", i*7%files), Value: randomBytes(s.rng, size)}}))
		}
		check(s.Sync())
		for range 20 {
			time.Sleep(time.Second)
			if must(s.live.reclaim(t.Context(), s.space, files*size)) == foundNothing {
				return
			}
		}
		t.Error("an idle store goes on moving its values")
	})
}

func plentyOfRoom() Space { return Space{Free: 1 << 30} }

func TestRelocationUndoesNoSave(t *testing.T) {
	const files = 32
	s := newSmallStore(t, 1<<30)
	ctx, cancel := context.WithCancel(t.Context())
	var relocating sync.WaitGroup
	defer relocating.Wait()
	defer cancel()
	every := map[uint64]bool{}
	for id := range uint64(1 << 12) {
		every[id+1] = true
	}
	relocating.Go(func() {
		for ctx.Err() == nil {
			must(s.live.saveAgain([]byte{recordPrefix}, every))
			check(s.live.saveEndsAgain())
		}
	})
	for round := range 20 {
		for i := range files {
			s.write(i, s.rng.IntN(4) == 0)
		}
		check(s.Sync())
		if !s.hasWhatWasWritten() || s.Durable() != s.index {
			t.Fatalf("in round %d the store has other contents, or is at %d and not %d", round, s.Durable(), s.index)
		}
	}
}

func TestRelocationChangesNothingWhereverThePowerIsCut(t *testing.T) {
	const files = 32
	disk := newTestDisk(vfs.NewCrashableMem())
	d := openFormatted(testOptions(disk))
	s := &smallStore{Store: must(d.OpenStore(0)), dir: d, want: map[string]string{}, rng: rand.New(rand.NewPCG(1, 1))}
	s.live.hold.active.Store(true) // so that Pebble moves no values by itself
	for _, step := range []int{1, 3} {
		for i := 0; i < files; i += step {
			s.write(i, step > 1 && i%2 == 0)
		}
		check(s.Sync())
	}
	var survivors []*vfs.MemFS
	disk.cutPowerAtEverySync(func(mem *vfs.MemFS) { survivors = append(survivors, mem) })
	if !must(s.live.relocate(t.Context(), plentyOfRoom, must(s.live.filesToRelocate(t.Context(), plentyOfRoom)))) {
		t.Error("it found nothing to move")
	}
	check(errors.Join(s.Close(), d.Close()))
	for i, mem := range survivors {
		d := openFormatted(testOptions(mem))
		s.Store = must(d.OpenStore(s.index))
		if !s.hasWhatWasWritten() || s.Durable() != s.index {
			t.Errorf("after power cut %d the store has other contents, or is at %d and not %d", i, s.Durable(), s.index)
		}
		check(errors.Join(s.Close(), d.Close()))
	}
}

func TestSnapshotFitsADiskThatHoldsOneCopyOfTheFiles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newCrowdedStore(t, 64, 60)
		var snapshot bytes.Buffer
		view := must(s.View())
		check(errors.Join(view.WriteSnapshot(t.Context(), &snapshot, 0), view.Close()))
		check(must(s.StageEmpty()).Install())
		staged := must(s.Stage(&snapshot, func(_, _ []byte) error {
			if free := s.space().Free; free < 0 {
				return fmt.Errorf("to receive it takes %d bytes of a disk of %d", s.capacity-free, s.capacity)
			}
			return nil
		}))
		check(staged.Install())
		if s.space().Free < 0 || !s.hasWhatWasWritten() {
			t.Errorf("the store has other contents, or leaves %d bytes free", s.space().Free)
		}
	})
}
