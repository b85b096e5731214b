package master

import (
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

const narrowVersion = state.WideRangeVersion - 1

func someDay() time.Time { return time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC) }

// masterAt returns the first master of a new cell: see masterOf.
func masterAt(cellVersion uint32) (*Master, func(clock.Instant) *pb.Batch) {
	st := state.New()
	st.BeginAtLeastAt(cellVersion)
	return masterOf(st, someDay)
}

// masterOf returns a master with a wall clock, and a function that has it propose an entry, which is returned if it may.
func masterOf(st *state.State, timeOfDay func() time.Time) (*Master, func(clock.Instant) *pb.Batch) {
	m := &Master{state: st, batcher: newBatcher(1, st)}
	m.SetWallClock(timeOfDay)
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
	for cellVersion, perSecond := range map[uint32]uint64{narrowVersion: 1 << 16, state.WideRangeVersion: 1 << 20} {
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

// afterHours is a wall clock.
func afterHours(n time.Duration) func() time.Time {
	return func() time.Time { return someDay().Add(n * time.Hour) }
}

// upgradedCell returns the master that has raised a cell to wide ranges.
func upgradedCell() (*Master, func(clock.Instant) *pb.Batch) {
	m, propose := masterAt(narrowVersion)
	m.state.Apply(1, propose(1))
	m.RaiseVersion(state.WideRangeVersion)
	m.state.Apply(1, propose(2))
	return m, propose
}

// outrunPace draws ten seconds' revisions at once.
func outrunPace(m *Master) {
	m.state.Apply(1, &pb.Batch{Epoch: 1, Version: state.WideRangeVersion, SkipTo: m.state.Revision() + 10<<16})
}

// firstEntry returns the master that takes over a state, once it has made its gap.
func firstEntry(st *state.State, timeOfDay func() time.Time) *Master {
	m, propose := masterOf(st, timeOfDay)
	st.Apply(2, propose(1))
	return m
}

// imageBeforeTheRise returns the state of an upgradedCell's old disks.
func imageBeforeTheRise() *state.State {
	m, propose := masterAt(narrowVersion)
	m.state.Apply(1, propose(1))
	return m.state
}

// Images of whole machines bring back the earlier release too, which has only the gaps in its state.
func TestRollbackOfAnUpgradeLeavesAGap(t *testing.T) {
	upgraded, _ := upgradedCell()
	seen := firstEntry(upgraded.state, afterHours(1)).state.Revision()
	rolledBack := firstEntry(imageBeforeTheRise(), afterHours(2)).state
	if !pb.Gaps(rolledBack.History(0).Gaps).Has(seen) {
		t.Errorf("a client that saw revision %d is served by a cell whose history is %v", seen, rolledBack.History(0))
	}
}

func TestRollbackToBeforeTheShortTickIsShownToProxies(t *testing.T) {
	busy, propose := upgradedCell()
	outrunPace(busy)
	busy.state.Apply(1, propose(3))
	seen := firstEntry(busy.state, afterHours(1)).state.Revision()
	rolledBack := firstEntry(imageBeforeTheRise(), afterHours(2))
	if !pb.Gaps(rolledBack.History().Gaps).Has(seen) {
		t.Errorf("a client that saw revision %d is served by a cell whose history is %v", seen, rolledBack.History())
	}
}

func TestUpgradedCellTakesTheShortTickOnceItNeedsIt(t *testing.T) {
	m, propose := upgradedCell()
	wide := m.state.Numbering(state.WideRangeVersion)
	m.batcher.timeOfDay = afterHours(-1) // a step back must not take it into the gap that it has announced
	announced := pb.Gaps(m.History().Gaps)
	outrunPace(m)
	inFlight := m.state.Revision() + 1
	entry := propose(3)
	if entry == nil {
		t.Fatal("an entry waits for the long tick")
	}
	if pb.Gaps(m.History().Gaps).Has(inFlight) {
		t.Error("a revision that an entry in flight may draw is announced as skipped, so proxies would say that the cell had gone back")
	}
	m.state.Apply(1, entry)
	want := wide.RevisionAt(someDay())
	if m.state.Revision() != want || !pb.Gaps(m.History().Gaps).Has(want-1) || announced.Has(want) {
		t.Errorf("the history is %v, and should have skipped to %d", m.History(), want)
	}
	if propose(4) == nil {
		t.Error("the master waits for the revisions that it skipped")
	}
	if next := firstEntry(m.state, afterHours(1)); next.state.Revision() != wide.RevisionAt(afterHours(1)()) {
		t.Errorf("the next master leaves no gap by the short tick: its history is %v", next.History())
	}
}
