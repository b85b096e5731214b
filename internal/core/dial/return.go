package dial

// When a cell's machines lose power, a whole fleet dials them until they return, and then all arrives at once.
// So a caller dials dead servers less often as time goes on, and keeps the time of its last sign of life, by which its session waits on (L6).
//
// A crowded server has no time for a handshake, so two of the signs need none:
//
//   - it refuses the handshake, and says that it is crowded;
//   - it was unreachable, has not answered since, and takes the connection, which costs it no CPU. One that is only frozen was never unreachable;
//   - it answers for the caller's cell, and has a master.

import (
	"errors"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// SignOfLifeAt returns when there was last a sign that the cell is back, or zero.
func (d *Dialer) SignOfLifeAt() clock.Instant { return d.signOfLifeAt }

// saysCrowded reports whether a handshake failed because its server said that it had no time for it.
func saysCrowded(err error) bool {
	refusal, ok := errors.AsType[*pb.Error](err)
	return ok && refusal.Code == pb.Code_OVERLOADED
}

// noteConnection takes a server that has accepted one.
func (d *Dialer) noteConnection(now clock.Instant, server string) {
	if d.effort != nil && d.effort.find(server).wasUnreachable {
		d.signOfLifeAt = now
	}
}

// longestBackOff returns the longest pause before a server that has just failed is dialled again.
// For one that stays dead it grows slowly, as far as a turn for each that is dead, and so not at all for the only one.
func (d *Dialer) longestBackOff(p *endpoint) time.Duration {
	if !p.isDown || d.caller.Need != ForSession {
		return turn
	}
	var down time.Duration
	for i := range d.effort.endpoints {
		if other := &d.effort.endpoints[i]; other.isDown && other.failures > 0 {
			down++
		}
	}
	longest := min(time.Duration(p.failures)*turn/failuresPerTurn, down*turn, longestWait)
	if lease := d.caller.Lease; lease != 0 {
		longest = min(longest, lease/crowdWaitsPerLease) // a session has little more than its lease in which to get a sign of life
	}
	return max(longest, turn)
}
