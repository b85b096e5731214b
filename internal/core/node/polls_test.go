package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
)

// wakeWithStoppedClock pauses the master until it has a successor, and wakes it with no time gone by on its clock.
// It runs ask, and then lets the old master hear all but what would depose it. It returns how many batches that let out.
func (c *cell) wakeWithStoppedClock(old *replica, ask func()) int {
	// Replies to these polls are on their way as it stops. Below cell version 4 it renews its lease.
	old.answersKeepAlive(old.epoch())
	old.call(&pb.Request{Read: &pb.Read{Name: "/absent"}})
	c.run(time.Millisecond)
	stopped, epoch := c.now, old.epoch()
	old.paused = true
	c.network = func(m *pb.PeerMessage) *pb.PeerMessage {
		if m.To == old.name && m.Kind != pb.PeerMessage_POLL_REPLY {
			return nil
		}
		return m
	}
	c.awaitMaster()
	old.node.LinkDown(link) // which drops the answer to that read
	old.node.LinkUp(stopped, link)

	before, missed := old.answers, c.now.Sub(stopped)
	old.inbox = slices.Insert(old.inbox, 0, ask)
	for range 10 {
		c.now = c.now.Add(-missed)
		for _, input := range old.inbox {
			input()
		}
		old.inbox = nil
		if old.node.Process(c.now); old.epoch() != epoch {
			c.t.Fatal("the old master was to know nothing of its successor")
		}
		c.now = c.now.Add(missed)
		c.run(time.Millisecond)
	}
	return old.answers - before
}

func TestMasterWhoseClockStoppedSaysNothing(t *testing.T) {
	for name, ask := range map[string]func(*replica){
		"a read":      func(r *replica) { r.call(&pb.Request{Read: &pb.Read{Name: "/absent"}}) },
		"a check":     func(r *replica) { r.call(&pb.Request{Check: &pb.Sequencer{Path: "/f", Number: 1}}) },
		"a KeepAlive": (*replica).keepAlive,
		"an operator's request": func(r *replica) {
			if reply := r.node.Administer(r.now, r.now, &pb.AdminRequest{Locate: true}); reply != nil {
				r.answers++
			}
		},
	} {
		c, rs := cellWithFile(t, 3)
		if c.wakeWithStoppedClock(rs[0], func() { ask(rs[0]) }) > 0 {
			t.Errorf("it answers %s", name)
		}
	}
}

func TestMasterPollsOnlyAQuorumUntilOneOfThoseIsSlow(t *testing.T) {
	c, rs := cellWithFile(t, 5)
	polled := map[string]bool{}
	c.network = func(m *pb.PeerMessage) *pb.PeerMessage {
		if m.Kind == pb.PeerMessage_POLL {
			polled[m.To] = true
		}
		return m
	}
	if c.wantServed("true"); len(polled) != 2 {
		t.Fatalf("it has polled %v", polled)
	}
	for _, r := range rs {
		r.paused = polled[r.name]
	}
	for _, limit := range []time.Duration{10 * time.Millisecond, 3 * time.Millisecond} {
		if rs[0].call(&pb.Request{Read: &pb.Read{Name: "/f", StatOnly: true}}); !rs[0].repliesWithin(limit) {
			t.Errorf("with those two stopped, a read takes more than %v", limit)
		}
	}
}

func TestReadsAndRenewalsNeedNoDisk(t *testing.T) {
	c, rs := cellWithFile(t, 3)
	c.syncTime = time.Minute
	c.run(time.Second)
	if c.wantServed("true"); !rs[0].serves() {
		t.Error("the master renews nothing")
	}
}

func TestInvalidationWaitsForNoPoll(t *testing.T) {
	c, rs := cellWithFile(t, 3)
	rs[0].cacheFile()
	rs[0].sent = nil
	rs[0].call(&pb.Request{Change: writeOf("new")})
	if rs[0].node.Process(c.now); len(rs[0].sent) != 1 || len(rs[0].sent[0].Fanouts) != 1 {
		t.Errorf("the master has sent %v", rs[0].sent)
	}
}

func TestOnlyRepliesUnderLightLoadHaveAPollAtOnce(t *testing.T) {
	c, rs := cellWithFile(t, 3)
	m := rs[0]
	for i := range uint64(1200) { // so that entries and polls keep a gap
		open := &pb.Request{Id: 1, Open: &pb.Open{Nonce: i + 1, Principal: &pb.Principal{Name: "root", Role: pb.Principal_ADMIN}}}
		m.node.FromProxy(c.now, link, &pb.Uplink{Epoch: m.epoch(), Calls: []*pb.Call{{Client: i + 2, Request: open}}})
	}
	m.keepAlive() // the first brings an entry, and so a poll
	c.run(50 * time.Millisecond)

	answersInNoTime := func() int {
		before := m.answers
		for range 10 {
			for _, r := range rs {
				inbox := r.inbox
				r.inbox = nil
				for _, input := range inbox {
					input()
				}
				r.node.Process(c.now)
			}
		}
		return m.answers - before
	}
	read := func() { m.call(&pb.Request{Read: &pb.Read{Name: "/absent"}}) }
	for range 2 {
		if read(); answersInNoTime() == 0 {
			t.Fatal("a read waits for the gap")
		}
	}
	if m.keepAlive(); answersInNoTime() != 0 {
		t.Error("a renewal has a poll of its own")
	}
	for range 1000 {
		read()
	}
	if answersInNoTime() != 0 {
		t.Error("a flood of reads does not wait for the gap")
	}
}
