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

// A CacherScan is Cachers for those who are too many to visit in one step. It notes
// their slots, which takes no visit, and may be kept while entries are applied.
// Whether a session counts is judged when it is taken.
type CacherScan struct {
	sessions *SessionTable
	left     slotSet
	word     int // those of left before it are empty
	isCacher func(*Session) bool
}

// MaxCachers returns a bound on how many Cachers would yield, in constant time.
func (it *InterestTable) MaxCachers(of string) int {
	if principal, ok := revokedPrincipal(of); ok {
		return len(it.sessionsOf(principal))
	}
	if t := it.topics.find(of); t != noTopic {
		return len(it.topics.bySlot.at(t).sessions)
	}
	return 0
}

// ScanCachers starts a scan for a name of which MaxCachers is not zero.
func (it *InterestTable) ScanCachers(of string) *CacherScan {
	limit := len(it.sessions.bySlot)
	if principal, ok := revokedPrincipal(of); ok {
		return &CacherScan{sessions: it.sessions, left: fullSlotSet(limit), isCacher: func(sess *Session) bool {
			return sess.cachesByList() && (principal == pb.Everyone || sess.Principal() == principal) // mutant:A2-ScanCachers
		}}
	}
	slots, readers := it.verifiedSlots(it.topics.find(of)), it.access.readers(of)
	return &CacherScan{sessions: it.sessions, left: newSlotSet(slots, limit), isCacher: func(sess *Session) bool { return it.access.allows(sess, readers) }}
}

// Take takes a session out of turn, and reports whether it is a cacher that had yet to be taken.
func (scan *CacherScan) Take(sess *Session) bool {
	word, bit := sess.Slot/64, uint64(1)<<(sess.Slot%64)
	if word >= len(scan.left) || scan.left[word]&bit == 0 {
		return false
	}
	scan.left[word] &^= bit
	return scan.isCacher(sess)
}

// Next takes slots in order, yields the cachers in them, and counts each slot off the budget.
func (scan *CacherScan) Next(budget *int) iter.Seq[*Session] {
	return func(yield func(*Session) bool) {
		for *budget > 0 && !scan.Done() {
			*budget--
			bit := bits.TrailingZeros64(scan.left[scan.word])
			scan.left[scan.word] &^= 1 << bit
			if sess := scan.sessions.bySlot[scan.word*64+bit]; sess != nil && scan.isCacher(sess) && !yield(sess) {
				return
			}
		}
	}
}

// Done reports whether all have been taken.
func (scan *CacherScan) Done() bool {
	for scan.word < len(scan.left) && scan.left[scan.word] == 0 {
		scan.word++
	}
	return scan.word == len(scan.left)
}

// Cachers yields the sessions that must be told before a name that Touches
// returned may change. A session that has lost the right to read it was told
// then (A2): it learns nothing more, and holds nobody up.
func (it *InterestTable) Cachers(of string) iter.Seq[*Session] {
	if principal, ok := revokedPrincipal(of); ok {
		return it.cachersAmong(principal)
	}
	readers := it.access.readers(of)
	return func(yield func(*Session) bool) {
		for sess := range it.Sessions(of) {
			if it.access.allows(sess, readers) && !yield(sess) { // mutant:A2-Cachers
				return
			}
		}
	}
}

// cachersAmong yields a principal's sessions, or everyone's, that may cache something thanks to a list.
func (it *InterestTable) cachersAmong(principal string) iter.Seq[*Session] {
	return func(yield func(*Session) bool) {
		for _, sess := range it.sessionsOf(principal) {
			if sess != nil && sess.cachesByList() && !yield(sess) {
				return
			}
		}
	}
}

func (sess *Session) cachesByList() bool { return !sess.Admin() && len(sess.interests) > 0 }

// sessionsOf returns a principal's sessions, or everyone's, among which may be nils.
func (it *InterestTable) sessionsOf(principal string) []*Session {
	if principal == pb.Everyone {
		return it.sessions.Slots()
	}
	if a := it.accounts.byName[principal]; a != nil {
		return a.sessions
	}
	return nil
}
