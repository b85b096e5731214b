package lease

// A KeepAlive does not show that its client is still at the proxy that delivers it. A proxy
// that hung may wake and deliver one from a client that left long ago, and is now cut off
// elsewhere or is waiting to dial again. Nor can the master tell by the stamp: the old KeepAlive
// may be the newest that it has heard, and those from different gateways cannot be compared.
//
// So when a session is renewed through another streak, it keeps whatever grace period the last
// one has earned it, or may yet. Nothing ends that early. model/session.pml checks this with LATE=1.

import (
	"slices"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/state"
)

// A contact is the last lease that a session was granted through one streak.
type contact struct {
	streak   *Streak // nil if it was one of the last master's
	leaseEnd clock.Instant
}

// earlierContacts is what is left of a session's contacts before the present one.
type earlierContacts struct {
	grace     clock.Instant // the end of the grace periods that they have earned
	undecided []contact     // their proxies were still answering, and their leases running; one for each streak
}

// A verdict says what a session is owed for its contacts.
type verdict struct {
	grace     clock.Instant // the end of its grace period, or zero
	undecided bool          // a streak may yet be broken before its lease ends
}

func (v verdict) and(w verdict) verdict {
	return verdict{max(v.grace, w.grace), v.undecided || w.undecided}
}

// graceEnd returns the end of the grace period that would follow a session's lease.
func (e *expiry) graceEnd(sess *state.Session, leaseEnd clock.Instant) clock.Instant {
	length := e.leaseLength(sess)
	return leaseEnd.Add(clock.PlusDrift(length+graceOf(sess, e.grace)) - length) // mutant:own-grace-contact
}

// judge returns what one contact has earned.
func (e *expiry) judge(now clock.Instant, sess *state.Session, c contact) (v verdict) {
	latest := e.graceEnd(sess, c.leaseEnd)
	if c.streak == nil { // mutant:handover-judge
		v.grace = min(e.unlistedGrace, latest) // mutant:handover-judge-2
	}
	switch heardAt := e.heardAt(c.streak); {
	case heardAt == clock.Never: // the last master left no streak
	case heardAt >= c.leaseEnd:
		v.undecided = e.verifiedUntil < c.leaseEnd // mutant:verified-judge
	case e.streaks.isBroken(now, heardAt):
		v.grace = latest // mutant:contact-judge
	default:
		v.undecided = true
	}
	return v
}

// judgeEarlier returns what a session's earlier contacts, which may be nil, have earned.
func (e *expiry) judgeEarlier(now clock.Instant, sess *state.Session, earlier *earlierContacts) verdict {
	if earlier == nil {
		return verdict{}
	}
	v := verdict{grace: earlier.grace}
	for _, c := range earlier.undecided {
		v = v.and(e.judge(now, sess, c))
	}
	return v
}

// noteContact takes a KeepAlive that has come through a streak, before it is answered.
// If that ends the session's present contact, it keeps what the contact is worth.
func (e *expiry) noteContact(now clock.Instant, sess *state.Session, lease *Record, via *Streak) {
	v := e.judgeEarlier(now, sess, lease.earlier)
	last := contact{lease.streak, e.leaseEnd(sess, lease)}
	moved := via != last.streak
	if moved { // mutant:contact-noteContact
		v = v.and(e.judge(now, sess, last))
	}
	switch {
	case v.grace <= now && !v.undecided: // mutant:contact-noteContact-2
		lease.earlier = nil
	case moved:
		if lease.earlier == nil {
			lease.earlier = &earlierContacts{}
		}
		others := slices.DeleteFunc(lease.earlier.undecided, func(c contact) bool { return c.streak == last.streak })
		undecided := slices.DeleteFunc(append(others, last), func(c contact) bool { return !e.judge(now, sess, c).undecided })
		*lease.earlier = earlierContacts{grace: v.grace, undecided: undecided}
	}
}

// noteUnread breaks the contact of sessions whose frames a proxy has left unread.
func (t *Table) noteUnread(now clock.Instant, tokens []uint64) {
	for _, token := range tokens {
		if sess := t.state.Session(token); sess != nil {
			t.cutOff(now, sess)
		}
	}
}

// cutOff breaks the contact of one session. An evicted one would not be renewed anyway.
func (t *Table) cutOff(now clock.Instant, sess *state.Session) {
	if !sess.Evicted {
		t.putBehind(now, sess, brokenBefore(min(now, t.expiry.leaseEnd(sess, t.Of(sess)))))
	}
}
