package dial

// A process that is short of CPU or descriptors finds every server slow. If it answered with more
// connections, one with thousands of clients would never recover. The Python client has no such rules.

import (
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/session"
)

// RanLate says how late the latest timer was. What has come for an attempt may be waiting as long to be read.
func (d *Dialer) RanLate(late time.Duration) {
	if d.effort != nil {
		d.effort.lag = late
	}
}

// Starved says that a connection could not be begun for want of a descriptor. No other server would do better just now.
func (d *Dialer) Starved(now clock.Instant) {
	e := d.exert()
	e.pauseUntil = now.Add(turn/2 + d.upTo(turn/2))
	e.isDue(now, e.pauseUntil)
}

// Sockets returns how many it has open, or on their way. A connection whose renewal is overdue does not count.
func (d *Dialer) Sockets() (n int) {
	if d.effort != nil {
		n = len(d.effort.attempts)
	}
	if d.isConnected() && d.goal.search != session.SearchOverdue {
		n++
	}
	return n
}

// mayConnect reports whether it may have another socket. It may always have one.
func (d *Dialer) mayConnect() bool {
	return d.caller.MayHaveMore == nil || d.Sockets() == 0 || d.caller.MayHaveMore(d.Sockets())
}

// hasWaitedEnough reports whether its only socket would be better spent on another server. The wait doubles each time, since all may only be slow.
func (d *Dialer) hasWaitedEnough(now clock.Instant) bool {
	e := d.effort
	if d.Sockets() != 1 || len(e.attempts) != 1 {
		return false
	}
	patience := longestWait<<min(e.givenUp, 3) + lagFactor*e.lag
	return now.Sub(e.attempts[0].since) >= patience
}
