package relay

// To take turns is not enough for a principal that makes one call at a time. It also
// waits behind all that another has already sent: in the master's loop, in the log, and
// on the way back. So while several principals are calling, batches are kept small.
// The master's credit then lets only a little of a flood past at once, and the rest waits here.

import (
	"time"

	"github.com/tallowmere/bastion/internal/clock"
)

const (
	// sharedBatchBytes is how much a batch may then have for each principal with calls to send.
	sharedBatchBytes = 4 << 10
	// companyFor is how long after its last call a principal counts as calling.
	companyFor = 100 * time.Millisecond
)

// company knows whether more than one principal has called of late.
type company struct {
	last       string // who made the last call
	lastUntil  clock.Instant
	otherUntil clock.Instant // the same for the last call of any other principal
}

func (c *company) note(now clock.Instant, principal string) {
	if principal != c.last {
		c.last, c.otherUntil = principal, c.lastUntil
	}
	c.lastUntil = now.Add(companyFor)
}

// batchLimit returns the size at which a batch is full, if so many principals have calls for it.
func (c *company) batchLimit(now clock.Instant, principals int) int {
	if now >= c.otherUntil {
		return batchBytes
	}
	return min(principals*sharedBatchBytes, batchBytes)
}
