package state

import (
	"math"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/test/expect"
)

const narrowVersion = WideRangeVersion - 1

func year(n int) time.Time { return time.Date(n, 1, 1, 0, 0, 0, 0, time.UTC) }

// restoredAt returns a state that a restore at a cell version has made.
func restoredAt(t *testing.T, cellVersion uint32, incarnation uint64) *State {
	s := New()
	s.BeginAtLeastAt(cellVersion)
	if incarnation > 0 {
		expect.Is(t, s.Reincarnate(incarnation), nil)
	}
	return s
}

// lastOf returns the highest revision of a range.
func lastOf(n Numbering) uint64 { return n.start + n.width - 1 }

func TestEveryIncarnationIsAboveAllLowerOnesOfEitherVersion(t *testing.T) {
	s := New()
	var highest uint64
	for number := range uint64(maxIncarnation + 1) {
		if start := newIncarnation(number, WideRangeVersion).start; number > 0 && start <= highest {
			t.Fatalf("incarnation %d starts at %#x, and a lower one reaches %#x", number, start, highest)
		}
		for _, restoredAt := range []uint32{narrowVersion, WideRangeVersion} {
			s.meta.incarnation = newIncarnation(number, restoredAt)
			for runsAt := restoredAt; runsAt <= WideRangeVersion; runsAt++ {
				n := s.Numbering(runsAt)
				highest = max(highest, lastOf(n))
				if n.RevisionAt(year(2058)) >= n.RevisionAt(year(2059)) || n.Tick > time.Second>>16 {
					t.Fatalf("incarnation %d is numbered %+v", number, n)
				}
			}
		}
	}
	if highest > math.MaxInt64 {
		t.Errorf("revisions reach %#x, which is no zxid", highest)
	}
}

func TestWideRangesAllowAMillionRevisionsASecondUntil2092(t *testing.T) {
	for _, s := range []*State{
		restoredAt(t, narrowVersion, 0), restoredAt(t, narrowVersion, 31), restoredAt(t, narrowVersion, 20_000),
		restoredAt(t, WideRangeVersion, 1), restoredAt(t, WideRangeVersion, wideIncarnations-1),
	} {
		n := s.Numbering(WideRangeVersion)
		if drawn := n.RevisionAt(year(2091).Add(time.Second)) - n.RevisionAt(year(2091)); drawn < 1<<20 {
			t.Errorf("incarnation %d may draw %d in a second", s.Incarnation(), drawn)
		}
	}
}

func TestNoClockTakesRevisionsOutOfTheirRange(t *testing.T) {
	for _, number := range []uint64{0, 1, 31, wideIncarnations, maxIncarnation} {
		for _, v := range []uint32{narrowVersion, WideRangeVersion} {
			n := restoredAt(t, v, number).Numbering(v)
			last := n.start
			for _, y := range []int{1, 1970, 2027, 2091, 2093, 9999} {
				at := n.RevisionAt(year(y))
				if at < last || lastOf(n)-at < 1<<46 || at > lastOf(n) {
					t.Errorf("in incarnation %d at version %d, the year %d stands for revision %#x", number, v, y, at)
				}
				last = at
			}
		}
	}
}

// Masters of both releases take turns while a cell is upgraded. One whose numbers were lower would leave no gap.
func TestVersion7IsNumberedAsItsReleaseDid(t *testing.T) {
	expect.Equal(t, restoredAt(t, narrowVersion, 3).Numbering(narrowVersion).RevisionAt(year(2027)), 3<<48+94_694_400_000_000_000/15_258)
}

func TestIncarnationOutlastsTheRiseAndASave(t *testing.T) {
	s := restoredAt(t, narrowVersion, 5)
	epoch, issued := s.Epoch(9), s.Revision()
	for _, entry := range []*pb.Batch{
		{Version: narrowVersion},
		{Version: WideRangeVersion, SkipTo: s.Numbering(WideRangeVersion).RevisionAt(year(2080))},
	} {
		s.Apply(9, entry)
		var saved cellMeta
		expect.Is(t, saved.restore(pb.Encode(s.meta.record())), nil)
		expect.Equal(t, saved.incarnation, incarnation{5, 5 << 48})
		expect.Equal(t, s.Epoch(9), epoch)
		expect.Equal(t, s.hasIssued(issued), true)
		expect.Equal(t, s.hasIssued(4<<48+7), false)
	}
	reached := s.Revision()
	if s.Reincarnate(5) == nil {
		t.Error("it was restored as its own incarnation")
	}
	expect.Is(t, s.Reincarnate(6), nil)
	if s.Revision() <= reached || s.Epoch(1) <= epoch {
		t.Errorf("after revision %#x and epoch %#x come %#x and %#x", reached, epoch, s.Revision(), s.Epoch(1))
	}
}
