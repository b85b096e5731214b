package lease

// A session may be expired once its lease has ended, if the silence was its own.
// Where it may not have been, the session has a grace period too:
//
//   - F2: after a failover, every session that the new master found has a lease
//     and a grace period, counted from then.
//   - contact: the proxy through which a session was last renewed must go on
//     answering, without a break, until after the lease has ended. If not, the
//     session has a grace period, counted from the end of its lease. So has one that a proxy has left unread.
//     No KeepAlive takes that away, since any may be an old one (contact.go).
//   - verified: other machines' clocks must show that the master's did not stop
//     within the lease. If they cannot, that is such a break (timekeepers.go).
//   - L5: a master that stalled waits a while for the KeepAlives that it missed.
//
// The period is the cell's, or a shorter one that the session chose.
// Only a failover ever starts a new period. Nothing else keeps a session past its
// lease and one grace period, by when its client has given it up (L3). ZooKeeper's do not: see pause.go.
// handover.go passes all of this on, and model/session.pml checks it.

import (
	"cmp"
	"fmt"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/state"
)

const (
	// stall is a gap between Ticks, or a wait in a queue, in which KeepAlives may have piled up unread.
	stall = 250 * time.Millisecond
)

// expiry decides when a session that is not renewed may be expired.
type expiry struct {
	grace time.Duration // the cell's, as committed

	// Sessions up to inheritedID were opened under earlier masters. Those that
	// chose no lease may have been granted inheritedLease, until masterSince.
	inheritedID    uint64
	inheritedLease time.Duration
	masterSince    clock.Instant

	// Sessions up to failoverID were open at the last failover. Each is kept for its lease beyond
	// failoverGrace, or beyond its own grace period, counted from failoverAt (F2).
	failoverID    uint64
	failoverAt    clock.Instant
	failoverGrace clock.Instant

	streaks streakTable
	// inheritedHeardAt stands for the streak of a session that has none. It is brought up to date at each Tick.
	inheritedHeardAt clock.Instant
	verifiedUntil    clock.Instant // likewise: see timekeepers.go
	// unlistedGrace is the end of the grace periods for which the last handover had no room.
	unlistedGrace clock.Instant

	suspendedUntil clock.Instant // after a stall, sessions are kept until then (L5)
	longestLag     time.Duration // of the stalls that led to that
	pauses         pauses

	// counted is from the last whole sweep of the sessions, and counting is from this one.
	counted, counting graceCount
}

// graceCount counts the silent sessions that hold or await locks and are in a grace period.
type graceCount struct {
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

func (e *expiry) deadlines(now clock.Instant, sess *state.Session, lease *Record) deadlines {
	if sess.Ending() {
		return deadlines{} // an earlier master may have begun its end
	}
	d := deadlines{lease: e.leaseEnd(sess, lease)}
	d.latest = e.graceEnd(sess, d.lease)
	if sess.Grace == NoGrace {
		length := e.leaseLength(sess)
		d.lease = e.pauses.after(d.lease.Add(-length), length)
		d.latest = e.graceEnd(sess, d.lease)
		if now < e.suspendedUntil {
			d.latest = d.latest.Add(e.longestLag) // a KeepAlive that came in time may still be in a queue
		}
	}
	if sess.ID <= e.failoverID {
		d.grace = e.failoverGraceOf(sess).Add(clock.PlusDrift(e.leaseLength(sess))) // F2
	}
	earned := e.judge(now, sess, contact{lease.streak, d.lease}).and(e.judgeEarlier(now, sess, lease.earlier))
	d.grace = max(d.grace, earned.grace)
	wait := max(d.lease, e.suspendedUntil)
	if earned.undecided {
		wait = max(wait, now+1) // for the next answers // mutant:contact-deadlines
	}
	d.expire = max(d.grace, min(wait, d.latest)) // mutant:contact-deadlines-2
	return d
}

// failoverGraceOf returns the end of a session's grace period, were it counted from the last failover.
func (e *expiry) failoverGraceOf(sess *state.Session) clock.Instant {
	if sess.Grace == 0 { // mutant:own-grace-failover
		return e.failoverGrace
	}
	return min(e.failoverGrace, e.failoverAt.Add(clock.PlusDrift(sess.Grace))) // mutant:own-grace-failover-2
}

// leaseLength returns the length of the session leases that earlier masters may have granted.
func (e *expiry) leaseLength(sess *state.Session) time.Duration {
	return cmp.Or(sess.Lease, e.inheritedLease) // mutant:own-lease-leaseLength
}

// leaseEnd returns when every lease that any master has granted the session will have ended.
func (e *expiry) leaseEnd(sess *state.Session, lease *Record) clock.Instant {
	if sess.ID > e.inheritedID || lease.listed {
		return lease.sessionUntil
	}
	return max(lease.sessionUntil, e.masterSince.Add(clock.PlusDrift(e.leaseLength(sess))))
}

// heardAt returns until when a streak's proxy has answered without a break. Nil stands for all that were handed over.
func (e *expiry) heardAt(streak *Streak) clock.Instant {
	if streak == nil {
		return e.inheritedHeardAt
	}
	return streak.heardAt
}

// noteKept counts a session that the sweep has found to be in a grace period with claims.
func (e *expiry) noteKept(until clock.Instant) {
	e.counting = graceCount{e.counting.sessions + 1, max(e.counting.until, until)}
}

// endSweep notes that the sweep has looked at every session.
func (e *expiry) endSweep() { e.counted, e.counting = e.counting, graceCount{} }

// Lagged suspends expiry for a while, if KeepAlives may have gone unread for long (L5).
func (t *Table) Lagged(now clock.Instant, gap time.Duration) {
	if gap > stall { // mutant:L5-lagged
		if now >= t.expiry.suspendedUntil {
			t.expiry.longestLag = 0
		}
		t.expiry.longestLag = max(t.expiry.longestLag, gap)
		t.expiry.suspendedUntil = max(t.expiry.suspendedUntil, now.Add(min(8*gap, time.Duration(t.granted.Session))))
	}
}

// GraceStatus says how many locks a grace period is keeping for silent sessions, or returns "".
func (t *Table) GraceStatus(now clock.Instant) string {
	kept := t.expiry.counted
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

// ExpiresAt returns the earliest at which a session may be expired, as far as is known, and whether it is in a grace period.
func (t *Table) ExpiresAt(now clock.Instant, sess *state.Session) (at clock.Instant, inGrace bool) {
	lease := t.Of(sess)
	lease.Lock()
	defer lease.Unlock()
	d := t.expiry.deadlines(now, sess, lease)
	return d.expire, d.inGrace(now)
}
