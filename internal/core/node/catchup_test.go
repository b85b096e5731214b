package node_test

import (
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
)

// cellWithLaggard returns a cell's replicas, the master first. The last has just missed some commits.
func cellWithLaggard(t *testing.T, commits int) (*cell, []*replica) {
	c, rs := newCell(t).settle()
	open := &pb.Request{Id: 1, Open: &pb.Open{Principal: &pb.Principal{Name: "root", Role: pb.Principal_ADMIN}}}
	rs[0].node.FromProxy(c.now, link, &pb.Uplink{Epoch: rs[0].epoch(), Calls: []*pb.Call{{Client: 1, Request: open}}})
	c.run(time.Second)
	rs[2].paused = true
	for range commits {
		rs[0].keepAlive()
		rs[0].call(&pb.Request{Change: writeOf("x")})
		c.run(5 * time.Millisecond)
		rs[0].node.Durable(rs[0].saved)
	}
	rs[2].paused = false
	rs[2].restart()
	return c, rs
}

func TestFollowerThatIsSlowToCatchUpDoesNotStopTheCell(t *testing.T) {
	t.Parallel()
	c, rs := cellWithLaggard(t, 3000)
	c.snapshots = true
	for was := rs[2].state.Revision(); rs[2].state.Revision() < was+100; {
		c.run(time.Millisecond)
	}
	rs[1].paused = true
	c.run(3 * time.Millisecond)
	before := rs[0].answers
	rs[0].keepAlive()
	for range 50 { // each turn of applying takes it 100 ms
		rs[2].paused = true
		c.run(99 * time.Millisecond)
		rs[2].paused = false
		c.run(time.Millisecond)
	}
	isLate := rs[0].answers == before
	if c.run(time.Second); rs[0].answers == before {
		t.Fatal("the KeepAlive was never answered")
	}
	if isLate {
		t.Error("a KeepAlive waited for over 5 s, while a majority was up")
	}
}

// The cell's SendSnapshot fails the test.
func TestFollowerThatNobodyWaitsForIsSentNoShortcut(t *testing.T) {
	t.Parallel()
	c, rs := cellWithLaggard(t, 1500)
	for range 20 {
		rs[2].paused = true
		c.run(99 * time.Millisecond)
		rs[2].paused = false
		c.run(time.Millisecond)
	}
	if behind := rs[0].state.Revision() - rs[2].state.Revision(); behind < 500 {
		t.Errorf("it is only %d revisions behind", behind)
	}
}
