package session

import (
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// A lease is what a client knows of how long the master will honour its session and
// its cache. It has two ends, one for each, and after the session's comes the grace
// period. Only the Session changes it; the other parts read the time and the state here.
type lease struct {
	now   clock.Instant // of the step being taken; it never goes back
	state State         // as of now

	// Each is counted from when a KeepAlive was sent, less drift (L2), and goes back only for a step of the wall clock.
	cacheUntil, sessionUntil clock.Instant
	graceUntil               clock.Instant
	extendedUntil            clock.Instant // see extension.go

	// These allow for a clock that has stopped: see stepped.go.
	stepped   time.Duration // how far the wall clock has been stepped forward in all
	sureUntil clock.Instant // sessionUntil, or sooner while a renewal is awaited after a step

	granted, renewEvery time.Duration // as of the latest renewal
	grace               time.Duration // likewise
	renewAt             clock.Instant // of the next KeepAlive
	lastKeepAlive       clock.Instant
	asked               []keepAlive // those that were sent, from the latest that was answered; the grace period bounds them

	epoch  uint64 // of the latest renewal
	inTime bool   // some of the cache lease was left when that came, or when the one before a failover did
	// horizon is when that renewal's cache lease ends by its master's term clock. It is zero if that is not known, or the renewal came too late.
	horizon   int64
	trueEpoch uint64 // that came with it, if the proxy had salted the epoch; otherwise zero
	// unservedAt is when the session was last known to have no way to a master.
	unservedAt clock.Instant
}

// A keepAlive has the lease's now and stepped as it was sent.
type keepAlive struct {
	sentAt  clock.Instant
	stepped time.Duration
}

// isOpen reports whether the session has been opened, and has not ended.
func (l *lease) isOpen() bool { return l.state == Safe || l.state == Jeopardy }

// err returns nil if the session is Safe.
func (l *lease) err() error {
	switch l.state {
	case Safe:
		return nil
	case Expired:
		return ErrExpired
	case Closed:
		return ErrClosed
	}
	return ErrJeopardy
}

// coversCache reports whether the cache may be used at a given time (P5).
func (l *lease) coversCache(at clock.Instant) bool { return at < l.cacheUntil }

// deadline returns when the state changes unless there is a renewal.
func (l *lease) deadline() clock.Instant {
	switch l.state {
	case Opening:
		return clock.Never
	case Safe:
		return l.sessionUntil
	}
	return l.giveUpAt()
}

// opened prepares for the first renewal, which answers the Open that was made at askedAt.
func (l *lease) opened(askedAt clock.Instant, grace time.Duration) {
	l.lastKeepAlive = askedAt
	l.asked = append(l.asked, keepAlive{sentAt: askedAt})
	// The leases count from the request, and after a long outage have run out already.
	// The grace period only bounds how long we try for a renewal, so it can start now.
	l.graceUntil = l.now.Add(grace)
}

// dropIfTooShort gives up a first lease that would end before a renewal could come, and fail the caller's first reads.
// The session then begins in jeopardy, which Dial waits out.
func (l *lease) dropIfTooShort(renewalDue clock.Instant) {
	if l.sessionUntil < renewalDue {
		l.sessionUntil = min(l.sessionUntil, l.now)
		l.sureUntil = l.sessionUntil
	}
}

func (l *lease) sentKeepAlive() {
	l.lastKeepAlive = l.now
	l.asked = append(l.asked, keepAlive{l.now, l.stepped})
	l.renewAt = l.now.Add(l.renewEvery)
}

// accepts reports whether a renewal can be the answer to a KeepAlive that we sent.
func (l *lease) accepts(r *pb.Renewal) bool {
	wasSent := slices.ContainsFunc(l.asked, func(k keepAlive) bool { return k.sentAt == clock.Instant(r.KeepAlive) })
	return wasSent && r.Leases.GetCache() > 0 && r.Leases.Session > 0
}

// leavesGap reports whether there may have been changes that neither a renewal nor any before it accounts for (C6).
// While the cache lease had lapsed a master was free to write without telling us, and only that master knows what. See master/horizon.go.
func (l *lease) leavesGap(r *pb.Renewal) bool {
	sameMaster := r.Epoch != 0 && r.Epoch == l.epoch // mutant:C6-leavesGap
	return !l.coversCache(l.now) && !sameMaster && !l.missedNothingBefore(r)
}

// missedNothingBefore reports whether a renewal shows that our last master made no change past our horizon, and
// that no master since has made any, but the renewal's own. A change before the horizon waited for us to hear of it.
func (l *lease) missedNothingBefore(r *pb.Renewal) bool {
	h := r.SoundHorizon()
	i := slices.IndexFunc(h.GetEarlierEpochs(), func(e uint64) bool { return e == l.epoch || e == l.trueEpoch })
	if i < 0 || l.horizon == 0 { // mutant:C6-unnamed
		return false
	}
	madeChanges := i == len(h.EarlierEpochs)-1
	return !madeChanges || h.ChangedAt < l.horizon // mutant:C6-horizon
}

// expectsCacheBack reports whether the cache lease has lapsed, and the next renewal is likely to restore it.
func (l *lease) expectsCacheBack() bool {
	hasJustLapsed := !l.coversCache(l.now) && l.now < l.cacheAwaitedUntil()
	return l.state == Safe && l.inTime && hasJustLapsed
}

// cacheAwaitedUntil returns when reads stop waiting for a renewal. None may ever come, as after an eviction.
// The time without a master does not count: no read could be answered then, and its successor would be sent them all.
func (l *lease) cacheAwaitedUntil() clock.Instant {
	return max(l.cacheUntil, l.unservedAt).Add(maxRenewalTimeout)
}

// extend applies a renewal that it accepts. Overloaded says that any delay was for want of CPU, here or at the proxy.
func (l *lease) extend(r *pb.Renewal, overloaded bool) {
	// Count from the send: we cannot know how long the answer travelled (L2).
	sentAt := clock.Instant(r.KeepAlive)
	l.asked = slices.DeleteFunc(l.asked, func(k keepAlive) bool { return k.sentAt < sentAt })
	lost := l.stepped - l.asked[0].stepped
	// No cell grants more, and an earlier release's renewals have no checksum.
	cacheLease := min(time.Duration(r.Leases.Cache), pb.MaxCacheLease)
	sessionLease := min(time.Duration(r.Leases.Session), pb.MaxSessionLease)
	l.cacheUntil = max(l.cacheUntil, sentAt.Add(clock.LessDrift(cacheLease)-lost))               // mutant:L2-extend
	l.sessionUntil = max(l.sessionUntil, sentAt.Add(clock.LessDrift(sessionLease)-lost))         // mutant:L2-extend-2
	l.graceUntil = max(l.graceUntil, sentAt.Add(time.Duration(r.Leases.Session+r.Leases.Grace))) // mutant:L3-extend
	l.sureUntil = max(l.sureUntil, sentAt.Add(clock.LessDrift(sessionLease)-lost))
	roundTrip := l.now.Sub(sentAt)
	if overloaded {
		// It has waited behind the rest of the fleet's. If all asked much sooner for that, the queue would never drain.
		roundTrip = min(roundTrip, time.Duration(r.Leases.Cache)/8)
	}
	l.granted = time.Duration(r.Leases.Session)
	l.renewEvery = r.Leases.RenewalInterval(roundTrip)
	l.grace = time.Duration(r.Leases.Grace)
	// A new master's first renewal answers a KeepAlive that has sat out the failover, and says little of the next.
	l.inTime = l.coversCache(l.now) || l.inTime && l.missedNothingBefore(r)
	l.epoch = r.Epoch
	l.horizon = 0
	if h := r.SoundHorizon(); h != nil && l.now < sentAt.Add(clock.LessDrift(cacheLease)-lost) { // mutant:C6-lateHorizon
		l.horizon = h.GrantedAt + int64(clock.LessDrift(cacheLease)) // mutant:C6-extend
		l.trueEpoch = h.TrueEpoch
	}
	// A deadline in the past would be taken for a late timer.
	l.renewAt = min(l.renewAt, max(l.lastKeepAlive.Add(l.renewEvery), l.now))
}
