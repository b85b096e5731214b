package session_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/core/session"
	"github.com/tallowmere/bastion/internal/pb"
)

func TestFirstLeaseCountsFromTheFirstConnection(t *testing.T) {
	const dialling = 9 * time.Second
	cfg := session.Config{Rand: rand.New(rand.NewPCG(1, 1)), Notify: func(session.State) {}}
	c := &client{session.New(askedAt, cfg), askedAt.Add(dialling)}
	c.Connected(c.now)
	c.sent() // the cell may act on this Open, and only repeat its answer to the next
	c.Disconnected()
	c.now = c.now.Add(time.Second)
	c.Connected(c.now)
	leases := &pb.Leases{Session: int64(sessionLease), Cache: int64(cacheLease), Grace: int64(time.Minute)}
	c.answer(&pb.Reply{Opened: &pb.Opened{Epoch: 1, Secret: 1, Leases: leases}})
	if err := c.Err(earliestEnd(sessionLease)); err != nil {
		t.Errorf("dialling has used up the lease: %v", err)
	}
	if c.Err(earliestEnd(sessionLease).Add(dialling)) == nil {
		t.Error("the session is safe when its lease may be over")
	}
}

func TestANewSessionIsNotSafeOnlyToLapse(t *testing.T) {
	cfg := session.Config{Rand: rand.New(rand.NewPCG(1, 1)), Notify: func(session.State) {}}
	c := &client{session.New(askedAt, cfg), askedAt.Add(9 * time.Second)}
	c.Connected(askedAt)
	leases := &pb.Leases{Session: int64(sessionLease), Cache: int64(cacheLease), Grace: int64(time.Minute)}
	c.answer(&pb.Reply{Opened: &pb.Opened{Epoch: 1, Secret: 1, Leases: leases}})
	if c.Err(c.now) == nil {
		t.Error("it is safe, with no time for a renewal")
	}
	c.sent()
	for at := c.now; at < c.now.Add(5*time.Second); at = at.Add(100 * time.Millisecond) {
		c.Receive(at, &pb.ServerFrame{Pong: true})
		c.sent()
		if c.Tick(at) || c.TakeSearch() != session.NoSearch {
			t.Fatalf("it moves after %v, before a renewal is due", at.Sub(c.now))
		}
	}
	c.Receive(c.now.Add(6*time.Second), &pb.ServerFrame{Renewal: &pb.Renewal{KeepAlive: int64(c.now), Leases: leases, Epoch: 1}})
	if err := c.Err(c.now); err != nil {
		t.Errorf("after a renewal: %v", err)
	}
}
