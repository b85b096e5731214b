package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/core/node"
	"github.com/tallowmere/bastion/internal/pb"
)

// tour is a little more than the audits take to go round the files of cellWithWrongFile.
const tour = 9 * time.Second

// cellWithWrongFile returns a cell and its replicas, the master first. That has
// "wrong" in a file for which the rest have "right". The audits reach that file at the end of their tour.
func cellWithWrongFile(t *testing.T) (*cell, []*replica) {
	c, rs := newCellOf(t, 5).atVersion(3).settle()
	c.snapshots = true
	open := &pb.Request{Id: 1, Open: &pb.Open{Principal: &pb.Principal{Name: "root", Role: pb.Principal_ADMIN}}}
	rs[0].node.FromProxy(c.now, link, &pb.Uplink{Epoch: rs[0].epoch(), Calls: []*pb.Call{{Client: 1, Request: open}}})
	c.run(time.Second)
	for slices.ContainsFunc(rs, func(r *replica) bool { return r.node.Status(c.now).Applied != rs[0].node.Status(c.now).Applied }) {
		c.run(time.Millisecond)
	}
	padding := make([]byte, pb.MaxFile)
	for i, r := range rs {
		for file := range 160 {
			r.writeUnlogged(fmt.Sprintf("/%03d", file), padding)
		}
		r.writeUnlogged("/last", []byte(map[bool]string{true: "wrong", false: "right"}[i == 0]))
	}
	c.run(time.Second)
	return c, rs
}

// writeUnlogged changes a file behind the log's back.
func (r *replica) writeUnlogged(path string, contents []byte) {
	op := &pb.Op{Kind: pb.Op_WRITE, Path: path, Contents: contents}
	write := &pb.Command{Session: r.state.Sessions.Slots()[0].Token, Request: r.state.Revision() + 10, Change: &pb.Change{Txn: &pb.Txn{Ops: []*pb.Op{op}}}}
	write.Invalidated = r.state.Touches(write)
	r.state.Apply(0, &pb.Batch{Commands: []*pb.Command{write}})
}

// readLast returns what the cell serves for the file in which its replicas differ, or "" if nobody serves.
func (c *cell) readLast() string {
	r := c.server()
	if r == nil {
		return ""
	}
	call := &pb.Call{Client: 1, Session: r.state.Sessions.Slots()[0].Token, Request: &pb.Request{Id: uint64(c.now), Read: &pb.Read{Name: "/last"}}}
	r.served = nil
	r.node.FromProxy(c.now, link, &pb.Uplink{Epoch: r.epoch(), Calls: []*pb.Call{call}})
	if c.run(100 * time.Millisecond); len(r.served) == 0 {
		return ""
	}
	return r.served[0]
}

// runKeepingSession runs the cell, and renews its one session meanwhile.
func (c *cell) runKeepingSession(d time.Duration) {
	for end := c.now.Add(d); c.now < end; c.run(time.Second) {
		for _, r := range c.replicas {
			renew := &pb.KeepAlives{Sessions: []uint64{r.state.Sessions.Slots()[0].Token}, Stamps: []int64{int64(c.now)}}
			r.node.FromProxy(c.now, link, &pb.Uplink{Epoch: r.epoch(), KeepAlives: renew})
		}
	}
}

func TestCopiesOfAWrongStateDoNotOutvoteTheRightOnes(t *testing.T) {
	c, rs := cellWithWrongFile(t)
	rs[3].replaceDisk()
	rs[4].replaceDisk()
	c.runKeepingSession(tour)
	if got := c.readLast(); got != "right" || rs[1].damage != nil || rs[2].damage != nil {
		t.Fatalf("the cell serves %q", got)
	}
	if status := c.server().node.Status(c.now); status.Spare != 0 {
		t.Errorf("three replicas are in doubt, but the status is %v", status)
	}
	inDoubt := []*replica{rs[0], rs[3], rs[4]}
	for _, r := range inDoubt {
		if r.marks.Doubt.Index == 0 || r.marks.Copied != (r != rs[0]) {
			t.Errorf("%s has saved the marks %+v", r.name, r.marks)
		}
	}

	// The way out that the runbook gives leaves three copies, which only the agreement of every voter can confirm.
	for _, r := range inDoubt {
		r.replaceDisk()
	}
	c.runKeepingSession(2 * tour)
	for _, r := range rs {
		if r.marks != (node.Marks{}) {
			t.Errorf("%s still has the marks %+v", r.name, r.marks)
		}
	}
	if got := c.readLast(); got != "right" {
		t.Errorf("after the repair the cell serves %q", got)
	}
}

// A right replica is in doubt from a wrong one's digest until the next right one's. If it
// restarts while its disk says so, it cannot serve for a whole tour of the audits.
func TestPassingDoubtLeavesTheDiskAtOnce(t *testing.T) {
	c, rs := newCellOf(t, 5).atVersion(3).settle()
	damaged, right := rs[0], rs[1]
	rs[3].paused, rs[4].paused = true, true
	damaged.corrupt(1)
	onDisk := 0
	for range 1000 {
		if c.run(time.Millisecond); right.marks.Doubt.Index != 0 {
			onDisk++
		}
	}
	if onDisk == 0 || onDisk > 20 {
		t.Errorf("in a second, its disk said for %d ms that it was in doubt", onDisk)
	}
}
