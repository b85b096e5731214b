package state

import (
	"fmt"
	"maps"
	"slices"
)

// A cell's incarnation is 0 when it is founded, and rises when it is restored
// from a backup. It is the top of every revision and epoch, so all that a
// restored cell issues is above all that its past could have.
const (
	incarnationShift = 48
	maxIncarnation   = 1<<(63-incarnationShift) - 1
)

// Incarnation returns that of a revision or an epoch.
func Incarnation(number uint64) uint64 { return number >> incarnationShift }

// Epoch returns the epoch of the master of a term.
func (s *State) Epoch(term uint64) uint64 { return Incarnation(s.revision)<<incarnationShift | term }

// Reincarnate turns the state that a backup held into the first state of a new
// cell, all of which the next TakeChanges returns, but for the records that
// NeedsContents: the caller copies those. No session, lock or
// ephemeral file survives. The old cell's clients may not know that yet, so the new
// cell is barred from writing and from granting locks until its master lifts each bar (R1).
func (s *State) Reincarnate(incarnation uint64) error {
	if old := Incarnation(s.revision); incarnation <= old || incarnation > maxIncarnation {
		return fmt.Errorf("the incarnation must be between %d and %d, and above any that this data has been restored as before", old+1, maxIncarnation)
	}
	s.revision, s.barred = incarnation<<incarnationShift, true
	s.raiseVersion(firstVersion) // every founder keeps the backup's version, whatever it runs
	s.writesBarred = true
	for _, token := range s.tokens() {
		s.commit(s.draftEnd(s.Session(token)))
		s.Session(token).account.interests = 0
		s.disenrol(s.Session(token))
	}
	for _, a := range s.accounts {
		a.memory, a.unreadable = 0, 0
	}
	fresh := New()
	s.sessions, s.topics, s.locks, s.claims, s.dirty = fresh.sessions, fresh.topics, fresh.locks, fresh.claims, fresh.dirty
	s.dirty[cellKey], s.register = struct{}{}, fresh.register
	for principal := range s.quotas {
		s.dirty[quotaKey(principal)] = struct{}{}
	}
	for path := range s.tree.nodes {
		s.dirty[nodeKey(path)] = struct{}{}
	}
	return nil
}

// IsLockKey reports whether a key is that of a lock's record, or a claim's. No other
// record refers to one and Reincarnate drops them all, so a backup can do without them.
func IsLockKey(key []byte) bool { return len(key) > 0 && key[0] == kindLock }

// Barred reports whether a restored cell has yet to start granting locks.
func (s *State) Barred() bool { return s.barred }

// WritesBarred reports whether a restored cell has yet to start making writes.
func (s *State) WritesBarred() bool { return s.writesBarred }

func (s *State) unbarWrites() { s.writesBarred, s.dirty[cellKey] = false, struct{}{} }

// unbar lets locks be granted. From cell version 2 it leaves the waiters to Promote commands, since they may be many.
func (s *State) unbar(out *Outcome) {
	s.barred, s.dirty[cellKey] = false, struct{}{}
	if !s.bounded() {
		for _, path := range slices.Sorted(maps.Keys(s.locks)) {
			s.promote(path, out)
		}
	}
}
