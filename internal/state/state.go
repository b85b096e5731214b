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
	"slices"

	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
)

// State is the replicated state. Only Apply and Restore change what it says.
type State struct {
	revision uint64
	leases   *pb.Leases // the longest that any master may have granted
	barred   bool       // from granting locks, after a restore
	audited  string     // the path at which the next audit begins

	tree     tree
	contents contents
	locks    map[string]*lock // by path
	delayed  map[*Claim]struct{}
	sessions sessions
	topics   topics

	lists    map[string]*list     // by ACL name
	accounts map[string]*account  // by principal
	quotas   map[string]*pb.Quota // likewise

	dirty    map[string]struct{} // keys of the records changed since TakeChanges
	register register            // interests, as they are saved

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
		leases:   &pb.Leases{},
		lists:    map[string]*list{},
		quotas:   map[string]*pb.Quota{},
		locks:    map[string]*lock{},
		delayed:  map[*Claim]struct{}{},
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

// An Outcome is what came of one command.
type Outcome struct {
	// Redo is set if the command had no effect because it was not prepared for
	// the state that it met (C2). Touches then has the names that it needed.
	Redo    bool
	Touches []string

	Reply  *pb.Reply // for a client's change; not to be modified
	Opened *Session
	Secret uint64 // of that session, for its client; the cell does not keep it
	Ended  *Session
	Notice string   // for the operator's log
	Claims []*Claim // those granted, delayed or withdrawn
}

// Apply applies the entry that was committed in the given term, and returns
// an outcome for each of its commands. The state keeps parts of the batch.
func (s *State) Apply(term uint64, b *pb.Batch) []Outcome {
	s.changeInterests(b.Lost, s.loseInterest)
	s.changeInterests(b.Gained, s.gainInterest)
	outcomes := make([]Outcome, len(b.Commands))
	for i, c := range b.Commands {
		if i%WarmPart == 0 {
			s.warmCommands(b.Commands[i:min(i+WarmPart, len(b.Commands))])
		}
		if b.Epoch != s.Epoch(term) {
			outcomes[i].Redo = true // its invalidations were another master's (C2)
			continue
		}
		s.apply(c, &outcomes[i])
	}
	s.sweep(b)
	return outcomes
}

func (s *State) apply(c *pb.Command, out *Outcome) {
	switch {
	case c.Open != nil:
		s.open(c.Open, out)
	case c.Leases != nil:
		s.leases = c.Leases
		s.dirty[cellKey] = struct{}{}
	case c.Unbar:
		s.unbar(out)
	case c.Evict != 0:
		s.evict(c.Evict)
	case c.EndDelay != nil:
		s.endDelay(c.EndDelay, out)
	default:
		s.applyForSession(c, out)
	}
}

func (s *State) applyForSession(c *pb.Command, out *Outcome) {
	sess := s.Session(c.Session)
	if out.Reply = sess.Recall(c); out.Reply != nil {
		return
	}
	d, err := s.draft(sess, c)
	touches := d.touched()
	for _, name := range touches {
		if _, ok := slices.BinarySearch(c.Invalidated, name); !ok {
			out.Redo, out.Touches = true, touches // somebody may still cache that name (C2)
			return
		}
	}
	s.commit(d)

	out.Reply = &pb.Reply{Id: c.Request, Error: err}
	switch {
	case c.Refusal != nil:
		out.Reply.Error = c.Refusal
	case ends(c):
		s.end(sess, c.Expire, out)
		return
	case c.Change.Acquire != nil:
		out.Reply.Grant, out.Reply.Error = s.acquire(sess, c.Request, c.Change.Acquire)
	case c.Change.Release != 0:
		s.release(sess, c.Change.Release, out)
	case c.Change.Quota != nil:
		out.Reply.Error = s.setQuota(sess, c.Change.Quota, out)
	case err == nil:
		out.Reply.Revision, out.Notice = s.revision, administration(sess, c.Change.Txn)
	}
	s.remember(sess, c.Change.Lane, out.Reply)
}

// Touches returns, in order, the names whose answers the command would change
// if it were applied now, and the losses of a right that it would bring.
func (s *State) Touches(c *pb.Command) []string {
	sess := s.Session(c.Session)
	if sess.Recall(c) != nil {
		return nil
	}
	d, _ := s.draft(sess, c)
	return d.touched()
}

// Removals returns how many things the command would remove without naming them.
func (s *State) Removals(c *pb.Command) int {
	if !ends(c) {
		return 0
	}
	sess := s.Session(c.Session)
	if sess == nil {
		return 0
	}
	return len(sess.interests) + len(sess.ephemerals) + len(sess.claims)
}

// Additions returns at most how many directories the command would make without naming them.
func (s *State) Additions(c *pb.Command) (n int) {
	for _, op := range c.Change.GetTxn().GetOps() {
		for dir, _ := name.Split(op.Path); op.Parents && s.tree.nodes[dir] == nil; dir, _ = name.Split(dir) {
			n++
		}
	}
	return n
}

// ends reports whether the command ends its session.
func ends(c *pb.Command) bool { return c.Expire || c.Change.GetClose() }

// next draws a number above all earlier ones.
func (s *State) next() uint64 {
	s.revision++
	s.dirty[cellKey] = struct{}{}
	return s.revision
}
