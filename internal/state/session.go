package state

import (
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"slices"
	"time"

	"github.com/google/btree"

	"github.com/tallowmere/bastion/internal/pb"
)

// ErrExpired answers whatever is asked in the name of a session that has ended.
var ErrExpired = pb.Errorf(pb.Code_EXPIRED, "the session has ended; open a new one")

var (
	errSuperseded = pb.Errorf(pb.Code_UNKNOWN_OUTCOME, "a later change has taken this one's lane")
	errReused     = pb.Errorf(pb.Code_INVALID, "this number belongs to a different change of the session; give each change a higher one")
)

// ErrEvicted answers an evicted session that asks for a lock. Its code tells the
// client to give the session up, although the cell has yet to end it.
var ErrEvicted = pb.Errorf(pb.Code_EXPIRED, "the session has been evicted, and is granted no more locks; open a new one")

// OwnLeaseVersion is the cell version from which a session can choose its lease.
const OwnLeaseVersion = 2

// A Session is one client's standing with the cell. Its leases are not here:
// they are times, and the master keeps them.
type Session struct {
	Token uint64 // see pb.Token; known only to servers, and never 0
	ID    uint64 // public
	// Slot is a small number that no other open session has, for the master
	// to index by. It differs from replica to replica.
	Slot int
	// Evicted says that an operator wants it gone: no master renews it, and it is
	// granted no more locks.
	Evicted bool
	paged   bool                    // lanes after the first page have records of their own: see lanes.go
	ending  pb.SessionRecord_Ending // see end.go
	// Lease is the length of session lease that it chose, or zero for the cell's own. It never changes.
	Lease time.Duration

	role      pb.Principal_Role
	interests []interest      // in order of topic, unless there are positions
	positions map[int32]int32 // in interests, by topic; nil unless they have been too many to keep in order
	account   *account
	inAccount int32 // account.sessions[inAccount] is this session
	weight    int32 // what the account has been charged for it; see reweigh
	messages  int32 // bytes of the error messages in lanes

	lanes      []*pb.Reply // the last reply in each lane; its Id is the request's
	ephemerals map[string]struct{}
	claims     sessionClaims
	cancelled  cancellations
}

type sessions struct {
	byToken *index
	bySlot  []*Session // nil where free
	free    []int

	byID      *btree.BTreeG[numbered]
	interests int // of them all
	memory    int // the sum of all accounts'
}

// numbered leads from a session's ID to its slot, which the garbage collector need not follow.
type numbered struct {
	id   uint64
	slot int
}

func newSessions() sessions {
	return sessions{byToken: newIndex(), byID: btree.NewG(32, func(a, b numbered) bool { return a.id < b.id })}
}

// Session returns the open session that has the token, or nil.
func (s *State) Session(token uint64) *Session {
	t := &s.sessions
	if slot, ok := t.byToken.find(t.byToken.hashToken(token), func(slot int32) bool { return t.bySlot[slot].Token == token }); ok {
		return t.bySlot[slot]
	}
	return nil
}

// SessionByID returns the open session that has the public ID, or nil.
func (s *State) SessionByID(id uint64) *Session {
	if found, ok := s.sessions.byID.Get(numbered{id: id}); ok {
		return s.sessions.bySlot[found.slot]
	}
	return nil
}

// SessionsBefore returns the open sessions whose IDs are below id, the newest first.
func (s *State) SessionsBefore(id uint64) iter.Seq[*Session] {
	return func(yield func(*Session) bool) {
		s.sessions.byID.DescendLessOrEqual(numbered{id: id}, func(found numbered) bool {
			return found.id == id || yield(s.sessions.bySlot[found.slot])
		})
	}
}

// tokens returns those of all open sessions, in order.
func (s *State) tokens() (all []uint64) {
	for _, sess := range s.sessions.bySlot {
		if sess != nil {
			all = append(all, sess.Token)
		}
	}
	slices.Sort(all)
	return all
}

// SessionCount returns how many sessions are open.
func (s *State) SessionCount() int { return s.sessions.byToken.len }

// Slots returns the open sessions by slot, with nil in the gaps. The slice is
// good until the next Apply.
func (s *State) Slots() []*Session { return s.sessions.bySlot }

// open makes a session. The secret depends on the revision, so that a replayed
// Open cannot bring an ended session back to have its changes replayed too.
func (s *State) open(o *pb.Open, out *Outcome) {
	if err := s.AdmitSession(o.Principal); err != nil {
		out.Reply = &pb.Reply{Error: err}
		return
	}
	sess := &Session{ID: s.next()}
	if s.version >= OwnLeaseVersion {
		sess.Lease = time.Duration(o.Lease)
	}
	for secret := digest(o.Nonce, sess.ID); sess.Token == 0 || s.Session(sess.Token) != nil; secret++ {
		out.Secret, sess.Token = secret, pb.Token(secret, o.Principal)
	}
	s.sessions.add(sess)
	s.enrol(sess, o.Principal)
	s.markSession(sess)
	out.Opened = sess
}

func (t *sessions) add(sess *Session) {
	if n := len(t.free); n > 0 {
		sess.Slot, t.free = t.free[n-1], t.free[:n-1]
	} else {
		sess.Slot, t.bySlot = len(t.bySlot), append(t.bySlot, nil)
	}
	t.bySlot[sess.Slot] = sess
	t.byToken.add(t.byToken.hashToken(sess.Token), int32(sess.Slot))
	t.byID.ReplaceOrInsert(numbered{sess.ID, sess.Slot})
}

func (t *sessions) remove(sess *Session) {
	t.byToken.remove(t.byToken.hashToken(sess.Token), int32(sess.Slot))
	t.byID.Delete(numbered{id: sess.ID})
	t.bySlot[sess.Slot], t.free = nil, append(t.free, sess.Slot)
}

// Recall returns the reply to a command that must not take effect: it already
// has, or another of the same or a higher number has in its lane, or the session
// (nil) has ended or is ending. For a command that is still to be done it returns nil. This is P8.
func (sess *Session) Recall(c *pb.Command) *pb.Reply {
	if sess == nil || sess.Ending() && !ends(c) {
		return &pb.Reply{Id: c.Request, Error: ErrExpired}
	}
	if c.Change == nil || int(c.Change.Lane) >= len(sess.lanes) {
		return nil
	}
	switch last := sess.lanes[c.Change.Lane]; {
	case c.Request == last.Id && c.Change.Fingerprint != last.Fingerprint:
		return &pb.Reply{Id: c.Request, Error: errReused}
	case c.Request == last.Id:
		return last
	case c.Request < last.Id:
		return &pb.Reply{Id: c.Request, Error: errSuperseded}
	}
	return nil
}

// HasClaims reports whether the session holds or awaits any lock.
func (sess *Session) HasClaims() bool { return sess.claims.len() > 0 }

func (sess *Session) own(path string) {
	if sess.ephemerals == nil {
		sess.ephemerals = map[string]struct{}{}
	}
	sess.ephemerals[path] = struct{}{}
}

// digest mixes a secret with a public number, and gives neither away.
func digest(secret, number uint64) uint64 {
	var in [16]byte
	binary.BigEndian.PutUint64(in[:8], secret)
	binary.BigEndian.PutUint64(in[8:], number)
	sum := sha256.Sum256(in[:])
	return binary.BigEndian.Uint64(sum[:])
}
