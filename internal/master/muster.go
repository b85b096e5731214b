package master

// To enlist a million cachers in a round takes about as long as an election. So
// such a round begins with only a set of their slots, and enlists a part of them
// at each Tick. It comes to the same as if all had been enlisted at the start:
//
//   - No session joins the cachers meanwhile, for the name is contested (C3).
//   - Only a renewal moves a cache lease, and a session is enlisted out of turn
//     before it is renewed. So the round waits for the lease that was held at
//     its start (C2, F5), and that renewal carries it (C5).
//   - The round cannot end until all are enlisted (C2).

import (
	"slices"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/state"
)

// defaultMusterPart takes some milliseconds.
const defaultMusterPart = 1 << 15

type musters struct {
	part   int
	rounds []*round // that have one, oldest first

	enlisted int // since the last Flush, by rounds as they began
}

// takeAtOnce reports whether a round may enlist so many cachers as it begins, and if so counts them.
// Many names can change together, so the part is for all the rounds between two Flushes.
// Rounds that are not crowds have some room beyond it, so that they seldom wait for those that are.
func (ms *musters) takeAtOnce(cachers int) bool {
	room := ms.part
	if cachers <= min(crowd, ms.part) {
		room += defaultMusterPart
	}
	if ms.enlisted+cachers > room {
		return false
	}
	ms.enlisted += cachers
	return true
}

// A muster is the cachers that a round has yet to enlist.
type muster struct {
	*state.Muster
	goneBy clock.Instant
	most   int // a bound on the round's cachers
}

// startMuster is invalidate for up to so many cachers, who are too many to take at once.
func (m *Master) startMuster(name string, goneBy clock.Instant, most int) *round {
	r := m.newRound(name, nil)
	r.muster = &muster{m.state.Muster(name), goneBy, most}
	m.musters.rounds = append(m.musters.rounds, r)
	allowance := max(m.musters.part-m.musters.enlisted, 0)
	m.musters.enlisted += allowance
	m.enlistSome(r, &allowance)
	return r
}

func (m *Master) enlistSome(r *round, allowance *int) {
	if *allowance > 0 { // not before, or many rounds that began together would all allocate at once
		r.cachers = slices.Grow(r.cachers, max(r.muster.most-len(r.cachers), 0))
	}
	for sess := range r.muster.Next(allowance) {
		m.enlist(r, sess)
	}
}

func (m *Master) enlist(r *round, sess *state.Session) {
	c, ok := m.cacher(sess, r.muster.goneBy)
	if !ok {
		return
	}
	st := m.standing(sess)
	i := len(st.debts)
	if i > 0 && st.debts[i-1].compare(r.invalidation.Round) > 0 { // later rounds have got there first
		i, _ = slices.BinarySearchFunc(st.debts, r.invalidation.Round, debt.compare)
	}
	st.debts = slices.Insert(st.debts, i, debt{r, len(r.cachers)})
	r.cachers = append(r.cachers, c)
	m.logbook.Invalidations++
}

// enlistOutOfTurn gives a session all its debts. It must come before a renewal (C5).
func (m *Master) enlistOutOfTurn(sess *state.Session) {
	for _, r := range m.musters.rounds {
		if r.muster.Take(sess) {
			m.enlist(r, sess)
		}
	}
}

// strikeOff keeps the next session in this one's slot from being taken for it.
func (m *Master) strikeOff(ended *state.Session) {
	for _, r := range m.musters.rounds {
		r.muster.Take(ended)
	}
}

// tickMusters enlists one part, among all rounds.
func (m *Master) tickMusters() {
	allowance := m.musters.part
	for _, r := range m.musters.rounds {
		if m.enlistSome(r, &allowance); !r.muster.Done() {
			continue
		}
		if r.muster = nil; r.open() {
			m.announce(r)
		} else {
			m.release(r)
		}
	}
	m.musters.rounds = slices.DeleteFunc(m.musters.rounds, func(r *round) bool { return r.muster == nil })
}
