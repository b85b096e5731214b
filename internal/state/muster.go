package state

import (
	"iter"
	"math/bits"

	"github.com/tallowmere/bastion/internal/pb"
)

// A slotSet has a bit for each session's slot.
type slotSet []uint64

func newSlotSet(slots []int32, limit int) slotSet {
	set := make(slotSet, limit/64+1)
	for _, slot := range slots {
		set[slot/64] |= 1 << (slot % 64)
	}
	return set
}

func fullSlotSet(limit int) slotSet {
	set := make(slotSet, limit/64+1)
	for i := range set {
		set[i] = 1<<min(limit-i*64, 64) - 1
	}
	return set
}

// A Muster is Cachers for those who are too many to visit in one step. It notes
// their slots, which takes no visit, and may be kept while entries are applied.
// Whether a session counts is judged when it is taken.
type Muster struct {
	state  *State
	left   slotSet
	word   int // those of left before it are empty
	counts func(*Session) bool
}

// MostCachers returns a bound on how many Cachers would yield, in constant time.
func (s *State) MostCachers(of string) int {
	if principal, ok := loser(of); ok {
		return len(s.sessionsOf(principal))
	}
	if t := s.topics.find(of); t != noTopic {
		return len(s.topics.bySlot[t].sessions)
	}
	return 0
}

// Muster starts one for a name of which MostCachers is not zero.
func (s *State) Muster(of string) *Muster {
	limit := len(s.sessions.bySlot)
	if principal, ok := loser(of); ok {
		return &Muster{state: s, left: fullSlotSet(limit), counts: func(sess *Session) bool {
			return sess.cachesByList() && (principal == pb.Everyone || sess.Principal() == principal)
		}}
	}
	slots, readers := s.topics.bySlot[s.topics.find(of)].sessions, s.readers(of)
	return &Muster{state: s, left: newSlotSet(slots, limit), counts: func(sess *Session) bool { return s.allows(sess, readers) }}
}

// Take takes a session out of turn, and reports whether it is a cacher that had yet to be taken.
func (m *Muster) Take(sess *Session) bool {
	word, bit := sess.Slot/64, uint64(1)<<(sess.Slot%64)
	if word >= len(m.left) || m.left[word]&bit == 0 {
		return false
	}
	m.left[word] &^= bit
	return m.counts(sess)
}

// Next takes slots in order, yields the cachers in them, and counts each slot off the allowance.
func (m *Muster) Next(allowance *int) iter.Seq[*Session] {
	return func(yield func(*Session) bool) {
		for *allowance > 0 && !m.Done() {
			*allowance--
			bit := bits.TrailingZeros64(m.left[m.word])
			m.left[m.word] &^= 1 << bit
			if sess := m.state.sessions.bySlot[m.word*64+bit]; sess != nil && m.counts(sess) && !yield(sess) {
				return
			}
		}
	}
}

// Done reports whether all have been taken.
func (m *Muster) Done() bool {
	for m.word < len(m.left) && m.left[m.word] == 0 {
		m.word++
	}
	return m.word == len(m.left)
}
