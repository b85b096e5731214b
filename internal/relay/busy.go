package relay

// When a proxy's link is full its packets queue and are lost, pongs among them,
// and to each client it looks hung. Those who leave have their answers sent again,
// over links that are as full. No client can tell the difference in time, but the
// proxy can: many ping it at once. So it says that it is busy in the frames that
// do get through, and their clients wait longer.

import (
	"time"

	"github.com/tallowmere/bastion/internal/clock"
)

const (
	// It is busy if one client in a hundred pings within a period, and at least a few.
	pingPeriod  = time.Second
	busyPart    = 100
	busyAtLeast = 16
	busyFor     = 2 * time.Second
)

type pings struct {
	until     clock.Instant // the period ends
	clients   int           // that have pinged in it
	busyUntil clock.Instant
}

// countPing ignores those that the lack of a master explains.
func (r *Relay) countPing(c *client) {
	p := &r.pings
	if r.now >= p.until {
		p.until, p.clients = r.now.Add(pingPeriod), 0
	}
	if r.master == "" || c.pingedIn == p.until {
		return
	}
	c.pingedIn = p.until
	if p.clients++; p.clients >= max(len(r.clients)/busyPart, busyAtLeast) {
		p.busyUntil = r.now.Add(busyFor)
	}
}

func (r *Relay) busy() bool { return r.now < r.pings.busyUntil }
