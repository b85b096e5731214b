package state

// Neither this process's memory nor its store is trusted to keep the state right (S5).
//
// Each logical record has a checksum over its key and value: the cell's, and each node, session, lane,
// interest, lock, claim and quota. Each part keeps the sum of its records' checksums as they come and
// go. A sum is the same in any order, so it depends neither on how entries were batched, nor on
// what has been saved or loaded, nor on how the records are divided among parts. It is used in three ways:
//
//   - Replicas compare their sums. That covers all that Apply does, since the cell's record has a chain of all outcomes.
//   - The sum is saved with the records, and whoever loads them works it out again. That finds one that was dropped.
//   - The master answers much without the log, and a save would make damage last. So a record in memory keeps
//     its checksum, or a seal made of that, and is held to it whenever it is so used. Whatever says that
//     a record is absent is held to a second structure.
//
// Figures that are only shown to people have no such check: a principal's usage, the wording of a remembered
// error, and whether a free lock has ever been held. Audits cover the first and the last.
//
// A check that fails does not stop its caller. It sets Damage, and from then on nothing may be served or saved.
//
// Sums are kept at every cell version, so a cell that is raised to SumVersion has no work to do but to save its own.
// They leave out what may rightly differ between replicas: slots, the wording of errors, where
// contents are kept, and how interests, lanes and claims are divided among the store's records.

import (
	"errors"
	"fmt"
)

// SumVersion is the first cell version whose record has the sum, and the chain of outcomes.
const SumVersion = 4

// ErrCorrupt means that a check has shown the state to be wrong, in memory or in the records that were loaded.
var ErrCorrupt = errors.New("the state is corrupt")

// ErrWrongSum is the ErrCorrupt of loaded records that are each sound, but do not add up to the sum that was saved with them.
var ErrWrongSum = errors.New("a record is missing, altered or out of date")

// Sum returns the sum of the checksums of all records, in constant time.
// Replicas have the same once they have applied the same entry, and its audit.
func (s *View) Sum() uint64 {
	return s.meta.sum + s.tree.sum + s.Accounts.sum + s.Sessions.sum + s.Interests.sum + s.Locks.sum
}

// Damage returns an ErrCorrupt once any check has failed. Whatever the state has
// said or handed over since Damage last returned nil must then be dropped.
func (s *View) Damage() error {
	s.meta.verify()
	s.corruption.reporting.Lock()
	defer s.corruption.reporting.Unlock()
	return s.corruption.first
}

// ReportDamage is for a master that finds other memory of its process altered. It sets Damage.
func (s *View) ReportDamage(what string) { s.corruption.report("%s", what) }

// verifyLoaded holds the records that have been restored to the sum that was saved with them.
// It takes the sum that they come to, and whether they have no session, and no node but the root.
func (s *State) verifyLoaded(sum uint64, isEmpty bool) error {
	if s.Contents.hashBalance != 0 {
		return fmt.Errorf("%w, for at least one file", ErrBadContents)
	}
	hasSum := s.meta.version >= SumVersion || s.meta.savedSum != 0
	switch {
	case hasSum && sum != s.meta.savedSum: // mutant:S5-load
		s.corruption.report("%w: their sum is %016x, and was saved as %016x", ErrWrongSum, sum, s.meta.savedSum)
	case !isEmpty && s.meta.revision == rootRevision: // mutant:S5-load-cell
		s.corruption.report("the cell's own record is missing")
	}
	return s.Damage()
}
