package state

import (
	"time"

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

// OwnGraceVersion is that from which it can choose its grace period.
const OwnGraceVersion = 4

// A Session is what the cell keeps for one client. Its leases are not here:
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
	// Lease and Grace are the session lease and the grace period that it chose, or zero for the cell's own. They never change.
	Lease, Grace time.Duration

	role         pb.Principal_Role
	accountIndex int32 // account.sessions[accountIndex] is this session
	account      *account
	bar          laneBar
	forgotten    uint64 // the highest request in a lane that has been trimmed: see trim.go
	cancelled    cancellations
	sum          uint64 // the checksum of its own record, whose fields are all above so that a check visits little memory

	interests []interest      // in order of topic, unless there are positions
	positions map[int32]int32 // in interests, by topic; nil unless they have been too many to keep in order
	namesHash uint64          // the sum of the hashes of its interests' names, for audits
	charged   Weight          // what the account has been charged for it; see chargeSession
	text      int32           // bytes of the error messages and paths in lanes
	change    uint32          // see changeSet.markSession

	lanes      []lane
	firstLane  [1]lane // room for those until there are two, since the collector pays for each object
	ephemerals ephemeralSet
	claims     sessionClaims
}

// PriorReply returns the reply to a command that must not take effect: it already
// has, or another of the same or a higher number has in its lane, or the session
// (nil) has ended or is ending. For a command that is still to be done it returns nil. This is P8.
func (st *SessionTable) PriorReply(sess *Session, c *pb.Command) *pb.Reply {
	if sess == nil || sess.Ending() && !ends(c) { // mutant:L4-PriorReply
		return &pb.Reply{Id: c.Request, Error: ErrExpired}
	}
	if c.Change == nil {
		return nil
	}
	st.verifyLanes(sess, int(c.Change.Lane), 1)
	if c.Change.Zk != nil {
		return sess.priorZKReply(c)
	}
	if sess.RefuseClose(c) != nil && st.meta.version >= FencedCloseVersion {
		return &pb.Reply{Id: c.Request, Error: errFenced}
	}
	reply := sess.replyInLane(c)
	if reply == nil {
		reply = st.forgottenReply(sess, c) // before the bar, whose error says that the change had no effect
	}
	if reply == nil && sess.bar.refuses(c) {
		return &pb.Reply{Id: c.Request, Error: errBarred}
	}
	return reply
}

// replyInLane returns the reply to a change that its lane shows must not take effect, or nil.
func (sess *Session) replyInLane(c *pb.Command) *pb.Reply {
	if int(c.Change.Lane) >= len(sess.lanes) {
		return nil
	}
	switch last := sess.lanes[c.Change.Lane].reply(); {
	case c.Request == last.Id && c.Change.Fingerprint != last.Fingerprint: // mutant:F3-replyInLane-3
		return &pb.Reply{Id: c.Request, Error: errReused}
	case c.Request == last.Id: // mutant:F3-replyInLane
		return sess.lanes[c.Change.Lane].reply() // not last, which would then be allocated for every change
	case c.Request < last.Id: // mutant:F3-replyInLane-2
		return &pb.Reply{Id: c.Request, Error: errSuperseded}
	}
	return nil
}

// HasClaims reports whether the session holds or awaits any lock.
func (sess *Session) HasClaims() bool { return sess.claims.len() > 0 }
