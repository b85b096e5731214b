package session

// A master may be back in the last second of the grace period, and a whole fleet then takes far longer to connect.
// That master keeps each session for a lease and a grace period from its election (F2), so only the client's giving up would lose it.
// So a session in jeopardy waits on while it has signs of life: signs that its cell is back, and has yet to get to it (L6).
//
// A sign need not be true, and grants nothing. The session stays in jeopardy until a master renews it, and no master knows of the wait.
// See model/extension.pml.

import "github.com/tallowmere/bastion/internal/clock"

// noteSignOfLife puts off the end of a session that was in jeopardy at that time. It then has a lease and a
// grace period from the sign, but in all no more than twice those from the KeepAlive that was last answered.
func (l *lease) noteSignOfLife(at clock.Instant) {
	if l.state != Jeopardy || at < l.sessionUntil {
		return
	}
	period := l.granted + l.grace
	l.extendedUntil = max(l.extendedUntil, min(at, l.graceUntil).Add(period))
}

// giveUpAt returns when the session expires here, unless there is a renewal or another sign of life.
func (l *lease) giveUpAt() clock.Instant { return max(l.graceUntil, l.extendedUntil) }
