package master

import (
	"cmp"
	"slices"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/state"
)

// maxOwedBytes keeps a renewal within a frame.
const maxOwedBytes = pb.MaxClientFrame / 4

// manyOwed is the number of invalidations past which a renewal counts as effort (effort.go).
const manyOwed = 1024

// maxBroadcast bounds the tokens that one round sends on the off chance, to all proxies together.
const maxBroadcast = 1 << 18

// A round is the invalidation of one name in every cache that may hold it.
//
// It ends when each cacher has acknowledged, or the cache lease that it held
// at the start has lapsed (C2). Renewals do not prolong the wait, for each
// carries the invalidation with it (C5). A session whose lease has lapsed need
// not be told at all: its next renewal voids its whole cache (C6).
type round struct {
	invalidation *pb.Invalidation
	// cachers is cut short as those at its end are done with, so the round is
	// open exactly while any are left, or have yet to be enlisted.
	cachers []cacher
	muster  *muster // nil once all are
	blocks  []*change
	told    int  // cachers, from the first
	paced   bool // they are a crowd
	began   clock.Instant

	declared bool // to the log (F5)
}

type cacher struct {
	session *state.Session
	until   clock.Instant // zero once it has acknowledged
}

// A debt is a session's place in a round.
type debt struct {
	round *round
	at    int
}

func (r *round) open() bool { return r != nil && (len(r.cachers) > 0 || r.muster != nil) }

// size returns the memory that a new round, which may be nil, will hold.
func (r *round) size() int {
	if r == nil {
		return 0
	}
	return cap(r.cachers) * cacherOverhead
}

func (d debt) compare(round uint64) int { return cmp.Compare(d.round.invalidation.Round, round) }

func (d debt) due(now clock.Instant) bool {
	return d.at < len(d.round.cachers) && now < d.round.cachers[d.at].until
}

// invalidate starts a round, or returns nil if no cache can hold the name. It
// waits for nobody past goneBy, when all copies are known to have gone.
func (m *Master) invalidate(name string, goneBy clock.Instant) *round {
	switch most := m.state.MostCachers(name); {
	case most == 0:
		return nil
	case !m.musters.takeAtOnce(most):
		return m.startMuster(name, goneBy, most)
	}
	var cachers []cacher
	for sess := range m.state.Cachers(name) {
		if c, ok := m.cacher(sess, goneBy); ok {
			cachers = append(cachers, c)
		}
	}
	if len(cachers) == 0 {
		return nil
	}
	r := m.newRound(name, cachers)
	m.logbook.Invalidations += uint64(len(cachers))
	for i, c := range cachers {
		st := m.standing(c.session)
		st.debts = append(st.debts, debt{r, i})
	}
	m.announce(r)
	return r
}

// cacher returns a session as a round would wait for it, and whether it need.
func (m *Master) cacher(sess *state.Session, goneBy clock.Instant) (cacher, bool) {
	until := min(m.cacheUntil(sess), goneBy)
	return cacher{sess, until}, m.now < until
}

func (m *Master) newRound(name string, cachers []cacher) *round {
	m.lastRound++
	r := &round{invalidation: &pb.Invalidation{Epoch: m.epoch, Round: m.lastRound, Name: name, All: state.IsLoss(name)}, cachers: cachers, began: m.now}
	m.rounds = append(m.rounds, r)
	return r
}

// announce takes a round that has all its cachers.
func (m *Master) announce(r *round) {
	m.tell(r)
	m.broadcast(r, m.links...)
}

// tellSome sends up to so many more of a round's invalidations, and returns how many.
func (m *Master) tellSome(r *round, most int) (sent int) {
	for ; r.told < len(r.cachers) && sent < most; r.told++ {
		c := r.cachers[r.told]
		if st := m.standing(c.session); m.now < c.until && st.reachable() {
			st.route.invalidate(r, c.session)
			sent++
		}
	}
	return sent
}

// invalidate adds a session to the round's one message for this proxy.
func (l *link) invalidate(r *round, sess *state.Session) {
	out := l.urgentBatch()
	if n := len(out.Fanouts); n == 0 || out.Fanouts[n-1].Invalidation != r.invalidation {
		out.Fanouts = append(out.Fanouts, &pb.Fanout{Invalidation: r.invalidation})
	}
	f := out.Fanouts[len(out.Fanouts)-1]
	f.Sessions = append(f.Sessions, sess.Token)
}

// broadcast offers proxies the cachers whose whereabouts we do not know. That
// is all of them just after a failover, and spares us a roll call. If they are
// too many it leaves them to their next renewals, which carry the round (C5):
// this one name then waits, rather than every link.
func (m *Master) broadcast(r *round, to ...*link) {
	if len(r.cachers) > m.crowds.throng {
		return // even to look for them would take too long
	}
	var lost []uint64
	for _, c := range r.cachers {
		if m.now < c.until && !m.standing(c.session).reachable() {
			lost = append(lost, c.session.Token)
		}
		if len(lost)*len(m.links) > maxBroadcast {
			return
		}
	}
	if len(lost) == 0 {
		return
	}
	for _, l := range to {
		out := l.urgentBatch()
		out.Fanouts = append(out.Fanouts, &pb.Fanout{Invalidation: r.invalidation, Sessions: lost})
	}
}

func (m *Master) repeatInvalidations(to *link) {
	for _, r := range m.rounds {
		m.broadcast(r, to)
	}
}

func (m *Master) acknowledge(acks *pb.Acks) {
	if acks.Ack.GetEpoch() != m.epoch {
		return // C7
	}
	for _, token := range acks.Sessions {
		sess := m.state.Session(token)
		if sess == nil {
			continue
		}
		// There may be tens of thousands, so we neither scan nor remove: the next renewal sweeps them.
		debts := m.standing(sess).debts
		if i, ok := slices.BinarySearchFunc(debts, acks.Ack.Round, debt.compare); ok {
			m.settle(debts[i])
		}
	}
}

func (m *Master) settle(d debt) {
	if d.due(m.now) {
		if d.round.paced && d.at < d.round.told {
			m.crowds.unacknowledged = max(m.crowds.unacknowledged-1, 0)
		}
		d.round.cachers[d.at].until = 0
		m.advance(d.round)
	}
}

// advance drops the cachers that are done with, and after the last of them
// lets the round's changes go on.
func (m *Master) advance(r *round) {
	if !r.open() || r.muster != nil {
		return
	}
	last := r.cachers[len(r.cachers)-1]
	for len(r.cachers) > 0 && m.now >= r.cachers[len(r.cachers)-1].until {
		r.cachers = r.cachers[:len(r.cachers)-1]
	}
	if r.open() {
		return
	}
	m.countRound(r, last)
	m.release(r)
}

func (m *Master) release(r *round) {
	for _, ch := range r.blocks {
		if ch.blocked--; ch.blocked == 0 {
			m.enqueue(ch)
		}
	}
	r.cachers, r.blocks = nil, nil
}

func (m *Master) outwaitCachers() {
	for _, r := range m.rounds {
		m.advance(r)
		m.declareWait(r)
	}
	m.rounds = slices.DeleteFunc(m.rounds, func(r *round) bool { return !r.open() })
}

// owed returns the invalidations that a renewal must carry (C5). If they are
// too many, it reports false: the session must let its cache lease lapse.
//
// It also does so if they are many and the principal has used this turn's effort.
// The session is then renewed at a later KeepAlive.
func (m *Master) owed(sess *state.Session, st *standing) (owed []*pb.Invalidation, ok bool) {
	if len(st.debts) == 0 {
		return nil, true
	}
	if len(st.debts) > manyOwed {
		if !m.effort.turn.Fits(sess.Principal(), 1) { // a lease never waits for the pace (L5)
			return nil, false
		}
		m.effort.turn.Force(sess.Principal(), listedEffort*len(st.debts))
	}
	st.debts = slices.DeleteFunc(st.debts, func(d debt) bool { return !d.due(m.now) })
	size := 0
	for _, d := range st.debts {
		owed = append(owed, d.round.invalidation)
		size += d.round.invalidation.SizeVT()
	}
	return owed, size <= maxOwedBytes
}
