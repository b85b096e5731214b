package node

// Nothing leaves a replica that rests on a state which a majority has not confirmed (V4).
//
// A state's sum covers all its records, all outcomes so far and all its earlier sums. So two replicas
// that have one sum at an index have agreed at every index up to it. A sum is confirmed once a majority
// of the voters have given it to a master, in answer to its polls (polls.go). Until then:
//
//	an answer   waits in the outbox
//	a Save      waits in the saver. So a store holds only confirmed states, and so do the snapshots
//	            and backups that are read from it. A copy is then as good as its source.
//	an entry    does not wait, but has no effect on a state that its proposer's is not (state/basis.go)
//
// The master tells the others what is confirmed, in its heartbeats and in later entries. A replica whose own
// sum contradicts that gives no sums, and does not serve. So a release that applies old entries differently cannot
// undo their results, even if every replica runs it. For a result whose confirmation is not yet in the
// log, each replica is also held to the last sum that it gave before it restarted, which its witness keeps.
//
// None of this discards anything on one replica's word. Audits decide who is wrong: see audit.go.
// model/effects checks these rules.

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tallowmere/bastion/internal/core/consensus"
	"github.com/tallowmere/bastion/internal/pb"
)

// maxSums is how many sums a replica remembers. A master goes by its followers' latest,
// so this need only exceed the entries that are applied while one message is on its way.
const maxSums = 4096

// A stateSum is the sum of a state that has applied the log up to an index.
type stateSum struct{ index, sum uint64 }

func stateSumFrom(s *pb.StateSum) stateSum { return stateSum{s.GetIndex(), s.GetSum()} }

func (s stateSum) proto() *pb.StateSum { return &pb.StateSum{Index: s.index, Sum: s.sum} }

// maxEarlySums allows for a few followers that are each ahead by all the entries in flight.
const maxEarlySums = 64

type voterSum struct {
	voter memberKey
	stateSum
}

// A sumHistory holds this replica's recent sums, and knows how far they are confirmed.
type sumHistory struct {
	// changes has the sum at each entry that changed it, oldest first. It is empty
	// below cell version 4, where every index counts as confirmed.
	changes   []stateSum
	applied   uint64
	confirmed stateSum             // ours, and a majority's
	agreed    map[memberKey]uint64 // the last index at which each other voter has given our sum
	early     []voterSum           // that were given for entries which we had yet to apply
	isCounted bool                 // nothing has come since the last count

	// expected is a sum that ours must match, or else a later one that is confirmed, before this
	// replica gives or serves anything. Its index is zero if there is none.
	expected stateSum
	record   func(index, sum uint64) // see Effects.RecordSum
}

// reset begins again with the state that a store holds, which is confirmed. Its sum is zero below cell version 4.
func (h *sumHistory) reset(stored stateSum) {
	h.changes, h.early = nil, nil
	h.agreed = map[memberKey]uint64{}
	h.confirmed = stateSum{}
	if stored.index >= h.expected.index { // mutant:V4-reset
		h.expected = stateSum{}
	}
	h.add(stored)
	h.hearConfirmed(stored)
}

// add takes the sum after the next entry, which is zero below cell version 4.
func (h *sumHistory) add(own stateSum) {
	h.applied = own.index
	h.isCounted = false
	if own == h.expected {
		h.expected = stateSum{}
	}
	if own.sum != h.latest().sum {
		h.changes = append(h.changes[max(len(h.changes)-maxSums, 0):], own)
	}
	early := h.early
	h.early = h.early[:0]
	for _, e := range early {
		h.hearVoter(e.voter, e.stateSum)
	}
}

// give returns the present sum, for a master to count. The next run will be held to it.
func (h *sumHistory) give() stateSum {
	latest := h.latest()
	h.record(latest.index, latest.sum) // mutant:V4-give
	return stateSum{h.applied, latest.sum}
}

// latest returns the present sum, at the entry that last changed it.
func (h *sumHistory) latest() stateSum {
	if len(h.changes) == 0 {
		return stateSum{}
	}
	return h.changes[len(h.changes)-1]
}

// indexOf returns the index that must be confirmed before anything may rest on the present state, whose sum is given.
func (h *sumHistory) indexOf(sum uint64) uint64 {
	if sum != h.latest().sum { // mutant:V4-indexOf
		return h.applied + 1 // a bug has changed it outside the log, as the next entry's sum will show
	}
	return h.latest().index
}

// indexOfRecent is indexOf for a state that may have gone on since, or whose last entry has yet to be added.
func (h *sumHistory) indexOfRecent(sum uint64) uint64 {
	for _, own := range slices.Backward(h.changes) {
		if own.sum == sum {
			return own.index
		}
	}
	return h.applied + 1
}

func (h *sumHistory) isConfirmed(index uint64) bool { return index <= h.confirmed.index }

// isSound reports whether this replica may give its sum.
func (h *sumHistory) isSound() bool { return h.expected.index == 0 }

// isContradicted reports whether this replica has applied an entry, and not arrived at the sum that it had to.
func (h *sumHistory) isContradicted() bool { return !h.isSound() && h.applied >= h.expected.index }

// compare reports whether our sum is known at the index of another, and if so whether it is the same.
func (h *sumHistory) compare(other stateSum) (known, same bool) {
	after, _ := slices.BinarySearchFunc(h.changes, other.index+1, func(s stateSum, index uint64) int { return cmp.Compare(s.index, index) })
	if after == 0 || other.index > h.applied {
		return false, false
	}
	return true, h.changes[after-1].sum == other.sum
}

// hearConfirmed takes a master's word that a majority has confirmed a sum.
func (h *sumHistory) hearConfirmed(confirmed stateSum) {
	known, same := h.compare(confirmed)
	if !known || confirmed.index <= h.confirmed.index {
		return
	}
	if same { // mutant:V4-hearConfirmed
		h.confirmed = confirmed
	}
	switch {
	case confirmed.index < h.expected.index:
	case same:
		h.expected = stateSum{}
	default:
		h.expected = confirmed // mutant:V4-contradicted
	}
}

// hearVoter takes the sum with which another voter has answered a poll, and reports whether it is known to differ from ours.
func (h *sumHistory) hearVoter(voter memberKey, theirs stateSum) (differs bool) {
	if theirs.index > h.applied && len(h.early) < maxEarlySums {
		h.early = append(h.early, voterSum{voter, theirs}) // mutant:P10-earlySum
	}
	known, same := h.compare(theirs)
	if same { // mutant:V4-hearVoter
		h.agreed[voter] = max(h.agreed[voter], theirs.index)
		h.isCounted = false
	}
	return known && !same
}

// count confirms the last sum that a majority of the voters among some members have given. This replica is the master.
func (h *sumHistory) count(self memberKey, members []consensus.Member) {
	voters := slices.DeleteFunc(members, func(m consensus.Member) bool { return m.Learner })
	h.isCounted = true
	h.agreed[self] = h.give().index
	maps.DeleteFunc(h.agreed, func(key memberKey, _ uint64) bool {
		return !slices.ContainsFunc(voters, func(m consensus.Member) bool { return keyOf(m) == key })
	})
	indexes := make([]uint64, 0, 8) // on the stack
	for _, index := range h.agreed {
		indexes = append(indexes, index)
	}
	slices.Sort(indexes)
	majority := len(voters)/2 + 1 // mutant:V4-count
	if len(indexes) < majority {
		return
	}
	reached := indexes[len(indexes)-majority]
	for _, own := range slices.Backward(h.changes) {
		if own.index <= reached {
			h.hearConfirmed(own)
			return
		}
	}
}

// toTell returns the confirmed sum for an entry or a heartbeat, or nil if there is none.
func (h *sumHistory) toTell() *pb.StateSum {
	if h.confirmed.index == 0 {
		return nil
	}
	return h.confirmed.proto()
}
