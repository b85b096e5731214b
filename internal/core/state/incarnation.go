package state

import "strings"

// Incarnation is 0 when a cell is founded, and rises when it is restored from a backup. All
// the revisions and epochs of an incarnation are above all that any lower one could have issued.
func (s *View) Incarnation() uint64 { return s.meta.incarnation.number }

// Epoch returns the epoch of the master of a term.
func (s *View) Epoch(term uint64) uint64 { return s.Incarnation()<<narrowBits | term }

// Reincarnate turns the state that a backup held into the first state of a new
// cell, all of which the next TakeChanges returns, but for the records for which
// Contents.HasRecord is true: the caller copies those. No session, lock or
// ephemeral file survives. The old cell's clients may not know that yet, so the new
// cell is blocked from writing and from granting locks until its master unblocks each (R1).
func (s *State) Reincarnate(incarnation uint64) error {
	s.meta.verify()
	defer s.meta.reseal()
	if err := s.meta.reincarnate(incarnation); err != nil {
		return err
	}
	for _, token := range s.Sessions.tokens() {
		sess := s.Session(token)
		for hasFiles := true; hasFiles; hasFiles = sess.ephemerals.len() > 0 {
			s.commitAlone(func(dr *Drafter) *draft { return dr.draftEnd(sess) })
		}
		s.Accounts.removeSession(sess)
	}
	s.Accounts.clearSessionCharges()
	s.resetSessions()

	clear(s.changes.dirty) // the new cell's store is empty, so it has nothing to delete
	clear(s.changes.lanePages)
	s.changes.sessions = s.changes.sessions[:s.changes.preparedSessions]
	s.changes.mark(cellKey)
	for principal := range s.Accounts.quotas {
		s.changes.mark(quotaKey(principal))
	}
	s.changes.takeNodes()
	for packed := range s.tree.nodes.all() {
		path := strings.Clone(packed.path())
		s.tree.nodes.setIdleLock(path, idleLock{})
		s.changes.markPath(&s.tree, path)
	}
	return nil
}

// IsLockKey reports whether a key is that of a lock's record, or a claim's. No other
// record refers to one and Reincarnate drops them all, so a backup can do without them.
func IsLockKey(key []byte) bool { return len(key) > 0 && key[0] == kindLock }

// LocksBlocked reports whether a restored cell has yet to start granting locks.
func (s *View) LocksBlocked() bool { return s.meta.locksBlocked }

// WritesBlocked reports whether a restored cell has yet to start making writes.
func (s *View) WritesBlocked() bool { return s.meta.writesBlocked }

// UnblockEphemeralsVersion is the cell version from which the end of the wait for ephemeral files is in the log.
const UnblockEphemeralsVersion = 7

// EphemeralsBlocked reports whether a restored cell may have yet to start making ephemeral files.
func (s *View) EphemeralsBlocked() bool { return s.meta.locksBlocked && !s.meta.ephemeralsUnblocked }
