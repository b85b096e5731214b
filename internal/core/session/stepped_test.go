package session_test

import (
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/session"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/test/expect"
)

// step has the wall clock stepped a moment from now, and returns the KeepAlive that follows.
func (c *client) step(by time.Duration) (keepAlive clock.Instant) {
	c.now = c.now.Add(time.Millisecond)
	c.WallClockStepped(c.now, by)
	c.Flush(func(f *pb.ClientFrame, _ bool) { keepAlive = max(keepAlive, clock.Instant(f.KeepAlive)) })
	return keepAlive
}

func (c *client) grant(keepAlive clock.Instant) {
	leases := &pb.Leases{Session: int64(sessionLease), Cache: int64(cacheLease), Grace: int64(time.Minute)}
	c.Receive(c.now, &pb.ServerFrame{Renewal: &pb.Renewal{KeepAlive: int64(keepAlive), Leases: leases, Epoch: 1}})
}

func TestStepOfTheWallClockCostsNoJeopardyIfTheCellAnswers(t *testing.T) {
	for _, by := range []time.Duration{time.Second, 1000 * time.Hour} {
		c := open(1 << 20)
		c.fill("/f")
		keepAlive := c.step(by)
		expect.Equal(t, c.caches("/f"), false)
		c.now = c.now.Add(900 * time.Millisecond)
		expect.Is(t, c.Err(c.now), nil)
		expect.Equal(t, c.AwaitsConfirmation(c.now), by > sessionLease)
		c.grant(keepAlive)
		expect.Equal(t, c.AwaitsConfirmation(c.now.Add(sessionLease/2)), false)
		expect.Is(t, c.Err(c.now), nil)
	}
}

func TestRenewalFromBeforeAStepOfTheWallClockConfirmsNothing(t *testing.T) {
	c := open(0)
	before := c.step(time.Hour)
	after := c.step(time.Hour)
	c.grant(before)
	expect.Equal(t, c.AwaitsConfirmation(c.now), true)
	expect.Equal(t, c.CacheUntil() <= c.now, true)
	c.now = c.now.Add(time.Second)
	expect.Is(t, c.Err(c.now), session.ErrJeopardy)
	c.grant(after)
	expect.Is(t, c.Err(c.now), nil)
}

func TestSessionSearchesAtOnceIfItsServerIsSilentAfterAStepOfTheWallClock(t *testing.T) {
	c := open(0)
	c.Connected(c.now)
	c.grant(c.now)
	limit := c.step(time.Hour).Add(time.Second / 2)
	for c.TakeSearch() != session.SearchAnyServer {
		if c.now = c.Deadline(); c.now > limit {
			t.Fatal("it is too late to be renewed elsewhere")
		}
		c.Tick(c.now)
	}
}
