// Package state is what the replicas agree on: the tree, the locks, the
// sessions and their interest.
//
// It is a deterministic function of the log. It knows no time: whatever must
// happen after a while, the master decides and writes in the log.
//
// One counter, the revision, numbers all that must rise: instances,
// generations, listings, grants and sessions. So no number repeats across a
// deletion or a failover, and a version never means two things.
package state

import (
	"github.com/tallowmere/bastion/internal/pb"
)

// State is the replicated state. Only Apply and Restore change what it says.
type State struct {
	version  uint32 // the cell version; 0 until the first entry
	revision uint64
	leases   *pb.Leases // the longest that any master may have granted
	barred   bool       // from granting locks, after a restore
	audited  string     // the path at which the next audit begins

	writesBarred bool // the master makes no write yet, after a restore

	applying bool // it has applied an entry, so it is whole: interests are restored before the nodes

	tree     tree
	contents contents
	cap      Footprint        // that of the entry being applied; it is not saved
	locks    map[string]*lock // by path
	claims   claimIndex
	sessions sessions
	topics   topics

	lists    map[string]*list     // by ACL name
	accounts map[string]*account  // by principal
	quotas   map[string]*pb.Quota // likewise

	dirty      map[string]struct{} // keys of the records changed since TakeChanges
	prepared   []changedRecord     // earlier changes since then; see PrepareChanges
	unprepared int                 // how many keys PrepareChanges last left in dirty
	register   register            // interests, as they are saved

	steps          Steps
	promotionsLeft int // of steps.Promotions, in the entry that is being applied

	warmer      Warmer
	writeWarmer WriteWarmer
}

// New returns the state before the first entry: an empty root directory, which
// only administrators may use.
func New() *State { return NewWith(DefaultRoom) }

// NewWith is New with other room for contents.
func NewWith(room Room) *State {
	s := &State{
		revision: rootRevision,
		contents: contents{room: room},
		steps:    defaultSteps,
		leases:   &pb.Leases{},
		lists:    map[string]*list{},
		quotas:   map[string]*pb.Quota{},
		locks:    map[string]*lock{},
		claims:   newClaimIndex(),
		sessions: newSessions(),
		topics:   topics{byName: newIndex()},
		register: newRegister(),
		accounts: map[string]*account{},
		dirty:    map[string]struct{}{},
	}
	root := newNode(rootRevision, s.account(unnamed.Name))
	root.dir = true
	s.tree = newTree(root)
	s.recharge(nil, root)
	return s
}

// Leases returns the longest leases that may be running (L1).
func (s *State) Leases() *pb.Leases { return s.leases }

// Revision returns the highest number drawn so far.
func (s *State) Revision() uint64 { return s.revision }

// next draws a number above all earlier ones.
func (s *State) next() uint64 {
	s.revision++
	s.dirty[cellKey] = struct{}{}
	return s.revision
}
