package node_test

import (
	"errors"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

// withFile returns a cell that has one file, in its stores alone, and a way to have its master read that.
func withFile(t *testing.T) (c *cell, first *replica, read func()) {
	c = newCell(t)
	readAt := c.writeFile()
	first = c.awaitMaster()
	return c, first, func() { readAt(first) }
}

// writeFile puts one file in the stores, and returns a way to have a master read it.
func (c *cell) writeFile() (read func(master *replica)) {
	first := c.awaitMaster()
	who, id := &pb.Principal{Name: "root", Role: pb.Principal_ADMIN}, uint64(0)
	call := func(to *replica, token uint64, r *pb.Request) {
		id++
		r.Id = id
		to.node.FromProxy(c.now, link, &pb.Uplink{Epoch: to.epoch(), ProxyId: 1, Echo: true, Calls: []*pb.Call{{Client: 1, Session: token, Request: r}}})
	}
	call(first, 0, &pb.Request{Open: &pb.Open{Principal: who}})
	c.run(time.Second)
	token := first.state.Sessions.Slots()[0].Token
	call(first, token, &pb.Request{Change: &pb.Change{Txn: &pb.Txn{Ops: []*pb.Op{{Kind: pb.Op_WRITE, Path: "/f", Contents: []byte("true")}}}}})
	if c.run(time.Second); !first.state.Lookup("/f").Spilled() {
		c.t.Fatal("the contents have not left memory")
	}
	return func(master *replica) { call(master, token, &pb.Request{Read: &pb.Read{Name: "/f"}}) }
}

func (r *replica) rot() { r.store[state.FirstContentsKey+"/f"] = []byte("fake") }

func TestMasterStopsRatherThanServeBadContents(t *testing.T) {
	c, first, read := withFile(t)
	read()
	if c.run(200 * time.Millisecond); len(first.served) != 1 || first.served[0] != "true" {
		t.Fatalf("from a sound store it served %q", first.served)
	}
	first.rot()
	read()
	if c.run(10 * time.Millisecond); len(first.served) != 1 || !errors.Is(first.damage, state.ErrBadContents) {
		t.Errorf("it served %q, and stopped with %v", first.served, first.damage)
	}
	first.damage = nil
}

func TestScrubFindsRotThatNobodyReads(t *testing.T) {
	c, first, _ := withFile(t)
	follower := c.replicas[0]
	if follower == first {
		follower = c.replicas[1]
	}
	follower.rot()
	if c.run(time.Second); !errors.Is(follower.damage, state.ErrBadContents) {
		t.Errorf("it stopped with %v", follower.damage)
	}
	follower.damage = nil
}

func TestMasterWhoseReadsHangHandsOver(t *testing.T) {
	c, first, read := withFile(t)
	first.readsHang = true
	read()
	if c.run(time.Second); first.epoch() == 0 {
		t.Fatal("it stepped down for a short delay")
	}
	if c.run(2 * time.Second); c.awaitMaster() == first {
		t.Error("it is still master")
	}
}

// That is the longest election timeout for which P10 holds.
func TestMasterWhoseReadsHangHandsOverInTimeAtALongElectionTimeout(t *testing.T) {
	c := newCellWith(t, 3, 500*time.Millisecond)
	read := c.writeFile()
	first := c.awaitMaster()
	first.readsHang = true
	read(first)
	if c.run(4 * time.Second); first.epoch() != 0 {
		t.Error("it is still master")
	}
}

// Two sick replicas must not pass the mastership back and forth, while three sound ones stand by.
func TestMastershipReachesAReplicaWhoseReadsWork(t *testing.T) {
	c := newCellOf(t, 5)
	read := c.writeFile()
	c.replicas[0].readsHang, c.replicas[1].readsHang = true, true
	if err := c.awaitMaster().node.HandOver(c.now, "a"); err != nil {
		t.Fatal(err)
	}
	for range 3 {
		c.run(100 * time.Millisecond)
		m := c.awaitMaster()
		read(m)
		if c.run(2200 * time.Millisecond); len(m.served) > 0 {
			return
		}
	}
	t.Errorf("the read was never answered, and the term is now %d", c.replicas[0].node.Metrics(c.now).Term)
}

// As when the machine under them all is suspended. The read's result comes a moment after the followers' replies.
func TestMasterThatWasPausedDoesNotBlameItsStore(t *testing.T) {
	c, first, read := withFile(t)
	epoch := first.epoch()
	first.readsHang = true
	read()
	c.run(time.Millisecond)
	c.now = c.now.Add(10 * time.Second)
	if c.run(500 * time.Millisecond); first.epoch() != epoch {
		t.Error("it stepped down, though it had run for only half a second since the read began")
	}
	if c.run(2 * time.Second); c.awaitMaster() == first {
		t.Error("it is still master, though the read never ended")
	}
}
