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

	// A relay that takes no step for this long was frozen. It then takes as long again to read what has piled up.
	frozenAfter = 200 * time.Millisecond
)

type pings struct {
	until     clock.Instant // the period ends
	clients   int           // that have pinged in it
	busyUntil clock.Instant
	countFrom clock.Instant // earlier ones may have piled up while the process was frozen
}

// advance begins a step at now.
func (r *Relay) advance(now clock.Instant) {
	if now.Sub(r.now) >= frozenAfter {
		r.pings.countFrom = now.Add(frozenAfter)
	}
	r.now = now
}

// countPing ignores those that the lack of a master explains, or a freeze.
// A process that has frozen may soon hang, and its clients must not then be patient.
func (r *Relay) countPing(c *client) {
	p := &r.pings
	if r.now >= p.until {
		p.until, p.clients = r.now.Add(pingPeriod), 0
	}
	if r.master == "" || r.now < p.countFrom || c.pingedIn == p.until {
		return
	}
	c.pingedIn = p.until
	if p.clients++; p.clients >= max(len(r.clients)/busyPart, busyAtLeast) {
		p.busyUntil = r.now.Add(busyFor)
	}
}

func (r *Relay) busy() bool { return r.now < r.pings.busyUntil }
