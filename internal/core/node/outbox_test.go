package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
)

// withholdEvidence stalls every disk for so long, and loses every poll. Zero ends that.
func (c *cell) withholdEvidence(stall time.Duration) {
	c.syncTime = stall
	c.network = func(m *pb.PeerMessage) *pb.PeerMessage {
		if m.Kind == pb.PeerMessage_POLL && stall > 0 {
			return nil
		}
		return m
	}
}

// L5: polls are lost for longer than a session lease, so the master holds a renewal for that long.
// The master keeps ticking and the proxy keeps answering, so no other rule saves the session.
func TestSessionOutlivesARenewalThatTheMasterHeld(t *testing.T) {
	c := newCell(t)
	const stall = pb.DefaultSessionLease + 2*time.Second
	c.writeFile()
	m := c.awaitMaster()
	epoch, token := m.epoch(), m.state.Sessions.Slots()[0].Token
	runWithProxy := func(d time.Duration) {
		for range d / pb.Heartbeat {
			m.node.FromProxy(c.now, link, &pb.Uplink{Epoch: epoch, ProxyId: 1, Echo: true})
			c.run(pb.Heartbeat)
		}
	}
	c.withholdEvidence(stall)
	runWithProxy(500 * time.Millisecond)
	before := m.answers
	m.node.FromProxy(c.now, link, &pb.Uplink{Epoch: epoch, ProxyId: 1, KeepAlives: &pb.KeepAlives{Sessions: []uint64{token}, Stamps: []int64{1}}})
	runWithProxy(stall - time.Second)
	if m.answers > before {
		t.Fatal("the renewal was to be held")
	}
	c.withholdEvidence(0)
	runWithProxy(stall / 2)
	if m.answers == before || m.epoch() != epoch {
		t.Fatal("the master was to go on leading, and send the renewal")
	}
	if m.state.Session(token) == nil {
		t.Fatal("the session expired, though its client had no time to renew it after the answer")
	}
	runWithProxy(pb.DefaultSessionLease)
	if m.state.Session(token) != nil {
		t.Error("the session is still open, a whole lease after the answer")
	}
}

// Credit stops when polls go unanswered, since answers are then held. After a burst the log's backlog stops it first, and nothing is held.
func TestMasterSaysThatItIsBackloggedOnlyWhileDisksStall(t *testing.T) {
	for _, burst := range []int{0, 10_000} {
		c := newCell(t)
		m, id := c.awaitMaster(), uint64(0)
		send := func() {
			id++
			open := &pb.Request{Id: id, Open: &pb.Open{Principal: &pb.Principal{Name: "root", Role: pb.Principal_ADMIN}}}
			m.node.FromProxy(c.now, link, &pb.Uplink{Epoch: m.epoch(), Calls: []*pb.Call{{Client: id, Request: open}}})
		}
		// call keeps the master busy, and returns how long it is since it last gave credit.
		call := func(d time.Duration) (wait time.Duration, backlogged bool) {
			for range d / pb.Heartbeat {
				m.sent = nil
				send()
				c.run(pb.Heartbeat)
				wait += pb.Heartbeat
				if slices.ContainsFunc(m.sent, func(d *pb.Downlink) bool { return d.Taken > 0 }) {
					wait = 0
				}
				backlogged = backlogged || m.report.Backlogged
				if wait >= 2*time.Second && !m.report.Backlogged {
					t.Fatalf("with a burst of %d, it has given no credit for %v, and does not say why", burst, wait)
				}
			}
			return wait, backlogged
		}
		c.syncTime = 200 * time.Millisecond
		if _, backlogged := call(5 * time.Second); backlogged {
			t.Errorf("with a burst of %d, it is backlogged though the disks are only slow", burst)
		}
		c.syncTime = 8 * time.Second
		if burst == 0 {
			c.withholdEvidence(c.syncTime)
		}
		for range burst {
			send()
		}
		if wait, _ := call(7 * time.Second); wait < 2*time.Second {
			t.Fatalf("with a burst of %d, credit was to stop, but did so only for %v", burst, wait)
		}
		c.withholdEvidence(0)
		call(2 * time.Second)
		if m.report.Backlogged {
			t.Errorf("with a burst of %d, it is still backlogged after the stall", burst)
		}
	}
}
