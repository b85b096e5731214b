package state

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
)

// MaxClaims is how many locks one session may hold or wait for.
const MaxClaims = 1 << 14

const maxInspected = 10_000 // holders, and waiters, that Inspect lists

// A lock belongs to a path, not to the node there: deleting the node takes
// the lock from nobody (P6), and so cannot let a second holder in (P2).
type lock struct {
	generation uint64   // the grant that last took it from free to held
	holders    []*Claim // one exclusive, or any number shared; in order of grant
	waiters    []*Claim // in order of arrival; the first conflicts with the holders
}

// A Claim is one Acquire that is waiting, or has been granted.
type Claim struct {
	Token, ID uint64 // its session, and the request that made it
	Delay     time.Duration
	// Delayed says that the holder has expired. The claim is no longer valid,
	// but keeps others out until the master ends its lock-delay.
	Delayed bool

	path    string
	session uint64 // the public ID, which outlives the session
	shared  bool
	number  uint64 // 0 while it waits
	tag     uint64
}

// Granted reports whether the claim has left the queue.
func (c *Claim) Granted() bool { return c.number != 0 }

// Sequencer returns the proof of the grant, or nil while the claim waits.
func (c *Claim) Sequencer() *pb.Sequencer {
	if !c.Granted() {
		return nil
	}
	return &pb.Sequencer{Path: c.path, Shared: c.shared, Number: c.number, Tag: c.tag}
}

// Claim returns the session's claim of that ID, or nil.
func (sess *Session) Claim(id uint64) *Claim { return sess.claims[id] }

func (sess *Session) addClaim(c *Claim) {
	if sess.claims == nil {
		sess.claims = map[uint64]*Claim{}
	}
	sess.claims[c.ID] = c
}

// admits is P2.
func (s *State) admits(l *lock, c *Claim) bool {
	return !s.barred && (len(l.holders) == 0 || c.shared && l.holders[0].shared)
}

func (s *State) acquire(sess *Session, id uint64, a *pb.Acquire) (*pb.Sequencer, *pb.Error) {
	if sess.Evicted {
		return nil, ErrEvicted
	}
	n := s.tree.nodes[a.Path]
	if n != nil {
		if err := s.permit(sess, toWrite, a.Path, n); err != nil {
			return nil, err
		}
	}
	if err := checkInstance(a.Path, n, a.IfInstance); err != nil {
		return nil, err
	}
	switch {
	case n == nil:
		return nil, notFound(a.Path)
	case sess.claims[id] != nil:
		return nil, pb.Errorf(pb.Code_INVALID, "request %d has already made a claim in another lane", id)
	case len(sess.claims) >= MaxClaims:
		return nil, pb.Errorf(pb.Code_LIMIT, "%s: a session may hold or wait for %d locks at most", a.Path, MaxClaims)
	}
	l := s.locks[a.Path]
	if l == nil {
		l = &lock{}
		s.locks[a.Path] = l
	}
	s.dirty[lockKey(a.Path)] = struct{}{}
	c := &Claim{Token: sess.Token, ID: id, Delay: time.Duration(a.LockDelay), path: a.Path, session: sess.ID, shared: a.Shared}
	switch {
	case len(l.waiters) == 0 && s.admits(l, c):
		s.grant(l, c)
	case a.Wait:
		l.waiters = append(l.waiters, c)
	case s.barred:
		return nil, pb.Errorf(pb.Code_BUSY, "%s may still be held in the cell that this one was restored from; 'bastion status' says how long to wait", a.Path)
	default:
		return nil, pb.Errorf(pb.Code_BUSY, "%s is locked", a.Path)
	}
	sess.addClaim(c)
	return c.Sequencer(), nil
}

func (s *State) grant(l *lock, c *Claim) {
	c.number = s.next() // P3
	c.tag = digest(c.Token, c.number)
	if len(l.holders) == 0 {
		l.generation = c.number
	}
	l.holders = append(l.holders, c)
}

func (s *State) release(sess *Session, change *pb.Change, out *Outcome) {
	switch c := sess.claims[change.Release]; {
	case c != nil:
		delete(sess.claims, c.ID)
		s.withdraw(c, out)
	case change.Cancel:
		sess.cancelled.add(change.Release)
	}
}

// withdraw takes a claim off its lock, and grants those that were behind it.
func (s *State) withdraw(c *Claim, out *Outcome) {
	l := s.locks[c.path]
	is := func(other *Claim) bool { return other == c }
	if c.Granted() {
		l.holders = slices.DeleteFunc(l.holders, is)
	} else {
		l.waiters = slices.DeleteFunc(l.waiters, is)
	}
	c.Delayed = false
	out.Claims = append(out.Claims, c)
	s.promote(c.path, out)
}

// promote grants a lock to the waiters at the head of its queue, if it can.
// One that has lost the right to write is turned away when its turn comes (A3).
func (s *State) promote(path string, out *Outcome) {
	l := s.locks[path]
	for len(l.waiters) > 0 && s.admits(l, l.waiters[0]) {
		c := l.waiters[0]
		if sess := s.Session(c.Token); s.permitLock(sess, toWrite, path) == nil {
			s.grant(l, c)
		} else {
			delete(sess.claims, c.ID)
		}
		out.Claims = append(out.Claims, c)
		l.waiters = l.waiters[1:]
	}
	s.dirty[lockKey(path)] = struct{}{}
	s.pruneLock(path)
}

func (s *State) delay(c *Claim, out *Outcome) {
	c.Delayed = true
	s.delayed[c] = struct{}{}
	out.Claims = append(out.Claims, c)
	s.dirty[lockKey(c.path)] = struct{}{}
}

func (s *State) endDelay(seq *pb.Sequencer, out *Outcome) {
	if c := s.holder(seq); c != nil && c.Delayed {
		delete(s.delayed, c)
		s.withdraw(c, out)
	}
}

// Delayed returns the claims that are in their lock-delay, in order of grant.
func (s *State) Delayed() []*Claim {
	return slices.SortedFunc(maps.Keys(s.delayed), func(a, b *Claim) int { return cmp.Compare(a.number, b.number) })
}

// pruneLock forgets a lock that has neither a node nor a claim.
func (s *State) pruneLock(path string) {
	if l := s.locks[path]; l != nil && len(l.holders)+len(l.waiters) == 0 && s.tree.nodes[path] == nil {
		delete(s.locks, path)
		s.dirty[lockKey(path)] = struct{}{}
	}
}

// holder returns the granted claim that a sequencer stands for, or nil.
func (s *State) holder(seq *pb.Sequencer) *Claim {
	l := s.locks[seq.Path]
	if l == nil {
		return nil
	}
	i, ok := slices.BinarySearchFunc(l.holders, seq.Number, func(c *Claim, n uint64) int { return cmp.Compare(c.number, n) })
	if !ok || l.holders[i].tag != seq.Tag || l.holders[i].shared != seq.Shared {
		return nil
	}
	return l.holders[i]
}

// Check rejects a sequencer whose grant no longer stands (P3).
func (s *State) Check(seq *pb.Sequencer) *pb.Error {
	if c := s.holder(seq); c == nil || c.Delayed {
		return pb.Errorf(pb.Code_STALE, "sequencer %d for %s is stale", seq.Number, seq.Path)
	}
	return nil
}

// Inspect says who holds a lock and who waits for it.
func (s *State) Inspect(path string) (*pb.LockInfo, *pb.Error) {
	if l := s.locks[path]; l != nil {
		return &pb.LockInfo{Generation: l.generation, Holders: describe(l.holders), Waiters: describe(l.waiters)}, nil
	}
	if s.tree.nodes[path] == nil {
		return nil, notFound(path)
	}
	return &pb.LockInfo{}, nil
}

func describe(claims []*Claim) []*pb.LockInfo_Claim {
	out := make([]*pb.LockInfo_Claim, min(len(claims), maxInspected))
	for i := range out {
		c := claims[i]
		out[i] = &pb.LockInfo_Claim{Session: c.session, Shared: c.shared, Number: c.number, Delayed: c.Delayed}
	}
	return out
}
