// Package state is what the replicas agree on: the tree, the locks, the
// sessions and their interest.
//
// It is a deterministic function of the log. It reads no clock: whatever must
// happen after a while, the master decides and writes in the log.
//
// One counter, the revision, numbers all that must rise: instances,
// generations, listings, grants and sessions. So no number repeats across a
// deletion or a failover, and a version never means two things.
package state

import (
	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
)

// State is the replicated state. Only Apply, Restore and Reincarnate change what it says,
// so the exported methods of its parts are queries, or concern only this replica's memory.
//
// Each part owns its data, and may use only parts that are listed before it.
// State itself has what involves many parts: applying a command (apply.go, draft.go, end.go),
// saving and loading (records.go), and audits. It must not be copied.
type State struct {
	corruption corruption
	changes    changeSet
	meta       cellMeta
	tree       tree
	recent     recentChanges
	feed       feedRecord
	zkEvents   feedRecord
	zkRights   zkRightsHistory
	reapable   reapIndex
	ageReading ageReading

	Contents  ContentStore
	Access    AccessControl
	Accounts  AccountTable
	Sessions  SessionTable
	Interests InterestTable
	Locks     LockTable

	limits          capLimits // those of the entry being applied; they are not saved
	time            stamp     // likewise
	savePrefetcher  Prefetcher
	writePrefetcher WritePrefetcher
	lastDraft       draft  // its memory is used again
	spareNodes      []node // see draft.copyOf
	draftEvents     zkEventDraft
	zkResults       []byte    // its memory is used again
	loading         *LoadPart // from the first Restore until Restored
}

// New returns the state before the first entry: an empty root directory, which
// only administrators may use.
func New() *State { return NewWith(DefaultContentsLimits) }

// NewWith is New with other limits on the contents that are kept in memory.
func NewWith(limits ContentsLimits) *State {
	s := &State{changes: newChangeSet()}
	s.meta = newCellMeta(&s.corruption, &s.changes)
	s.Contents = ContentStore{changes: &s.changes, tree: &s.tree, limits: limits}
	s.feed.limit = max(limits.Changes, minFeedBytes)
	s.zkEvents.limit = max(limits.Changes/zkEventsDivisor, minFeedBytes)
	s.Access = newAccessControl(&s.meta, &s.tree)
	s.Accounts = newAccountTable(&s.corruption, &s.changes)
	s.resetSessions()

	root := newNode(rootRevision, s.Accounts.account(legacyPrincipal.Name))
	root.dir = true
	s.tree = newTree(&s.corruption, &s.Accounts.bySlot, root)
	s.Accounts.chargeNode(name.Root, nil, root)
	return s
}

// resetSessions empties the tables of sessions, interests and locks.
func (s *State) resetSessions() {
	s.Sessions = newSessionTable(&s.changes, &s.meta, &s.Accounts)
	s.Interests = newInterestTable(&s.changes, &s.meta, &s.tree, &s.Access, &s.Accounts, &s.Sessions)
	s.Locks = newLockTable(&s.changes, &s.meta, &s.tree, &s.Access, &s.Accounts, &s.Sessions)
}

// Session returns the open session that has the token, or nil.
func (s *State) Session(token uint64) *Session { return s.Sessions.get(token) }

// Leases returns the longest leases that may be running (L1).
func (s *State) Leases() *pb.Leases { return s.meta.leases }

// Revision returns the highest number drawn so far.
func (s *State) Revision() uint64 { return s.meta.revision }
