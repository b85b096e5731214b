package session

// When the wall clock is stepped forward, all of the machine's clocks may have stood still for that long. So the step
// comes off both leases (L2). But most steps only mend the wall clock, and jeopardy would make a leader step down.
// So a session whose lease this uses up stays Safe while it asks for a renewal, and its caller makes any who ask about it wait.
// The grace period is left whole, since the cell will say if it has ended the session.

import (
	"time"

	"github.com/tallowmere/bastion/internal/clock"
)

// confirmWithin is how long that renewal may take.
const confirmWithin = time.Second

// WallClockStepped takes a step forward.
func (s *Session) WallClockStepped(now clock.Instant, by time.Duration) {
	s.advance(now)
	l := &s.lease
	l.stepped += by
	if !l.isOpen() {
		return
	}
	l.sureUntil = l.sureUntil.Add(-by)
	l.sessionUntil = min(l.sessionUntil, max(l.sureUntil, l.now.Add(confirmWithin)))
	l.cacheUntil = min(l.cacheUntil, max(l.cacheUntil.Add(-by), l.now))
	l.renewAt = l.now
	if l.awaitsConfirmation() {
		s.monitor.sentCall(l.now)
	}
	// A new master may have renewed us since the stop, while we took the cache lease to be unbroken (C6).
	s.reader.invalidateAll()
	s.reader.revalidate()
}

// AwaitsConfirmation reports whether the session is Safe only until a renewal has had time to come.
func (s *Session) AwaitsConfirmation(now clock.Instant) bool {
	s.advance(now)
	return s.lease.awaitsConfirmation()
}

func (l *lease) awaitsConfirmation() bool { return l.state == Safe && l.now >= l.sureUntil }
