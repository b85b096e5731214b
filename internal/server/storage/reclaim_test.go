package storage

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// In a large store a flush passes through several levels, and Pebble drops on the way whatever deletes nothing.
func TestLargeStoreIsRewrittenWhileItsSavesWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const files = 128
		s := newSmallStore(t, 1<<30)
		s.dir.opts.FlushSize = 4 << 20
		s.dir.opts.tunePebble = func(o *pebble.Options) {
			o.LBaseMaxBytes, o.TargetFileSizes[1] = 64<<10, 8<<10
			o.DisableAutomaticCompactions = true
		}
		s.reopen()
		s.live.reclaimer.lowOnSpace.Store(true) // or Pebble would gather the values by itself
		for _, step := range []int{1, 2} {
			for i := 0; i < files; i += step {
				s.write(i, false)
			}
			check(errors.Join(s.Sync(), s.live.compactAll(t.Context())))
		}
		before := s.live.usage().current
		s.capacity = files * smallValue * 7 / 2 // so that it makes a copy
		time.Sleep(time.Minute)                 // for old files to be removed
		check(s.Reclaim(t.Context(), s.space, files*smallValue))
		if after := s.live.usage().current; after > files*smallValue*9/8 || !s.hasWhatWasWritten() {
			t.Errorf("with %d bytes of files the store went from %d bytes to %d, or has other contents", files*smallValue, before, after)
		}
	})
}

func TestSavesDoNotWaitForARewriteThatFreesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const files = 64
		s := newSmallStore(t, files*smallValue*100/55)
		for i := range files {
			s.write(i, false)
		}
		check(s.Sync())
		space := func() Space { return Space{s.capacity, s.capacity / 3} }
		for range 10 {
			// It is told that little is live, so it expects much of a rewrite.
			check(s.Reclaim(t.Context(), space, smallValue))
			time.Sleep(time.Minute)
			if room := must(s.Headroom(space(), time.Now())); room.Full && !s.live.reclaimer.blockSaves.Load() {
				return
			}
		}
		t.Error("saves still wait")
	})
}

// A Reclaim that finds nothing pauses, and the store may pass half meanwhile.
func TestStoreThatCouldMakeRoomIsNotFull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const files = 64
		s := newCrowdedStore(t, files, 39)
		var room Headroom
		for round := 0; round < 5 && room.Bytes >= 0; round++ { // a compaction may free one round's old values
			for i := 1; i < files; i += 2 {
				s.write(i, false)
			}
			check(s.Sync())
			room = must(s.Headroom(s.space(), time.Now()))
		}
		if room.Bytes >= 0 {
			t.Fatalf("the store is not over its share: %+v", room)
		}
		if room.Full {
			t.Errorf("with files that take 39%% of its disk it has %+v", room)
		}
		before := s.live.usage().current
		check(s.Reclaim(t.Context(), s.space, files*largeValue))
		if after := s.live.usage().current; after >= before && after > s.space().storeBytes() {
			t.Error("its saves wait, and Reclaim has done nothing")
		}
	})
}
