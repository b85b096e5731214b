package state

import (
	"cmp"
	"iter"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
)

// MaxClaims is how many locks one session may hold or wait for.
const MaxClaims = 1 << 14

const maxInspected = 10_000 // holders, and waiters, that Inspect lists

// A lock belongs to a path, not to the node there: deleting the node takes
// the lock from nobody (P6), and so cannot let a second holder in (P2).
type lock struct {
	path       string
	generation uint64     // the grant that last took it from free to held
	holders    claimQueue // one exclusive, or any number shared; in order of grant
	waiters    claimQueue // all arrived after the holders; the first conflicts with them, unless the lock is grantable
	split      bool       // each claim has a record of its own: see lockrecords.go
}

// compatible reports whether a claim could hold the lock beside its present holders (P2).
func (l *lock) compatible(c *Claim) bool {
	return l.holders.len == 0 || c.shared && l.holders.first.shared
}

// nextPlace returns a place after those of all its claims.
func (l *lock) nextPlace() uint64 {
	if last := cmp.Or(l.waiters.last, l.holders.last); last != nil {
		return last.place + 1
	}
	return 1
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

	place      uint64 // in a split lock, it rises in order of arrival
	prev, next *Claim // in the lock's holders or waiters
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
func (sess *Session) Claim(id uint64) *Claim { return sess.claims.get(id) }

func (sess *Session) addClaim(c *Claim) {
	sess.claims.add(c)
}

func (sess *Session) removeClaim(c *Claim) {
	sess.claims.remove(c)
}

// admits reports whether a claim that is first in line may be granted now.
func (s *State) admits(l *lock, c *Claim) bool { return !s.barred && l.compatible(c) }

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
	case sess.Claim(id) != nil:
		return nil, pb.Errorf(pb.Code_INVALID, "request %d has already made a claim in another lane", id)
	case sess.claims.len() >= MaxClaims:
		return nil, pb.Errorf(pb.Code_LIMIT, "%s: a session may hold or wait for %d locks at most", a.Path, MaxClaims)
	}
	return s.claim(sess, id, a)
}

// claim grants a lock to a session that may have it, or queues the session for it.
func (s *State) claim(sess *Session, id uint64, a *pb.Acquire) (*pb.Sequencer, *pb.Error) {
	l := s.locks[a.Path]
	if l == nil {
		l = &lock{path: a.Path}
		s.locks[a.Path] = l
	}
	s.markLock(l)
	c := &Claim{Token: sess.Token, ID: id, Delay: time.Duration(a.LockDelay), path: l.path, session: sess.ID, shared: a.Shared, place: l.nextPlace()}
	switch {
	case l.waiters.len == 0 && s.admits(l, c):
		s.grant(l, c)
	case a.Wait:
		l.waiters.push(c)
		s.markClaim(l, c)
		s.claims.reviewQueue(l)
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
	if l.holders.len == 0 {
		l.generation = c.number
	}
	l.holders.push(c)
	s.claims.granted[c.number] = c
	s.markClaim(l, c)
}

func (s *State) release(sess *Session, change *pb.Change, out *Outcome) {
	switch c := sess.Claim(change.Release); {
	case c != nil:
		sess.removeClaim(c)
		s.withdraw(c, out)
	case change.Cancel:
		sess.cancelled.add(change.Release)
	}
}

// withdraw takes a claim off its lock, and grants those that were behind it.
func (s *State) withdraw(c *Claim, out *Outcome) {
	l := s.locks[c.path]
	s.markLock(l)
	if c.Granted() {
		l.holders.remove(c)
		delete(s.claims.granted, c.number)
	} else {
		l.waiters.remove(c)
	}
	s.markClaimGone(l, c)
	c.Delayed = false
	out.Claims = append(out.Claims, c)
	s.promote(c.path, out)
}

// promote grants a lock, if there is one, to the waiters at the head of its queue.
//
// It always deals with the first, so that no other lock's crowd can slow an ordinary
// change of holder. The rest count against the entry's limit. If that stops it the
// lock stays grantable, and the master proposes commands that go on.
func (s *State) promote(path string, out *Outcome) {
	l := s.locks[path]
	if l == nil {
		return
	}
	s.markLock(l)
	for first := true; l.waiters.len > 0 && s.admits(l, l.waiters.first) && (first || s.promotionsLeft > 0); first = false {
		if !first {
			s.promotionsLeft--
		}
		c := l.waiters.first
		l.waiters.remove(c)
		if sess := s.Session(c.Token); s.mayBeGranted(sess, path) {
			s.grant(l, c)
		} else {
			sess.removeClaim(c)
			s.markClaimGone(l, c)
		}
		out.Claims = append(out.Claims, c)
	}
	s.claims.reviewQueue(l)
	s.pruneLock(path)
}

// mayBeGranted is false of a waiter that must be turned away when its turn comes:
// its session is on its way out (L4), or has lost the right to write (A3).
func (s *State) mayBeGranted(sess *Session, path string) bool {
	if s.bounded() && (sess.Evicted || sess.Ending()) {
		return false
	}
	return s.permitLock(sess, toWrite, path) == nil
}

// NextGrantable returns the first path after the given one whose lock a Promote command would grant, or "".
func (s *State) NextGrantable(after string) (path string) {
	if s.barred {
		return ""
	}
	s.claims.grantable.AscendGreaterOrEqual(after, func(found string) bool {
		if found != after {
			path = found
		}
		return path == ""
	})
	return path
}

func (s *State) delay(c *Claim, out *Outcome) {
	l := s.locks[c.path]
	s.markLock(l)
	c.Delayed = true
	s.claims.delayed.ReplaceOrInsert(c)
	s.markClaim(l, c)
	out.Claims = append(out.Claims, c)
}

func (s *State) endDelay(seq *pb.Sequencer, out *Outcome) {
	if c := s.holder(seq); c != nil && c.Delayed {
		s.claims.delayed.Delete(c)
		s.withdraw(c, out)
	}
}

// Delayed yields the claims that are in their lock-delay, in order of grant, from that of the given number on.
func (s *State) Delayed(from uint64) iter.Seq[*Claim] {
	return func(yield func(*Claim) bool) { s.claims.delayed.AscendGreaterOrEqual(&Claim{number: from}, yield) }
}

// pruneLock forgets a lock that has neither a node nor a claim.
func (s *State) pruneLock(path string) {
	if l := s.locks[path]; l != nil && l.holders.len+l.waiters.len == 0 && s.tree.nodes[path] == nil {
		delete(s.locks, path)
		s.dirty[lockKey(path)] = struct{}{}
	}
}

// holder returns the granted claim that a sequencer stands for, or nil.
func (s *State) holder(seq *pb.Sequencer) *Claim {
	c := s.claims.granted[seq.Number]
	if c == nil || c.path != seq.Path || c.tag != seq.Tag || c.shared != seq.Shared {
		return nil
	}
	return c
}

// Check rejects a sequencer whose grant no longer stands (P3). None stands once its session has begun to end.
func (s *State) Check(seq *pb.Sequencer) *pb.Error {
	if c := s.holder(seq); c == nil || c.Delayed || s.Session(c.Token).Ending() {
		return pb.Errorf(pb.Code_STALE, "sequencer %d for %s is stale", seq.Number, seq.Path)
	}
	return nil
}

// Inspect says who holds a lock and who waits for it.
func (s *State) Inspect(path string) (*pb.LockInfo, *pb.Error) {
	if l := s.locks[path]; l != nil {
		return &pb.LockInfo{Generation: l.generation, Holders: describe(l.holders.head(maxInspected)), Waiters: describe(l.waiters.head(maxInspected))}, nil
	}
	if s.tree.nodes[path] == nil {
		return nil, notFound(path)
	}
	return &pb.LockInfo{}, nil
}

func describe(claims []*Claim) []*pb.LockInfo_Claim {
	out := make([]*pb.LockInfo_Claim, len(claims))
	for i, c := range claims {
		out[i] = &pb.LockInfo_Claim{Session: c.session, Shared: c.shared, Number: c.number, Delayed: c.Delayed}
	}
	return out
}
