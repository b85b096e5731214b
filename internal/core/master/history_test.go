package master

import (
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

func someDay() time.Time { return time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC) }

// masterAt returns a master with a wall clock, and a function that has it propose an entry, which is returned if it may.
func masterAt(cellVersion uint32) (*Master, func(clock.Instant) *pb.Batch) {
	st := state.New()
	st.BeginAtLeastAt(cellVersion)
	m := &Master{state: st, batcher: newBatcher(1, st)}
	m.SetWallClock(someDay)
	return m, func(now clock.Instant) *pb.Batch {
		m.batcher.reserve(0)
		m.batcher.propose(now, func([]byte) bool { return true })
		if len(m.batcher.proposed) == 0 {
			return nil
		}
		return &m.batcher.applied().batch
	}
}

func TestRevisionsDoNotRunAheadOfTheClock(t *testing.T) {
	for cellVersion, perSecond := range map[uint32]uint64{state.WideRangeVersion - 1: 1 << 16, state.WideRangeVersion: 1 << 20} {
		m, propose := masterAt(cellVersion)
		const began, seconds = clock.Instant(time.Hour), 10
		first := propose(began)
		if first == nil {
			t.Fatal("the first entry waits")
		}
		m.state.Apply(1, &pb.Batch{Epoch: 1, Version: cellVersion, SkipTo: first.SkipTo + seconds*perSecond}) // as a burst of writes would
		if propose(began.Add((seconds-1)*time.Second)) != nil {
			t.Errorf("at version %d an entry is proposed though the revisions are a second ahead", cellVersion)
		}
		if propose(began.Add(seconds*time.Second)) == nil {
			t.Errorf("at version %d an entry waits though the clock has caught up", cellVersion)
		}
	}
}

// Otherwise a rollback to before the rise would issue again what had been drawn at the faster pace.
func TestRiseToWideRangesSkipsToTheTimeOfDay(t *testing.T) {
	m, propose := masterAt(state.WideRangeVersion - 1)
	m.state.Apply(1, propose(1))
	inFlight := m.state.Revision() + 1
	m.RaiseVersion(state.WideRangeVersion)
	if pb.Gaps(m.History().Gaps).Has(inFlight) {
		t.Error("a revision that an entry in flight may draw is announced as skipped, so proxies would say that the cell had gone back")
	}
	m.state.Apply(1, propose(2))
	if want := m.state.Numbering(state.WideRangeVersion).RevisionAt(someDay()); m.state.Revision() != want || !pb.Gaps(m.History().Gaps).Has(want-1) {
		t.Errorf("the history is %v, and should have skipped to %d", m.History(), want)
	}
	if propose(3) == nil {
		t.Error("the master waits for the revisions that it skipped")
	}
}
