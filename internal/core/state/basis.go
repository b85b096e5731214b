package state

// A master decides what to propose from its own state: whose caches to invalidate, and which sessions have expired.
// It does not wait for a majority to confirm that state. Instead each entry carries the state's sum, its
// basis, and has an effect only on a state that has itself had that sum (V4). So a wrong master's entries
// do nothing on the replicas that are right, and clients send their changes to its successor.

import "slices"

// MaxEntriesInFlight is the most entries that a master may have proposed and not yet applied. It is fixed for each cell version.
const MaxEntriesInFlight = 16

// recentSums holds the state's sum before each of the last entries, newest first. It is in the
// cell's record, so each sum covers all earlier ones. Places that no entry has filled are zero.
type recentSums [MaxEntriesInFlight]uint64

// Follows reports whether the state has a sum, or had it within the last MaxEntriesInFlight entries. Zero stands for any.
func (s *View) Follows(basis uint64) bool {
	return basis == 0 || basis == s.Sum() || slices.Contains(s.meta.recentSums[:], basis)
}

// noteEntry extends the chain by an entry: the sum before it, and its outcomes.
func (m *cellMeta) noteEntry(sumBefore uint64, outcomes []Outcome) {
	if m.version < SumVersion {
		return
	}
	copy(m.recentSums[1:], m.recentSums[:])
	m.recentSums[0] = sumBefore
	for i := range outcomes {
		m.outcomes = m.outcomes.outcome(&outcomes[i]) // mutant:V4-noteEntry
	}
	m.changes.mark(cellKey)
}
