package relay

// When the master cannot keep up, calls wait here. Were they all passed on in
// the end, it would soon be doing nothing but work whose callers had given up.
// So a call that says how long its caller will wait is shed if it has no hope,
// and the caller is told for certain that it had no effect.
//
// A caller that will wait for ever is never shed: it would only send again,
// and that costs more than to hold its call.

import (
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// standingCalls is how many of one client's make a queue. Clients take turns,
// so only those who send more than their share come to have one.
const standingCalls = 8

// takingWithin is how lately a master that is only busy has taken a batch. One that
// has not is stalled: it may be replaced in a moment, and the queue then gone.
const takingWithin = 100 * time.Millisecond

// hopeless reports whether a new request should be shed at once.
func (r *Relay) hopeless(c *client, request *pb.Request) bool {
	line := c.lines[kindOf(request)]
	return request.Patience > 0 && len(line) >= standingCalls && r.now.Sub(r.pending.takenAt) < takingWithin &&
		r.now.Sub(line[0].came) > time.Duration(request.Patience/8)
}

// tooLate reports whether a call should be shed now that its turn has come.
func (k *call) tooLate(now clock.Instant) bool {
	return k.Patience > 0 && !k.sent && now.Sub(k.came) > time.Duration(k.Patience/2)
}
