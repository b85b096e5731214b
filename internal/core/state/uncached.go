package state

// Only a name in which the state has an interest can be in a cache (C1), and every replica knows the interests.
// So a command need not have invalidated a name in which nobody has one at the command's place in the log (C2).
// The master guesses which those will be. If it is wrong the command has no effect, and comes again.
// model/stages.pml checks the rule, and journal/uncached-names.md says what it gains.

import (
	"slices"

	"github.com/tallowmere/bastion/internal/pb"
)

// UncachedVersion is the cell version from which that holds of transactions. It always has of ZooKeeper's writes.
const UncachedVersion = 8

// gainsComeLast reports whether an entry's new interests follow its commands. No cache can yet be behind them, so they need put none off.
func (s *View) gainsComeLast() bool { return s.meta.version >= UncachedVersion }

// ToInvalidate cuts the names that a command Touches down to those that are likely to need an invalidation.
func (s *View) ToInvalidate(c *pb.Command, touches []string) []string {
	if !s.maySkipUncached(c) || slices.ContainsFunc(touches, IsRevocation) {
		return touches
	}
	return slices.DeleteFunc(touches, s.Interests.hasNone)
}

// maySkipUncached is false of the commands whose names the master needs for more than caches: a restored cell holds
// back those that have any (R1), and the names of deletions and of claims decide whether a claim may be logged (Q2).
func (s *View) maySkipUncached(c *pb.Command) bool {
	txn := c.Change.GetTxn()
	if txn == nil || s.meta.version < UncachedVersion { // mutant:V1-uncached
		return false
	}
	if s.meta.writesBlocked || s.meta.locksBlocked { // mutant:R1-uncached
		return false
	}
	deletes := func(op *pb.Op) bool { return op.Kind == pb.Op_DELETE }
	return !slices.ContainsFunc(txn.Ops, deletes) // mutant:Q2-uncached
}

func (it *InterestTable) hasNone(of string) bool { return it.topics.find(of) == noTopic }

// mayCommit reports whether no cache can hold a name that a draft, which may be nil, changes (C2). If so the
// outcome gains the names that were not invalidated. If not it has the names that must be.
func (s *State) mayCommit(d *draft, c *pb.Command, skipsUncached bool, out *Outcome) bool {
	touches := d.touchedIn(make([]string, 0, 4)) // mutant:C2-applyForSession-2
	// A revocation has cachers but no interests, and keeps names out of caches only while its list is pending too (A2).
	if s.meta.version >= UncachedVersion && d != nil && d.revokes { // mutant:A2-uncached
		skipsUncached = false
	}
	unannounced := out.Unannounced
	for _, of := range touches {
		if _, ok := slices.BinarySearch(c.Invalidated, of); ok { // mutant:C2-applyForSession
			continue
		}
		if skipsUncached && s.planner.isUncached(of) { // mutant:C2-uncached
			unannounced = s.withName(unannounced, of) // mutant:P9-uncached
			continue
		}
		out.Touches = slices.Clone(touches) // all of them, so that new cachers cannot put it off again and again
		if skipsUncached && d.changesZK {   // but a multi can have thousands
			out.Touches = slices.DeleteFunc(out.Touches, s.planner.isUncached)
		}
		return false
	}
	out.Unannounced = unannounced
	return true
}

// withName is append, but a list's first name shares an allocation with those of other lists. Most have no other.
func (s *State) withName(names []string, of string) []string {
	if names == nil {
		if len(s.spareNames) == 0 {
			s.spareNames = make([]string, 32)
		}
		names = s.spareNames[:0:1]
		s.spareNames = s.spareNames[1:]
	}
	return append(names, of)
}
