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

// State is the replicated state, with all that changes it: applying an entry (plan.go, apply.go), saving
// and loading (records.go), and audits. One goroutine owns it, and gives others its View. It must not be copied.
type State struct {
	View
	Drafter // the owner's

	reapable   reapIndex
	ageReading ageReading
	events     eventLog

	plan               Plan
	planner            planner
	planned, unplanned uint64 // see Planned
	savePrefetcher     Prefetcher
	writePrefetcher    WritePrefetcher
	spareNames         []string  // see withName
	zkResults          []byte    // its memory is used again
	loading            *LoadPart // from the first Restore until Restored
}

// A View has the state's queries. Any number may run at once, and beside Plan, but none beside Install.
// Nothing that a query returns may be kept across an Install, unless it says so.
//
// Each part owns its data, and may use only parts that are listed before it. Their exported
// methods are queries too, but for ContentStore's that take or give up contents.
type View struct {
	corruption corruption
	changes    changeSet
	meta       cellMeta
	tree       tree
	recent     recentChanges
	feed       feedRecord
	zkEvents   feedRecord
	zkRights   zkRightsHistory
	earlier    earlierWait

	Contents  ContentStore
	Access    AccessControl
	Accounts  AccountTable
	Sessions  SessionTable
	Interests InterestTable
	Locks     LockTable
}

// New returns the state before the first entry: an empty root directory, which
// only administrators may use.
func New() *State { return NewWith(DefaultContentsLimits) }

// NewWith is New with other limits on the contents that are kept in memory.
func NewWith(limits ContentsLimits) *State {
	s := &State{View: View{changes: newChangeSet()}}
	s.Drafter.state = &s.View
	s.planner.state = &s.View
	s.planner.history.state = &s.View
	s.events.state = &s.View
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
	s.Accounts.countNode(root, root.footprints(name.Root), +1)
	return s
}

// resetSessions empties the tables of sessions, interests and locks.
func (s *State) resetSessions() {
	s.Sessions = newSessionTable(&s.changes, &s.meta, &s.Accounts)
	s.Interests = newInterestTable(&s.changes, &s.meta, &s.tree, &s.Access, &s.Accounts, &s.Sessions)
	s.Locks = newLockTable(&s.changes, &s.meta, &s.tree, &s.Access, &s.Accounts, &s.Sessions)
	s.Locks.events = &s.events
}

// Session returns the open session that has the token, or nil.
func (s *View) Session(token uint64) *Session { return s.Sessions.get(token) }

// Leases returns the longest leases that may be running (L1).
func (s *View) Leases() *pb.Leases { return s.meta.leases }

// Revision returns the highest number drawn so far.
func (s *View) Revision() uint64 { return s.meta.revision }
