// Package lease has what a master has promised each session, and what each still owes it.
//
// Shards may call Table.Of, and with a Record's lock its methods, Table.Renew and Ledger.Unacknowledged.
// All that changes the Table is for the coordinator, while no shard is running, unless it says otherwise.
package lease

import (
	"cmp"
	"sync"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/master/link"
	"github.com/tallowmere/bastion/internal/core/share"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

// Bounds limit what a session may choose.
type Bounds struct {
	Min, Max time.Duration // for its lease
	MinGrace time.Duration // for its grace period, which is at most the cell's
}

// grant returns the lease of a session that asks for one, or zero for the cell's own.
func (b Bounds) grant(asked time.Duration) time.Duration {
	if asked == 0 {
		return 0
	}
	return min(max(asked, b.Min), b.Max) // mutant:own-lease-grant
}

// grantGrace does the same for a grace period.
func (b Bounds) grantGrace(asked, cells time.Duration) time.Duration {
	if asked == 0 {
		return 0
	}
	return min(max(asked, b.MinGrace), cells) // mutant:own-grace-grant
}

// graceOf returns a session's grace period, given the cell's, which may have been lowered since the session chose.
func graceOf(sess *state.Session, cells time.Duration) time.Duration {
	return min(cmp.Or(sess.Grace, cells), cells)
}

// The Table has all that this master knows of each session, beyond the replicated
// state: the leases that it has promised, or assumes that earlier masters have, and where
// the session is. It decides when a session may be expired (expiry.go), and writes and
// reads the sessions' part of a handover (handover.go).
type Table struct {
	state *state.State

	// By the session's slot.
	leases    paged[Record]
	locations paged[location]

	leasedUntil paged[clock.Instant] // by page of leases: no session lease there ends sooner

	// The lengths of leases.
	configured *pb.Leases
	granted    *pb.Leases // no longer than those committed (L1); they never shrink
	bounds     Bounds

	shortened, graceShortened bool // the configured lengths of leases, and of the grace period, have been proposed

	inheritedCache clock.Instant // the cache leases of earlier masters may run until then (F1)
	expiry         expiry
	clocks         timekeepers

	// For noteHandoverGap.
	shortestLease time.Duration // that a session which chose none may have been granted since the last failover
	handoverGap   time.Duration // the longest so far

	sweepSlot   int // the last that the sweep looked at
	holdersSlot int // likewise, for the sweep that goes ahead of it
	sweptAt     clock.Instant
	expiring    int // expiries on their way that are not paced as steps

	window share.LoadWindow // of expiryWindow
}

// A Record is what this master knows of one session. The zero value is
// right for a session that it has not heard from.
type Record struct {
	// Only the coordinator changes these.
	Expiring bool // it will be renewed no more (L4)
	listed   bool // a handover gave the end of its lease, so sessionUntil covers earlier masters' too

	// The lock guards the rest while shards run. The coordinator takes it too, for an invalidation.
	sync.Mutex
	sessionUntil clock.Instant
	cacheUntil   clock.Instant    // zero until this master renews it
	skipUntil    clock.Instant    // for the sweep; zero unless it has been found overdue, and without claims, since it was renewed
	streak       *Streak          // through which it was last renewed; nil if that is not known
	earlier      *earlierContacts // nil unless a streak before that one may still matter

	Route *link.Link // where it was last heard
	stamp int64      // of its newest KeepAlive

	pendingAcks []pendingAck         // the invalidator's, oldest first; some may be settled
	missed      *missedInvalidations // nil if there are none
}

// Reachable reports whether route is an open link, having first brought it up to date.
func (l *Record) Reachable() bool {
	for l.Route != nil && l.Route.Successor != nil {
		l.Route = l.Route.Successor
	}
	return l.Route != nil && !l.Route.Closed
}

// NoteKeepAlive takes the link by which a KeepAlive has come for the route, unless a newer one has come.
func (l *Record) NoteKeepAlive(by *link.Link, stamp int64) {
	if pb.Supersedes(stamp, l.stamp) {
		l.Route = by
		l.stamp = stamp
	}
}

// RouteOf returns the open link by which a session was last heard, or nil. Shards may be running.
func (t *Table) RouteOf(sess *state.Session) *link.Link {
	l := t.Of(sess)
	l.Lock()
	defer l.Unlock()
	if !l.Reachable() {
		return nil
	}
	return l.Route
}

// NoteCall takes the link by which a call has come for a session's route, if there is no better. That is of use only
// to a new master, since a session whose cache lease is this master's has sent it a KeepAlive. Shards may call it.
func (t *Table) NoteCall(now clock.Instant, sess *state.Session, by *link.Link) {
	if now >= t.inheritedCache {
		return
	}
	l := t.Of(sess)
	l.Lock()
	defer l.Unlock()
	if !l.Reachable() {
		l.Route = by
	}
}

// Left returns for how much longer a session is sure to be kept, which may be negative. It renews nothing. Shards may call it.
func (t *Table) Left(now clock.Instant, sess *state.Session) time.Duration {
	l := t.Of(sess)
	l.Lock()
	defer l.Unlock()
	return t.expiry.leaseEnd(sess, l).Sub(now)
}

// NewTable assumes the most that earlier masters can have promised, unless a handover says what they did.
func NewTable(now clock.Instant, st *state.State, want *pb.Leases, bounds Bounds, handover *pb.HandoverState) *Table {
	old := st.Leases()
	t := &Table{
		state: st, configured: want, bounds: bounds, sweptAt: now, shortestLease: time.Duration(want.Session),
		inheritedCache: now.Add(time.Duration(old.GetCache())), // mutant:L1-newSessionTable
		expiry: expiry{
			inheritedID: st.Revision(), inheritedLease: time.Duration(old.GetSession()), masterSince: now,
			failoverID: st.Revision(), failoverAt: now,
			failoverGrace: now.Add(clock.PlusDrift(time.Duration(old.GetGrace()))), // mutant:F2-newSessionTable
			streaks:       newStreakTable(cmp.Or(bounds.Min, time.Duration(want.Session))),
		},
	}
	if handover != nil {
		t.inherit(now, handover)
	}
	t.expiry.inheritedHeardAt = t.expiry.streaks.inheritedHeardAt()
	t.clocks.timeout = t.expiry.streaks.timeout
	t.AdoptLengths()
	return t
}

// Of returns what this master knows of a session.
func (t *Table) Of(sess *state.Session) *Record { return t.leases.at(sess.Slot) }

// MakeRoom lets shards call Of and Locate for the sessions that are open now.
func (t *Table) MakeRoom() {
	slots := max(len(t.state.Sessions.Slots()), 1)
	t.leases.makeRoom(slots)
	t.locations.makeRoom(slots)
}

// Lengths returns those that a session is granted unless it has chosen any.
func (t *Table) Lengths() *pb.Leases { return t.granted }

// InheritedCacheUntil returns when the cache leases of earlier masters will have ended (F1).
func (t *Table) InheritedCacheUntil() clock.Instant { return t.inheritedCache }

// BoundChoices brings the lease and the grace period that a new session asks for within their bounds.
func (t *Table) BoundChoices(o *pb.Open) {
	o.Lease = int64(t.bounds.grant(time.Duration(o.Lease)))
	o.Grace = int64(t.bounds.grantGrace(time.Duration(o.Grace), time.Duration(t.configured.Grace)))
}

// Add takes a session that has just been opened through a link, and returns the leases that it has granted.
func (t *Table) Add(now clock.Instant, sess *state.Session, by *link.Link) *pb.Leases {
	lease := t.Of(sess)
	lease.Route = by
	*t.leasedUntil.at(sess.Slot / pageLen) = 0 // mutant:L4-leasedUntil
	return t.extend(now, sess, lease, t.expiry.streaks.with(now, by.ProxyID))
}

// Remove clears the slot of a session that has ended. It returns where that can be reached, or nil,
// and the ids of the invalidations that wait for it no more.
func (t *Table) Remove(sess *state.Session) (route *link.Link, settled []uint64) {
	lease := t.Of(sess)
	if lease.Reachable() {
		route = lease.Route
	}
	settled = settle(lease.pendingAcks, nil)
	*lease = Record{}
	return route, settled
}

// InitialLengths returns the lengths for a new master to commit. They cover both its own leases and those that may still be running.
func (t *Table) InitialLengths() *pb.Leases {
	want, old := t.configured, t.state.Leases()
	return &pb.Leases{
		Session: max(want.Session, old.GetSession()),
		Cache:   max(want.Cache, old.GetCache()),
		Grace:   max(want.Grace, old.GetGrace()),
	}
}

// ShorterLengths returns the configured leases once, when no longer one can be running. It does the same for the grace
// period when all that earlier masters have promised are over. At all other times it returns nil.
func (t *Table) ShorterLengths(now clock.Instant) *pb.Leases {
	switch e, want := &t.expiry, t.configured; {
	case !t.shortened && now >= max(e.masterSince, e.failoverGrace).Add(clock.PlusDrift(e.inheritedLease)):
		t.shortened = true
		return &pb.Leases{Session: want.Session, Cache: want.Cache, Grace: max(want.Grace, int64(e.grace))} // mutant:handover-shorterLengths
	case t.shortened && !t.graceShortened && now >= e.masterSince.Add(clock.PlusDrift(pb.MaxSessionLease+e.grace)):
		t.graceShortened = true
		return want
	}
	return nil
}

// AdoptLengths starts to grant what has been committed.
func (t *Table) AdoptLengths() {
	want, committed := t.configured, t.state.Leases()
	t.granted = &pb.Leases{
		Session: min(want.Session, committed.GetSession()),
		Cache:   min(want.Cache, committed.GetCache()), // mutant:L1-adoptLengths
		Grace:   min(want.Grace, committed.GetGrace()),
	}
	t.expiry.grace = time.Duration(committed.GetGrace())
	if t.granted.Session != 0 {
		t.shortestLease = min(t.shortestLease, time.Duration(t.granted.Session))
	}
}

// LongestCacheLease bounds those that are running, and those that this master will grant.
func (t *Table) LongestCacheLease() time.Duration {
	return time.Duration(max(t.configured.Cache, t.state.Leases().GetCache()))
}

// CacheUntil returns when the session will stop trusting its cache, unless renewed.
func (t *Table) CacheUntil(sess *state.Session) clock.Instant {
	lease := t.Of(sess)
	until := lease.cacheUntil
	if sess.ID <= t.expiry.inheritedID && until < t.inheritedCache { // mutant:F1-cacheUntil
		// No cache lease outlasts its session lease. Without that bound, frequent handovers
		// could keep a dead session's expiry waiting for ever for its own cache.
		until = max(until, min(t.inheritedCache, t.expiry.leaseEnd(sess, lease))) // F1 // mutant:handover-cacheUntil
	}
	return until
}

// lengthsFor returns the lengths that a session is granted. They are t.granted itself unless it has chosen any.
func (t *Table) lengthsFor(sess *state.Session) *pb.Leases {
	if sess.Lease == 0 && sess.Grace == 0 {
		return t.granted
	}
	lease := cmp.Or(int64(sess.Lease), t.granted.Session)
	return &pb.Leases{
		Session: lease,
		Cache:   min(t.granted.Cache, lease),                          // mutant:own-lease-extend
		Grace:   int64(graceOf(sess, time.Duration(t.granted.Grace))), // mutant:own-grace-told
	}
}

// Renew takes a KeepAlive, and returns the leases that it has granted.
func (t *Table) Renew(now clock.Instant, sess *state.Session, lease *Record, via *Streak) *pb.Leases {
	t.expiry.noteContact(now, sess, lease, via)
	return t.extend(now, sess, lease, via)
}

// Hear takes a KeepAlive that may never be answered. It grants nothing, but the session is now behind that link's proxy too (P6).
func (t *Table) Hear(now clock.Instant, sess *state.Session, from *link.Link) {
	t.putBehind(now, sess, t.expiry.streaks.with(now, from.ProxyID))
}

// putBehind makes a streak the session's present contact, and grants nothing.
func (t *Table) putBehind(now clock.Instant, sess *state.Session, via *Streak) {
	lease := t.Of(sess)
	t.expiry.noteContact(now, sess, lease, via)
	lease.streak = via
	via.noteLease(t.expiry.leaseEnd(sess, lease))
}

// extend renews a session through a proxy, and returns the leases that it has granted.
// It counts them from now, which is after the client asked (L2).
func (t *Table) extend(now clock.Instant, sess *state.Session, lease *Record, via *Streak) *pb.Leases {
	lease.skipUntil = 0
	granted := t.lengthsFor(sess)
	lease.sessionUntil = max(lease.sessionUntil, now.Add(time.Duration(granted.Session)))
	lease.cacheUntil = max(lease.cacheUntil, now.Add(time.Duration(granted.Cache)))
	lease.streak = via
	via.noteLease(lease.sessionUntil)
	return granted
}
