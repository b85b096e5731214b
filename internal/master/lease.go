package master

import (
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/state"
)

// leases is what the master has promised, and assumes that others have.
type leases struct {
	want    *pb.Leases // as configured
	granted *pb.Leases // no longer than those committed (L1); they never shrink

	// Sessions up to inheritedID were opened under earlier masters.
	inheritedID    uint64
	inheritedCache clock.Instant // their cache leases may run until then (F1)
	inheritedGrace clock.Instant // and none expires before then (F2)
	shortened      bool

	bySlot   paged[standing]
	sweep    int // the next slot to look at
	expiring int // expiries on their way that are not paced as steps

	lastTick clock.Instant
	amnesty  clock.Instant // no session expires before then (L5)
}

// A standing is what this master knows of one session. The zero value is
// right for a session that it has not heard from.
type standing struct {
	sessionUntil, cacheUntil clock.Instant
	expiring                 bool // it will be renewed no more (L4)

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

func (m *Master) inheritLeases(want *pb.Leases, bequest *pb.Bequest) {
	old := m.state.Leases()
	grace := old.GetSession() + old.GetGrace()
	if bequest != nil {
		grace = max(old.GetSession(), bequest.Grace)
	}
	m.leases = leases{
		want: want, lastTick: m.now,
		inheritedID:    m.state.Revision(),
		inheritedCache: m.now.Add(time.Duration(old.GetCache())),
		inheritedGrace: m.now.Add(clock.PlusDrift(time.Duration(grace))),
	}
	m.adoptLeases()
	m.commitLeases(&pb.Leases{
		Session: max(want.Session, old.GetSession()),
		Cache:   max(want.Cache, old.GetCache()),
		Grace:   max(want.Grace, old.GetGrace()),
	})
}

// Bequest returns what a successor needs so as to start no new grace period (F2).
func (m *Master) Bequest(now clock.Instant) *pb.Bequest {
	return &pb.Bequest{Grace: max(int64(m.leases.inheritedGrace.Sub(now)), 1)} // never empty, which is no bequest
}

// shortenLeases commits the configured lengths once no longer lease can be running.
func (m *Master) shortenLeases() {
	if !m.leases.shortened && m.now >= m.leases.inheritedGrace {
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
}

// cacheUntil returns when the session will stop trusting its cache, unless renewed.
func (m *Master) cacheUntil(sess *state.Session) clock.Instant {
	until := m.standing(sess).cacheUntil
	if sess.ID <= m.leases.inheritedID {
		until = max(until, m.leases.inheritedCache) // F1
	}
	return until
}

// sessionUntil returns when the session may be expired, unless renewed.
func (m *Master) sessionUntil(sess *state.Session) clock.Instant {
	if sess.Ending() {
		return 0 // an earlier master may have begun its end
	}
	until := max(m.standing(sess).sessionUntil, m.leases.amnesty)
	if sess.ID <= m.leases.inheritedID {
		until = max(until, m.leases.inheritedGrace) // F2
	}
	return until
}

// extend counts both leases from now, which is after the client asked (L2).
func (m *Master) extend(st *standing) {
	st.sessionUntil = max(st.sessionUntil, m.now.Add(time.Duration(m.leases.granted.Session)))
	st.cacheUntil = max(st.cacheUntil, m.now.Add(time.Duration(m.leases.granted.Cache)))
}

func (m *Master) keepAlive(from *link, token uint64, stamp int64) {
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
	owed, ok := m.owed(st)
	if st.expiring || sess.Ending() || sess.Evicted || !ok {
		return
	}
	m.logbook.Renewals++
	m.extend(st)
	if len(owed) > 0 { // C5
		renewal := &pb.Renewal{KeepAlive: stamp, Leases: m.leases.granted, Owed: owed}
		out.Renewals = append(out.Renewals, &pb.SessionRenewal{Session: token, Renewal: renewal})
		return
	}
	if out.Leases == nil { // they may grow before the batch is sent, and it must not say more than we counted
		out.Leases = m.leases.granted
	}
	out.Renewed.Sessions = append(out.Renewed.Sessions, token)
	out.Renewed.Stamps = append(out.Renewed.Stamps, stamp)
}
