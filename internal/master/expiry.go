package master

// A session may be expired once its lease has ended, if the silence was its own.
// Where it may not have been, the session has a grace period too:
//
//   - F2: after a failover, every session that the new master found has a lease
//     and a grace period, counted from then.
//   - contact: the proxy through which a session was last renewed must go on
//     answering, without a break, until after the lease has ended. If not, the
//     session has a grace period, counted from the end of its lease.
//   - L5: a master that stalled waits a while for the KeepAlives that it missed.
//
// Only a failover ever starts a new period. Nothing else keeps a session past its
// lease and one grace period, by when its client has given it up (L3).
// handover.go passes all of this on, and model/session.pml checks it.

import (
	"cmp"
	"fmt"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/state"
)

// expiry decides when a session that is not renewed may be expired.
type expiry struct {
	grace time.Duration // the cell's, as committed

	// Sessions up to inheritedID were opened under earlier masters. Those that
	// chose no lease may have been granted inheritedLease, until tookOffice.
	inheritedID    uint64
	inheritedLease time.Duration
	tookOffice     clock.Instant

	// Sessions up to failoverID were open at the last failover. Each is kept
	// for its lease beyond failoverGrace (F2).
	failoverID    uint64
	failoverGrace clock.Instant

	contacts contacts
	// inheritedHeardAt stands for the contact of a session that has none. It is brought up to date at each Tick.
	inheritedHeardAt clock.Instant
	// unlistedGrace is the end of the grace periods for which the last handover had no room.
	unlistedGrace clock.Instant

	amnesty clock.Instant // after a stall, sessions are kept until then (L5)

	// kept is from the last whole sweep of the sessions, and counting is from this one.
	kept, counting keptLocks
}

// keptLocks counts the silent sessions that hold or await locks and are in a grace period.
type keptLocks struct {
	sessions int
	until    clock.Instant
}

// deadlines are the times of one session.
type deadlines struct {
	lease  clock.Instant // see leaseEnd
	grace  clock.Instant // the end of the grace period that it has, or zero
	latest clock.Instant // the end of the one that it would have if it were cut off
	expire clock.Instant // the earliest at which it may be expired, as far as is known now
}

func (d deadlines) inGrace(now clock.Instant) bool { return d.lease <= now && now < d.grace }

func (e *expiry) deadlines(now clock.Instant, sess *state.Session, st *standing) deadlines {
	if sess.Ending() {
		return deadlines{} // an earlier master may have begun its end
	}
	length := e.leaseLength(sess)
	d := deadlines{lease: e.leaseEnd(sess, st)}
	d.latest = d.lease.Add(clock.PlusDrift(length+e.grace) - length)
	if sess.ID <= e.failoverID {
		d.grace = e.failoverGrace.Add(clock.PlusDrift(length)) // F2
	}
	if st.contact == nil {
		d.grace = max(d.grace, min(e.unlistedGrace, d.latest))
	}
	wait := max(d.lease, e.amnesty)
	switch heardAt := e.heardAt(st); {
	case heardAt >= d.lease:
	case e.contacts.isBroken(now, heardAt):
		d.grace = max(d.grace, d.latest)
	default:
		wait = max(wait, now+1) // for the proxy's next answer
	}
	d.expire = max(d.grace, min(wait, d.latest))
	return d
}

// leaseLength returns the length of the session leases that earlier masters may have granted.
func (e *expiry) leaseLength(sess *state.Session) time.Duration {
	return cmp.Or(sess.Lease, e.inheritedLease)
}

// leaseEnd returns when every lease that any master has granted the session will have ended.
func (e *expiry) leaseEnd(sess *state.Session, st *standing) clock.Instant {
	if sess.ID > e.inheritedID || st.listed {
		return st.sessionUntil
	}
	return max(st.sessionUntil, e.tookOffice.Add(clock.PlusDrift(e.leaseLength(sess))))
}

// heardAt returns until when the session's proxy has answered without a break since its last renewal.
func (e *expiry) heardAt(st *standing) clock.Instant {
	if st.contact == nil {
		return e.inheritedHeardAt
	}
	return st.contact.heardAt
}

// isDue reports whether a session may be expired now. The sweep asks it of each
// one whose lease may have ended, and so it also counts those that are being kept.
func (e *expiry) isDue(now clock.Instant, sess *state.Session, st *standing) bool {
	d := e.deadlines(now, sess, st)
	if d.inGrace(now) && sess.HasClaims() {
		e.counting = keptLocks{e.counting.sessions + 1, max(e.counting.until, d.grace)}
	}
	return now >= d.expire
}

// endSweep notes that the sweep has looked at every session.
func (e *expiry) endSweep() { e.kept, e.counting = e.counting, keptLocks{} }

// GraceStatus says how many locks a grace period is keeping for silent sessions, or returns "".
func (m *Master) GraceStatus(now clock.Instant) string {
	kept := m.leases.expiry.kept
	if now >= kept.until {
		return ""
	}
	whose := "1 silent session"
	if kept.sessions > 1 {
		whose = fmt.Sprintf("%d silent sessions", kept.sessions)
	}
	left := max(kept.until.Sub(now), time.Second).Round(time.Second)
	return fmt.Sprintf("a grace period is keeping the locks of %s for up to %v more", whose, left)
}
