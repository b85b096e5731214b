package master

import (
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

func TestRevisionsDoNotRunAheadOfTheClock(t *testing.T) {
	b := newBatcher(1, state.New())
	b.skipTo = 1
	const began = clock.Instant(time.Hour)
	propose := func(now clock.Instant) (proposed bool) {
		b.reserve(0)
		b.propose(now, func([]byte) bool { proposed = true; return true })
		b.proposed = nil
		return proposed
	}
	if !propose(began) {
		t.Fatal("the first entry waits")
	}
	const drawn = 10 * time.Second
	b.state.BeginAtLeastAt(state.SkipVersion)
	b.state.Apply(1, &pb.Batch{Epoch: 1, Version: state.SkipVersion, SkipTo: uint64(drawn / state.RevisionTick)}) // as a burst of writes would
	if propose(began.Add(drawn - time.Second)) {
		t.Error("an entry is proposed though the revisions are a second ahead")
	}
	if !propose(began.Add(drawn)) {
		t.Error("an entry waits though the clock has caught up")
	}
}
