package node_test

import (
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
)

// A sleepyPlanner takes every entry, but its thread never wakes.
type sleepyPlanner struct {
	job  func()
	jobs int
}

func (p *sleepyPlanner) LeastBytes() int { return 0 }
func (p *sleepyPlanner) IsDone() bool    { return p.job == nil }

func (p *sleepyPlanner) Start(parts ...func()) {
	job := func() {
		for _, part := range parts {
			part()
		}
	}
	p.job = job
	p.jobs++
}

func (p *sleepyPlanner) Wait() {
	if job := p.job; job != nil {
		p.job = nil
		job()
	}
}

func TestPlannerThatIsSlowToWakeHoldsUpNoLoneCaller(t *testing.T) {
	c, rs := cellWithFile(t, 3)
	before := rs[0].planner.jobs
	rs[0].call(&pb.Request{Change: writeOf("new")})
	c.run(10 * time.Millisecond)
	if rs[0].planner.jobs == before {
		t.Error("the entry was not given to the Planner")
	}
	c.wantServed("new")
}

func TestPlannedEntryThatIsReplacedHasNoEffect(t *testing.T) {
	c, rs := cellWithFile(t, 5)
	old, follower, rest := rs[0], rs[1], rs[2:]
	isApart := func(name string) bool { return name == old.name || name == follower.name }
	c.network = func(m *pb.PeerMessage) *pb.PeerMessage {
		if isApart(m.From) != isApart(m.To) {
			return nil
		}
		return m
	}
	old.call(&pb.Request{Change: writeOf("lost")})
	c.run(5 * time.Second)
	for _, r := range rest {
		if r.epoch() != 0 {
			r.call(&pb.Request{Change: writeOf("kept")})
		}
	}
	c.run(5 * time.Second)
	c.network = nil
	c.run(2 * time.Second)
	c.runUntilLevel()
	c.wantServed("kept")
	if follower.state.Sum() != rest[0].state.Sum() || old.state.Sum() != rest[0].state.Sum() {
		t.Error("the replicas differ")
	}
}
