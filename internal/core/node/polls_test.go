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

func TestReadSharesThePollOfAnEntryButDoesNotWaitForItsDisk(t *testing.T) {
	c, rs := cellWithFile(t, 3)
	m := rs[0]
	for i := range uint64(1200) { // so that polls keep a gap
		open := &pb.Request{Id: 1, Open: &pb.Open{Nonce: i + 1, Principal: &pb.Principal{Name: "root", Role: pb.Principal_ADMIN}}}
		m.node.FromProxy(c.now, link, &pb.Uplink{Epoch: m.epoch(), Calls: []*pb.Call{{Client: i + 2, Request: open}}})
	}
	c.run(50 * time.Millisecond)
	c.syncTime = time.Minute
	m.call(&pb.Request{Change: writeOf("new")})
	c.run(20 * time.Millisecond)

	var polls int
	c.network = func(msg *pb.PeerMessage) *pb.PeerMessage {
		if msg.Kind == pb.PeerMessage_POLL {
			polls++
		}
		return msg
	}
	for range 5 { // in no time
		m.call(&pb.Request{Read: &pb.Read{Name: "/absent"}})
		for range 3 {
			for _, r := range rs {
				r.takeInbox()
				r.node.Process(c.now)
			}
		}
	}
	if polls > 1 {
		t.Errorf("reads had %d polls, though an entry's is on its way", polls)
	}
	before := m.answers
	if c.run(3 * time.Millisecond); m.answers == before {
		t.Error("the later reads wait for the entry")
	}
}

// hop is one step of a cell in which each message and each sync takes one, whichever way it goes.
func (c *cell) hop() {
	c.now = c.now.Add(time.Millisecond)
	inboxes := map[*replica][]func(){}
	for _, r := range c.replicas {
		inboxes[r], r.inbox = r.inbox, nil
	}
	for _, r := range c.replicas {
		if r.paused {
			continue
		}
		for _, input := range inboxes[r] {
			input()
		}
		r.node.Tick(c.now)
		r.node.Process(c.now)
	}
}

// hoppingCell returns a cell that has measured its round trips in hops, and is between two entries of its own.
func hoppingCell(t *testing.T, size int) (*cell, []*replica) {
	c, rs := cellWithFile(t, size)
	for range 250 {
		c.hop()
	}
	return c, rs
}

// hopsToReply returns in how many steps a master answers a write.
func (c *cell) hopsToReply(m *replica) int {
	m.sent = nil
	m.call(&pb.Request{Change: &pb.Change{Txn: &pb.Txn{Ops: []*pb.Op{{Kind: pb.Op_WRITE, Path: "/uncached"}}}}})
	for hops := range 100 {
		if c.hop(); slices.ContainsFunc(m.sent, func(d *pb.Downlink) bool { return len(d.Replies) > 0 }) {
			return hops
		}
	}
	return 100
}

func TestWriteIsConfirmedWithoutASecondRoundTrip(t *testing.T) {
	// The entry, its sync and the sum; and among five the followers' word to each other.
	for size, want := range map[int]int{3: 3, 5: 4} {
		c, rs := hoppingCell(t, size)
		for range 3 {
			if hops := c.hopsToReply(rs[0]); hops != want {
				t.Errorf("a write among %d takes %d steps, want %d", size, hops, want)
			}
		}
	}
}

func TestMasterSoonGivesUpOnAFollowerThatItPollsEarly(t *testing.T) {
	c, rs := hoppingCell(t, 5)
	var named string
	c.network = func(m *pb.PeerMessage) *pb.PeerMessage {
		if m.Kind == pb.PeerMessage_HOLDS {
			named = m.To
		}
		return m
	}
	c.hopsToReply(rs[0])
	rs[slices.IndexFunc(rs, func(r *replica) bool { return r.name == named })].paused = true
	for _, want := range []int{6, 4} { // a step more than with no early poll, and then as before
		if hops := c.hopsToReply(rs[0]); hops != want {
			t.Errorf("with %s stopped a write takes %d steps, want %d", named, hops, want)
		}
	}
}

// The entry of the first request commits, on acknowledgements from before the election. That shows nothing of the second.
func TestOnlyAChangesOwnResultRestsOnItsCommit(t *testing.T) {
	c, rs := cellWithFile(t, 3)
	old := rs[0]
	var late []*pb.PeerMessage
	c.network = func(m *pb.PeerMessage) *pb.PeerMessage {
		if m.To != old.name {
			return m
		}
		if m.Term == old.node.Metrics(c.now).Term {
			late = append(late, m)
		}
		return nil
	}
	old.call(&pb.Request{Change: writeOf("new")})
	written := uint64(c.now)
	c.run(10 * time.Millisecond)
	old.paused = true
	c.awaitMaster()

	old.sent = nil
	old.call(&pb.Request{Read: &pb.Read{Name: "/absent"}})
	old.call(&pb.Request{Open: &pb.Open{}}) // which the coordinator refuses
	for _, m := range late {
		old.node.FromPeer(c.now, m)
	}
	old.node.Process(c.now)
	var answered []uint64
	for _, batch := range old.sent {
		for _, r := range batch.Replies {
			answered = append(answered, r.Ids...)
		}
	}
	if !slices.Equal(answered, []uint64{written}) {
		t.Errorf("the old master answers requests %v, want only %d", answered, written)
	}
}

func TestMasterPollsOthersThoughNoEntryCommits(t *testing.T) {
	c, rs := cellWithFile(t, 5)
	c.syncTime = time.Minute
	c.run(10 * time.Millisecond)
	polled := map[string]bool{}
	c.network = func(m *pb.PeerMessage) *pb.PeerMessage {
		if m.Kind == pb.PeerMessage_POLL && (polled[m.To] || len(polled) < 2) {
			polled[m.To] = true
			return nil
		}
		return m
	}
	if rs[0].call(&pb.Request{Read: &pb.Read{Name: "/f", StatOnly: true}}); !rs[0].repliesWithin(10 * time.Millisecond) {
		t.Errorf("a read waits for %v, whose polls are lost", polled)
	}
}

func TestLoneWriteTakesOnePoll(t *testing.T) {
	c, rs := hoppingCell(t, 5)
	polls := map[uint64]bool{}
	c.network = func(m *pb.PeerMessage) *pb.PeerMessage {
		if m.Kind == pb.PeerMessage_POLL {
			polls[m.Poll] = true
		}
		return m
	}
	c.hopsToReply(rs[0])
	gaveCredit := slices.ContainsFunc(rs[0].sent, func(d *pb.Downlink) bool { return d.Taken > 0 })
	if len(polls) != 1 || !gaveCredit {
		t.Errorf("it has taken %d polls, and credit has been given: %t", len(polls), gaveCredit)
	}
}
