package storage

import (
	"testing"
	"testing/synctest"
	"time"
)

const pinnedFiles = 128

// newFullStore returns a store whose live records take so many percent of its disk.
func newFullStore(t *testing.T, percent int64) *smallStore {
	s := newSmallStore(t, pinnedFiles*smallValue*100/percent)
	for i := range pinnedFiles {
		s.write(i, false)
	}
	if room := s.maintain(); !room.Full {
		t.Fatalf("it has %+v", room)
	}
	return s
}

func TestReaderOfAFullStoreIsNotInTheWay(t *testing.T) {
	for _, percent := range []int64{55, 75, 90} {
		synctest.Test(t, func(t *testing.T) {
			s := newFullStore(t, percent)
			view := must(s.View())
			defer view.Close()
			compactions := s.live.pebble.Metrics().Compact.Count
			for range 30 {
				s.index++
				check(s.Save(nil, s.index, nil)) // as an audit is
				if room := s.maintain(); !room.Full || room.Pinned {
					t.Fatalf("at %d%% it has %+v", percent, room)
				}
			}
			check(view.Scan(func(_, _ []byte) error { return nil }))
			if n := s.live.pebble.Metrics().Compact.Count - compactions; n >= 30 {
				t.Errorf("at %d%% it made %d compactions, whose old tables the reader would keep", percent, n)
			}
		})
	}
}

// There is no room for a copy, so only a relocation can free the old values.
func TestReaderThatKeepsAFullStoreFromMakingRoomIsInTheWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newFullStore(t, 75)
		view := must(s.View())
		for i := range pinnedFiles {
			if i%2 != 0 {
				s.write(i, true)
			}
		}
		if room := s.maintain(); !room.Pinned {
			t.Errorf("it has %+v", room)
		}
		check(view.Close())
		for range 10 {
			s.maintain()
		}
		if room := s.maintain(); room.Full || room.Pinned {
			t.Errorf("without the reader it has %+v", room)
		}
	})
}

func TestReaderOfAFullStoreCannotFillTheDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newFullStore(t, 60)
		view := must(s.View())
		defer view.Close()
		for i := 0; !s.maintain().Pinned; i++ {
			if s.space().Free < s.capacity/16 || i > 2*pinnedFiles {
				t.Fatalf("after %d overwrites it has %+v, and the reader goes on", i, s.space())
			}
			s.live.reclaimer.blockSaves.Store(false) // nothing reclaims while this goroutine saves
			s.write(i%pinnedFiles, false)
		}
	})
}

// Deletions leave the replica's memory before the store has saved them.
func TestDeletionsThatAreYetToBeSavedMakeNoRoomForACopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const kept = pinnedFiles / 8
		s := newCrowdedStore(t, pinnedFiles, 62)
		view := must(s.View())
		defer view.Close()
		reclaim := func() {
			time.Sleep(time.Minute)
			must(s.Headroom(s.space(), time.Now()))
			check(s.Reclaim(t.Context(), s.space, kept*largeValue))
			if free := s.space().Free; free < s.capacity/8 {
				t.Fatalf("it has left %d bytes free of %d", free, s.capacity)
			}
		}
		reclaim()
		for i := range pinnedFiles {
			if i%8 != 0 {
				s.write(i, true)
			}
		}
		reclaim()
		if size := s.live.usage().current; size > s.space().storeBytes() {
			t.Errorf("with the deletions saved it still uses %d bytes of %d", size, s.capacity)
		}
	})
}
