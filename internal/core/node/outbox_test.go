package node_test

import (
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
)

// L5: every disk stalls for longer than a session lease, so the master holds a renewal for that long.
// The master keeps ticking and the proxy keeps answering, so no other rule saves the session.
func TestSessionOutlivesARenewalThatTheMasterHeld(t *testing.T) {
	const stall = pb.DefaultSessionLease + 2*time.Second
	c, m, _ := withFile(t)
	epoch, token := m.epoch(), m.state.Sessions.Slots()[0].Token
	runWithProxy := func(d time.Duration) {
		for range d / pb.Heartbeat {
			m.node.FromProxy(c.now, link, &pb.Uplink{Epoch: epoch, ProxyId: 1, Echo: true})
			c.run(pb.Heartbeat)
		}
	}
	c.syncTime = stall
	runWithProxy(500 * time.Millisecond) // the master lease lapses
	before := m.answers
	m.node.FromProxy(c.now, link, &pb.Uplink{Epoch: epoch, ProxyId: 1, KeepAlives: &pb.KeepAlives{Sessions: []uint64{token}, Stamps: []int64{1}}})
	runWithProxy(stall - time.Second)
	if m.answers > before {
		t.Fatal("the renewal was to be held")
	}
	c.syncTime = 0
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
