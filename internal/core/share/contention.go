package share

import (
	"time"

	"github.com/tallowmere/bastion/internal/clock"
)

// CallingFor is how long after its last call a principal counts as calling.
const CallingFor = 100 * time.Millisecond

// A Demand says what a call shows of its caller. The zero Demand has the most claim to be spared another's queue.
type Demand struct {
	Unhurried bool // its connection does not make one call as soon as the last is answered, so a wait does not lower its rate
	Quiet     bool // its principal makes so few calls that to hold them back would spare nobody
	Heavy     bool // its principal asks so much that it would lose more than it gained if all were held back
}

// Contention knows whether it is worth holding busy principals back, which leaves the cell idle for part of the time.
// That takes a caller whose rate depends on the length of the queue, and another principal that makes the queue long.
type Contention struct {
	busy         Recent[string]
	hurriedUntil clock.Instant
}

// Note takes a principal's call.
func (c *Contention) Note(now clock.Instant, principal string, d Demand) {
	if !d.Quiet {
		c.busy.Note(principal, now.Add(CallingFor))
	}
	if !d.Unhurried && !d.Heavy {
		c.hurriedUntil = now.Add(CallingFor)
	}
}

// IsContended reports whether busy principals should be held back.
func (c *Contention) IsContended(now clock.Instant) bool {
	return now < c.hurriedUntil && c.busy.Several(now)
}
