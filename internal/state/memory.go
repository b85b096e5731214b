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
func (s *State) Memory(principal string) Memory { return s.memoryOf(s.accounts[principal]) }

// MemoryOf is Memory for a session's principal.
func (s *State) MemoryOf(sess *Session) Memory { return s.memoryOf(sess.account) }

func (s *State) memoryOf(a *account) Memory {
	m := Memory{Cell: s.sessions.memory + s.claims.delayed.Len()*claimBytes}
	if a != nil {
		m.Principal, m.Unreadable = a.memory, a.unreadable
	}
	return m
}

func (t *sessions) charge(a *account, bytes int) {
	t.memory += bytes
	a.memory += bytes
}

// reweigh brings up to date the charge for a session, but for its interests. A claim
// that is withdrawn by another's doing stays charged until the session's next change.
func (t *sessions) reweigh(sess *Session) {
	weight := sessionBytes + len(sess.lanes)*laneBytes + int(sess.messages) + sess.claims.len()*claimBytes
	t.charge(sess.account, weight-int(sess.weight))
	sess.weight = int32(weight)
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
func (t *sessions) chargeTopic(payer *Session, of *topic, sign int) {
	bytes := sign * (topicBytes + len(of.name))
	t.charge(payer.account, bytes)
	if of.unreadable {
		payer.account.unreadable += bytes
	}
}

// Unreadable reports whether an interest in a name would add to Memory.Unreadable.
func (s *State) Unreadable(sess *Session, of string) bool {
	return !sess.Admin() && s.topics.find(of) == noTopic && !s.mayReadNear(sess, of)
}

// mayReadNear reports whether a session may read a name or, if that is absent, the nearest node above it.
func (s *State) mayReadNear(sess *Session, of string) bool {
	if sess.Admin() {
		return true
	}
	path, _ := name.Parse(of)
	for s.tree.nodes[path] == nil && len(path) > len(name.Root) {
		path, _ = name.Split(path)
	}
	n := s.tree.nodes[path]
	return n != nil && s.allows(sess, n.acl.GetRead())
}
