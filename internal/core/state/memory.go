package state

// Every replica holds the sessions in memory, with their interests, claims and
// remembered results. This file weighs those for each principal and for the cell.
//
// The weights decide nothing at apply. The master alone consults them, before it
// proposes what would add to them (master/memory.go). So they need not be the same
// at every replica, and to change them needs no new cell version.

import (
	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
)

// About what each thing takes, in bytes.
const (
	sessionBytes  = 320 // with what the master knows of its leases
	laneBytes     = 160 // and the message of the error that it remembers, if any
	claimBytes    = 256 + name.MaxPath
	interestBytes = 24
	topicBytes    = 96 // and its name
)

// LanesPerClaim is how many lanes weigh no more than one claim.
const LanesPerClaim = claimBytes / laneBytes

// Memory is the weight of what sessions hold.
type Memory struct {
	Cell      int // of all sessions, and of the claims that have outlived theirs
	Principal int // of one principal's sessions
	// Unreadable is the part of that which is for names that the principal could
	// not read, nor the nearest node above them if absent, when it showed its interest.
	Unreadable int
}

// Memory returns the weights for a principal.
func (s *State) Memory(principal string) Memory { return s.memoryOf(s.Accounts.byName[principal]) }

// MemoryOf is Memory for a session's principal.
func (s *State) MemoryOf(sess *Session) Memory { return s.memoryOf(sess.account) }

func (s *State) memoryOf(a *account) Memory {
	m := Memory{Cell: s.Accounts.sessionMemory + s.Locks.claims.delayed.Len()*claimBytes}
	if a != nil {
		m.Principal, m.Unreadable = a.memory, a.unreadable
	}
	return m
}

func (at *AccountTable) charge(a *account, bytes int) {
	at.sessionMemory += bytes
	a.memory += bytes
}

// chargeSession brings up to date the charge for a session, but for its interests. A claim
// that is withdrawn by another's doing stays charged until the session's next change.
func (at *AccountTable) chargeSession(sess *Session) {
	weight := sessionBytes + len(sess.lanes)*laneBytes + int(sess.errorBytes) + sess.claims.len()*claimBytes
	at.charge(sess.account, weight-int(sess.charged))
	sess.charged = int32(weight)
}

// messageBytes returns the length of the error message in a lane's result.
func messageBytes(r *pb.Reply) int32 {
	if r.Id == 0 { // the lane is unused
		return 0
	}
	return int32(len(r.Error.GetMessage()))
}

// chargeTopic adds a topic to an account, or with a sign of -1 takes it off. However
// many share a name it is held once, so only the first in the topic's list pays for it.
func (at *AccountTable) chargeTopic(payer *Session, of *topic, sign int) {
	bytes := sign * (topicBytes + len(of.name))
	at.charge(payer.account, bytes)
	if of.unreadable {
		payer.account.unreadable += bytes
	}
}

// Unreadable reports whether an interest in a name would add to Memory.Unreadable.
func (it *InterestTable) Unreadable(sess *Session, of string) bool {
	return !sess.Admin() && it.topics.find(of) == noTopic && !it.access.mayReadNear(sess, of)
}
