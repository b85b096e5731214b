package node_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/test/knownbug"
)

// cellWithLaggard returns a cell's replicas, the master first. The last has just missed some commits, each of so many small writes.
func cellWithLaggard(t *testing.T, commits, writes int) (*cell, []*replica) {
	c, rs := newCell(t).atVersion(state.SumVersion).settle()
	c.snapshots = true
	open := &pb.Request{Id: 1, Open: &pb.Open{Principal: &pb.Principal{Name: "root", Role: pb.Principal_ADMIN}}}
	rs[0].node.FromProxy(c.now, link, &pb.Uplink{Epoch: rs[0].epoch(), Calls: []*pb.Call{{Client: 1, Request: open}}})
	c.run(time.Second)
	rs[2].paused = true
	ops := slices.Repeat(writeOf("x").Txn.Ops, writes)
	for range commits {
		rs[0].keepAlive()
		rs[0].call(&pb.Request{Change: &pb.Change{Txn: &pb.Txn{Ops: ops}}})
		c.run(5 * time.Millisecond)
		rs[0].node.Durable(rs[0].saved)
	}
	rs[2].paused = false
	rs[2].restart()
	return c, rs
}

func TestFollowerTakesASnapshotIfThatIsQuickerThanTheLog(t *testing.T) {
	t.Parallel()
	for commits, want := range map[int]bool{700: false, 7000: true} {
		c, rs := cellWithLaggard(t, commits, 100)
		c.run(2 * time.Second)
		if took := rs[2].incoming != nil; took != want || rs[2].state.Revision() != rs[0].state.Revision() {
			t.Errorf("after %d commits it is at revision %d of %d; snapshot: %v", commits, rs[2].state.Revision(), rs[0].state.Revision(), took)
		}
	}
}

func TestKnownIssueFollowerThatIsSlowToCatchUpStopsTheCell(t *testing.T) {
	t.Parallel()
	c, rs := cellWithLaggard(t, 3000, 1)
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
	knownbug.Expect(t, func() error {
		if isLate {
			return errors.New("a KeepAlive waited for over 5 s, while a majority was up")
		}
		return nil
	})
}
