package session

import (
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// Lease returns the state at now, and until when it is sure to be Safe.
func (s *Session) Lease(now clock.Instant) (State, clock.Instant) {
	s.advance(now)
	return s.state, s.sessionUntil
}

// Granted returns the length of the session lease, as the cell last granted it.
func (s *Session) Granted() time.Duration { return s.granted }

// Err returns nil if the session is Safe at now, and so may act as a holder.
func (s *Session) Err(now clock.Instant) error {
	s.advance(now)
	return s.err()
}

func (s *Session) err() error {
	switch s.state {
	case Safe:
		return nil
	case Expired:
		return ErrExpired
	case Closed:
		return ErrClosed
	}
	return ErrJeopardy
}

// advance begins every step: it draws the consequences of the time (L3).
func (s *Session) advance(now clock.Instant) {
	s.now = max(s.now, now)
	if s.state == Safe && s.now >= s.sessionUntil {
		s.enter(Jeopardy)
		s.abort(ErrJeopardy, func(c *Call) bool { return c.window == &s.calls.reads })
	}
	if (s.state == Jeopardy || s.closing) && s.now >= s.graceUntil {
		s.expire()
	}
}

func (s *Session) enter(state State) {
	s.state = state
	s.cfg.Notify(state)
}

// renew applies the master's answer to a KeepAlive.
func (s *Session) renew(r *pb.Renewal) {
	sentAt := clock.Instant(r.KeepAlive)
	if sentAt > s.lastKeepAlive || r.Leases.GetCache() <= 0 || r.Leases.Session <= 0 {
		return // not an answer to anything that we sent
	}
	// While our lease had lapsed the master was free to write without telling us (C6).
	lapsed := s.now >= s.cacheUntil

	// Count from the send: we cannot know how long the answer travelled (L2).
	s.cacheUntil = max(s.cacheUntil, sentAt.Add(clock.LessDrift(time.Duration(r.Leases.Cache))))
	s.sessionUntil = max(s.sessionUntil, sentAt.Add(clock.LessDrift(time.Duration(r.Leases.Session))))
	s.graceUntil = max(s.graceUntil, sentAt.Add(time.Duration(r.Leases.Session+r.Leases.Grace)))
	s.granted, s.renewEvery = time.Duration(r.Leases.Session), r.Leases.RenewalInterval()
	s.contact.renewed(s.now, sentAt, time.Duration(r.Leases.Session))

	if lapsed {
		s.distrustAll()
	}
	for _, inv := range r.Owed {
		s.invalidate(inv) // before anything can be read under the new lease (C5)
	}
	switch {
	case s.state == Closed:
	case s.now < s.sessionUntil:
		s.enter(Safe)
	default:
		s.enter(Jeopardy) // the answer was too long on its way
	}
}

func (s *Session) keepAliveIfDue() {
	if s.now >= s.renewAt {
		s.contact.ranLate(s.now, s.renewAt)
		s.keepAlive()
	}
}

func (s *Session) keepAlive() {
	if s.secret == 0 {
		return
	}
	s.frame().KeepAlive = int64(s.now)
	s.lastKeepAlive, s.renewAt = s.now, s.now.Add(s.renewEvery)
	s.contact.askedRenewal(s.now)
	s.sweep()
	s.hurryPolls()
}
