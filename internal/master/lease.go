package master

import (
	"cmp"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/state"
)

// LeaseBounds are the shortest and the longest session lease that a session may choose.
type LeaseBounds struct{ Min, Max time.Duration }

// grant returns the lease of a session that asks for one, or zero for the cell's own.
func (b LeaseBounds) grant(asked time.Duration) time.Duration {
	if asked == 0 {
		return 0
	}
	return min(max(asked, b.Min), b.Max)
}

// leases is what the master has promised, and assumes that others have.
type leases struct {
	want    *pb.Leases // as configured
	granted *pb.Leases // no longer than those committed (L1); they never shrink
	bounds  LeaseBounds

	inheritedCache clock.Instant // the cache leases of earlier masters may run until then (F1)
	shortened      bool
	expiry         expiry

	bySlot   paged[standing]
	sweep    int // the next slot to look at
	expiring int // expiries on their way that are not paced as steps

	lastTick clock.Instant
}

// A standing is what this master knows of one session. The zero value is
// right for a session that it has not heard from.
type standing struct {
	sessionUntil clock.Instant
	cacheUntil   clock.Instant // zero until this master renews it
	expiring     bool          // it will be renewed no more (L4)
	listed       bool          // a handover's note gave the end of its lease, so sessionUntil covers earlier masters' too
	contact      *contact      // through which it was last renewed; nil if that is not known

	route *link  // where it was last heard
	stamp int64  // of its newest KeepAlive
	debts []debt // in order of round; some may no longer be due
}

// reachable reports whether route is an open link, having first brought it up to date.
func (st *standing) reachable() bool {
	for st.route != nil && st.route.successor != nil {
		st.route = st.route.successor
	}
	return st.route != nil && !st.route.closed
}

func (m *Master) standing(sess *state.Session) *standing { return m.leases.bySlot.at(sess.Slot) }

func (m *Master) inheritLeases(cfg Config, bequest *pb.Bequest) {
	want, old := cfg.Leases, m.state.Leases()
	m.leases = leases{
		want: want, bounds: cfg.LeaseBounds, lastTick: m.now,
		inheritedCache: m.now.Add(time.Duration(old.GetCache())),
		expiry: expiry{
			inheritedID: m.state.Revision(), inheritedLease: time.Duration(old.GetSession()), tookOffice: m.now,
			failoverID: m.state.Revision(), failoverGrace: m.now.Add(clock.PlusDrift(time.Duration(old.GetGrace()))),
			contacts: newContacts(cmp.Or(cfg.LeaseBounds.Min, time.Duration(want.Session))),
		},
	}
	if bequest != nil {
		m.leases.inherit(m.now, bequest, m.state)
	}
	m.leases.expiry.inheritedHeardAt = m.leases.expiry.contacts.inheritedHeardAt()
	m.adoptLeases()
	m.commitLeases(&pb.Leases{
		Session: max(want.Session, old.GetSession()),
		Cache:   max(want.Cache, old.GetCache()),
		Grace:   max(want.Grace, old.GetGrace()),
	})
}

// shortenLeases commits the configured lengths once no longer lease can be running.
func (m *Master) shortenLeases() {
	e := &m.leases.expiry
	if !m.leases.shortened && m.now >= max(e.tookOffice, e.failoverGrace).Add(clock.PlusDrift(e.inheritedLease)) {
		m.leases.shortened = true
		m.commitLeases(m.leases.want)
	}
}

func (m *Master) commitLeases(l *pb.Leases) {
	if old := m.state.Leases(); l.Session != old.GetSession() || l.Cache != old.GetCache() || l.Grace != old.GetGrace() {
		m.accept(&change{command: &pb.Command{Leases: l}})
	}
}

// adoptLeases starts to grant what has been committed.
func (m *Master) adoptLeases() {
	want, committed := m.leases.want, m.state.Leases()
	m.leases.granted = &pb.Leases{
		Session: min(want.Session, committed.GetSession()),
		Cache:   min(want.Cache, committed.GetCache()),
		Grace:   min(want.Grace, committed.GetGrace()),
	}
	m.leases.expiry.grace = time.Duration(committed.GetGrace())
}

// cacheUntil returns when the session will stop trusting its cache, unless renewed.
func (m *Master) cacheUntil(sess *state.Session) clock.Instant {
	ls, st := &m.leases, m.standing(sess)
	until := st.cacheUntil
	if sess.ID <= ls.expiry.inheritedID && until < ls.inheritedCache {
		// No cache lease outlasts its session lease. Without that bound, frequent handovers
		// could keep a dead session's expiry waiting for ever for its own cache.
		until = max(until, min(ls.inheritedCache, ls.expiry.leaseEnd(sess, st))) // F1
	}
	return until
}

// extend renews a session through a proxy, and returns the leases that it has granted.
// It counts them from now, which is after the client asked (L2).
func (ls *leases) extend(now clock.Instant, sess *state.Session, st *standing, via *contact) *pb.Leases {
	granted := ls.granted
	if own := int64(sess.Lease); own != 0 {
		granted = &pb.Leases{Session: own, Cache: min(granted.Cache, own), Grace: granted.Grace}
	}
	st.sessionUntil = max(st.sessionUntil, now.Add(time.Duration(granted.Session)))
	st.cacheUntil = max(st.cacheUntil, now.Add(time.Duration(granted.Cache)))
	st.contact, via.leasesUntil = via, max(via.leasesUntil, st.sessionUntil)
	return granted
}

func (m *Master) keepAlive(from *link, via *contact, token uint64, stamp int64) {
	from.renews = true
	out := from.urgentBatch()
	sess := m.state.Session(token)
	if sess == nil {
		out.Ended = append(out.Ended, token)
		return
	}
	st := m.standing(sess)
	if pb.Supersedes(stamp, st.stamp) {
		st.route, st.stamp = from, stamp
	}
	m.enlistOutOfTurn(sess)
	owed, ok := m.owed(sess, st)
	if st.expiring || sess.Ending() || sess.Evicted || !ok {
		return
	}
	m.logbook.Renewals++
	granted := m.leases.extend(m.now, sess, st, via)
	if len(owed) > 0 || sess.Lease != 0 { // the short form has no room for invalidations (C5), or for a lease of its own
		renewal := &pb.Renewal{KeepAlive: stamp, Leases: granted, Owed: owed}
		out.Renewals = append(out.Renewals, &pb.SessionRenewal{Session: token, Renewal: renewal})
		return
	}
	if out.Leases == nil { // they may grow before the batch is sent, and it must not say more than we counted
		out.Leases = m.leases.granted
	}
	out.Renewed.Sessions = append(out.Renewed.Sessions, token)
	out.Renewed.Stamps = append(out.Renewed.Stamps, stamp)
}
