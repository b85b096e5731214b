package master

// A KeepAlive does not show that its client is still at the proxy that delivers it. A proxy
// that hung may wake and deliver one from a client that left long ago, and is now cut off
// elsewhere or is waiting to dial again. Nor can the master tell by the stamp: the old KeepAlive
// may be the newest that it has heard, and those from different gateways cannot be compared.
//
// So when a session is renewed through another streak, it keeps whatever grace period the last
// one has earned it, or may yet. That ends early only once new KeepAlives have come through one
// unbroken streak for a whole lease, which no backlog lasts. model/session.pml checks this with LATE=1.

import (
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

// A contact is the last lease that a session was granted through one streak.
type contact struct {
	streak   *heartbeatStreak // nil if it was one of the last master's
	leaseEnd clock.Instant
}

// earlierContacts is what is left of a session's contacts before the present one.
type earlierContacts struct {
	until     clock.Instant // when the present one began
	stamp     int64         // of the KeepAlive that began it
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
	return leaseEnd.Add(clock.PlusDrift(length+e.grace) - length)
}

// judge returns what one contact has earned.
func (e *expiry) judge(now clock.Instant, sess *state.Session, c contact) (v verdict) {
	latest := e.graceEnd(sess, c.leaseEnd)
	if c.streak == nil { // mutant:handover-judge
		v.grace = min(e.unlistedGrace, latest) // mutant:handover-judge-2
	}
	switch heardAt := e.heardAt(c.streak); {
	case heardAt >= c.leaseEnd:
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

// endContact keeps what a session's present contact is worth, before it is renewed through another streak.
func (e *expiry) endContact(now clock.Instant, sess *state.Session, lease *sessionLease, stamp int64) {
	last := contact{lease.streak, e.leaseEnd(sess, lease)}
	v := e.judge(now, sess, last).and(e.judgeEarlier(now, sess, lease.earlier))
	if v.grace <= now && !v.undecided {
		lease.earlier = nil
		return
	}
	if lease.earlier == nil {
		lease.earlier = &earlierContacts{}
	}
	others := slices.DeleteFunc(lease.earlier.undecided, func(c contact) bool { return c.streak == last.streak })
	undecided := slices.DeleteFunc(append(others, last), func(c contact) bool { return !e.judge(now, sess, c).undecided })
	*lease.earlier = earlierContacts{until: now, stamp: stamp, grace: v.grace, undecided: undecided}
}

// noteContact takes a KeepAlive before it is answered. Newest says that its stamp is above all that have been heard.
//
// A session that has moved to a gateway whose clock reads less than the last one's has no newest stamp for a long
// time. So a gateway's KeepAlive counts as new, too, if it was stamped a whole lease after the first of its contact.
// A client's own does not: it has one clock, so a stamp that has been overtaken is certainly old.
func (t *sessionTable) noteContact(now clock.Instant, sess *state.Session, via *heartbeatStreak, stamp int64, newest bool) {
	switch lease := t.of(sess); {
	case via != lease.streak:
		t.expiry.endContact(now, sess, lease, stamp) // mutant:contact-noteContact
	case lease.earlier == nil || now.Sub(lease.earlier.until) < t.grantedLength(sess): // mutant:contact-noteContact-2
	case newest, lease.earlier.stamp >= pb.GatewayOrigin && time.Duration(stamp-lease.earlier.stamp) >= t.grantedLength(sess): // mutant:contact-noteContact-3
		lease.earlier = nil
	}
}

// grantedLength returns the length of the session leases that this master grants a session.
func (t *sessionTable) grantedLength(sess *state.Session) time.Duration {
	if sess.Lease != 0 {
		return sess.Lease
	}
	return time.Duration(t.granted.Session)
}
