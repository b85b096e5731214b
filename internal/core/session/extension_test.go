package session_test

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/session"
	"github.com/tallowmere/bastion/internal/pb"
)

// period is the lease and the grace period of a client from open.
const period = sessionLease + time.Minute

func wantExpiryAt(t *testing.T, s *session.Session, after time.Duration) {
	t.Helper()
	at := askedAt.Add(after)
	if err := s.Err(at - 1); !errors.Is(err, session.ErrJeopardy) {
		t.Fatalf("just before %v: %v", after, err)
	}
	if s.Disconnected(); s.Deadline() != at {
		t.Errorf("it asks to be woken after %v, and not %v", s.Deadline().Sub(askedAt), after)
	}
	if err := s.Err(at); !errors.Is(err, session.ErrExpired) {
		t.Fatalf("after %v: %v", after, err)
	}
}

func TestSessionWaitsOnOnlyForSignsOfLifeInJeopardy(t *testing.T) {
	for name, c := range map[string]struct {
		signs   []time.Duration
		expires time.Duration
	}{
		"none":             {nil, period},
		"while it is safe": {[]time.Duration{11 * time.Second}, period},
		"one":              {[]time.Duration{20 * time.Second}, 20*time.Second + period},
		"at the last":      {[]time.Duration{period - 1}, 2*period - 1},
		"for ever":         {[]time.Duration{time.Minute, 2 * time.Minute, 2*period - 1}, 2 * period},
	} {
		t.Run(name+" from a proxy", func(t *testing.T) {
			s := open(0)
			for _, at := range c.signs {
				s.Receive(askedAt.Add(at), &pb.ServerFrame{Pong: true})
			}
			wantExpiryAt(t, s.Session, c.expires)
		})
		t.Run(name+" from the dialer", func(t *testing.T) {
			var signAt clock.Instant
			cfg := session.Config{Rand: rand.New(rand.NewPCG(1, 1)), Notify: func(session.State) {}, SignOfLifeAt: func() clock.Instant { return signAt }}
			s := &client{session.New(askedAt, cfg), askedAt}
			s.Connected(askedAt)
			s.answer(&pb.Reply{Opened: &pb.Opened{Secret: 1, Leases: &pb.Leases{Session: int64(sessionLease), Cache: 1, Grace: int64(time.Minute)}}})
			for _, at := range c.signs {
				s.Tick(askedAt.Add(at))
				signAt = askedAt.Add(at)
			}
			wantExpiryAt(t, s.Session, c.expires)
		})
	}
}

func TestProxyWithNoMasterIsNoSignOfLife(t *testing.T) {
	c := open(0)
	c.Receive(askedAt.Add(time.Minute), &pb.ServerFrame{Pong: true, NoMaster: true, Outage: true, Stay: true})
	wantExpiryAt(t, c.Session, period)
}

func TestSessionThatWaitsOnHoldsNothingUntilItIsRenewed(t *testing.T) {
	c := open(1 << 20)
	c.fill("/f")
	claim := c.Acquire(c.now, &pb.Acquire{Path: "/l"}, func(*pb.Sequencer, error) {})
	c.answer(&pb.Reply{Grant: &pb.Sequencer{Path: "/l", Number: 1}})
	for _, after := range []time.Duration{time.Minute, period + time.Second} {
		c.now = askedAt.Add(after)
		c.Receive(c.now, &pb.ServerFrame{Pong: true})
		if err := c.Holding(c.now, claim); !errors.Is(err, session.ErrJeopardy) || c.caches("/f") {
			t.Fatalf("after %v its lock has the error %v, and its cache answers: %v", after, err, c.caches("/f"))
		}
	}
	c.Connected(c.now)
	c.Receive(c.now, &pb.ServerFrame{Renewal: &pb.Renewal{KeepAlive: int64(c.now), Epoch: 2, Leases: &pb.Leases{Session: int64(sessionLease), Cache: int64(cacheLease)}}})
	if err := c.Holding(c.now, claim); err != nil || c.caches("/f") {
		t.Errorf("once renewed, its lock has the error %v, and its old cache answers: %v", err, c.caches("/f"))
	}
}

func TestCellEndsASessionThatWaitsOn(t *testing.T) {
	c := open(0)
	c.Receive(askedAt.Add(time.Minute), &pb.ServerFrame{Pong: true})
	c.Receive(askedAt.Add(period), &pb.ServerFrame{Ended: true})
	if err := c.Err(askedAt.Add(period)); !errors.Is(err, session.ErrExpired) {
		t.Error(err)
	}
}
