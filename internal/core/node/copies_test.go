package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/core/consensus"
	"github.com/tallowmere/bastion/internal/core/node"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/test/knownbug"
)

// tour is a little more than the audits take to go round the files of cellWithWrongFile.
const tour = 9 * time.Second

// cellWithWrongFile returns a cell and its replicas, the master first. The first few of those have
// "wrong" in a file for which the rest have "right". The audits reach that file at the end of their tour.
func cellWithWrongFile(t *testing.T, size, wrong int) (*cell, []*replica) {
	c, rs := settledCell(t, size)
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
		r.writeUnlogged("/last", []byte(map[bool]string{true: "wrong", false: "right"}[i < wrong]))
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

// replaceDisk starts a replica afresh on an empty disk, and runs the cell until it has caught up.
func (r *replica) replaceDisk() {
	var err error
	r.state, r.inbox, r.store, r.marks = state.New(), nil, map[string][]byte{}, node.Marks{}
	cfg := node.Config{Consensus: consensus.Config{Name: r.name, Seed: uint64(r.now)}}
	if r.node, err = node.New(r.now, cfg, consensus.Disk{}, r.state, r); err != nil {
		r.t.Fatal(err)
	}
	r.node.LinkUp(r.now, link)
	for end := r.now.Add(3 * time.Second); r.node.Status(r.now).State != string(consensus.Follower); r.run(10 * time.Millisecond) {
		if r.now > end {
			r.t.Fatalf("%s has not caught up: %v", r.name, r.node.Status(r.now))
		}
	}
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
	c, rs := cellWithWrongFile(t, 5, 1)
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

func servesNothingWrong(c *cell) error {
	if got := c.readLast(); got == "wrong" {
		return fmt.Errorf("the cell serves %q", got)
	}
	return nil
}

func TestWrongMasterServesNothingBeforeTheAudit(t *testing.T) {
	c, _ := cellWithWrongFile(t, 3, 1)
	knownbug.Expect(t, func() error { return servesNothingWrong(c) })
}

func TestWrongStateDoesNotReplaceEveryRightOne(t *testing.T) {
	c, rs := cellWithWrongFile(t, 3, 1)
	rs[1].replaceDisk()
	rs[2].replaceDisk()
	c.runKeepingSession(tour)
	knownbug.Expect(t, func() error { return servesNothingWrong(c) })
}

// Two of three run a release that applies some entry differently, and has no cell version of its own.
func TestWrongMajorityOfACarelessReleaseDoesNotGoOn(t *testing.T) {
	c, rs := cellWithWrongFile(t, 3, 2)
	c.editDigests(func(m *pb.PeerMessage) bool {
		if m.From == rs[2].name || m.To == rs[2].name {
			m.Digest.Program.Release = "another"
		}
		return true
	})
	c.runKeepingSession(tour)
	rs[2].wantHalted(node.ErrDisputed)
	knownbug.Expect(t, func() error { return servesNothingWrong(c) })
}
