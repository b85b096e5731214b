package relay

// The kernel's round trip ends at the first TCP relay, and clients may be far beyond that. A delay that every reply
// of a principal's has had, even while the fan-outs' window was at its least, is no queue that sending less would shorten.

import (
	"math"
	"time"
)

// A distance is what one principal's replies have shown.
type distance struct {
	clients  int
	least    time.Duration // of all their delays
	unqueued int           // replies to frames that were sent in the least window, up to fanoutPart
}

// discount takes a reply's delay, and returns the part of it that may be a queue's.
func (d *distance) discount(delay time.Duration, wasLeast bool) time.Duration {
	d.least = min(d.least, delay)
	if d.unqueued == fanoutPart {
		return delay - d.least
	}
	if wasLeast {
		d.unqueued++
	}
	return delay
}

// distances has those of the principals that are connected.
type distances map[string]*distance

func (ds distances) add(c *client) {
	name := c.principal.GetName()
	if ds[name] == nil {
		ds[name] = &distance{least: math.MaxInt64}
	}
	c.distance = ds[name]
	c.distance.clients++
}

func (ds distances) remove(c *client) {
	if c.distance.clients--; c.distance.clients == 0 {
		delete(ds, c.principal.GetName())
	}
}
