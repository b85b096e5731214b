package consensus

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// A candidacy is one run's bid for one term.
type candidacy struct{ run, term uint64 }

// considerCandidate answers a request for a pre-vote or a vote.
func (n *Node) considerCandidate(now clock.Instant, msg *pb.PeerMessage) {
	n.hearOfEntry(msg.Index, msg.LogTerm)
	pre := msg.Kind == pb.PeerMessage_PRE_VOTE
	reply := pb.PeerMessage_VOTE_REPLY
	if pre {
		reply = pb.PeerMessage_PRE_VOTE_REPLY
	}
	switch {
	case n.diskIsBehind():
	case pre && !msg.Urgent && n.loyal(now):
		n.deferred = msg
	case n.standing == lost:
		n.send(n.reply(reply, msg, msg.Term))
	case msg.Term <= n.term:
		// Raft would vote in its present term if it recalls no vote there, or one
		// for the same candidate. But we may have forgotten a vote, and the
		// candidate that it has already led this term.
		refusal := n.reply(reply, msg, n.term)
		refusal.Reject = true
		n.send(refusal)
	case pre:
		n.learnMembership(now, msg, msg.Term-1)
		if n.tail.isNoLongerThan(msg.Index, msg.LogTerm) {
			n.yield(now)
		}
		n.answer(now, msg, toRaft(msg))
	default:
		n.answer(now, msg, toRaft(msg))
		if n.raft.BasicStatus().GetVote() == idOf(msg.From) {
			n.votedFor = candidacy{msg.FromRun, msg.Term}
			n.fruitless++
			n.awaitMaster(now)
		}
	}
}

// reconsiderCandidate answers a candidate that noticed the master's failure a moment before we did.
func (n *Node) reconsiderCandidate(now clock.Instant) {
	if msg := n.deferred; msg != nil && !n.loyal(now) {
		n.deferred = nil
		n.considerCandidate(now, msg)
	}
}

// yield puts our own campaign off, to let another finish. It does so only once,
// or candidates that cannot win might for ever hold back the one that can.
func (n *Node) yield(now clock.Instant) {
	if until := now.Add(n.cfg.heartbeat() + n.roundTrip); until > n.campaignAt && !n.yielded {
		n.campaignAt, n.yielded = until, true
	}
}

// loyal reports whether we know of a live master, and so should not help a
// replica that merely cannot hear it. Loyalty ends well before our own timeout,
// as the two of us may have heard our last heartbeats at different times.
func (n *Node) loyal(now clock.Instant) bool {
	f := n.following
	alive := f.term == n.term && f.heard != 0 && !f.hungUp && !f.resigned
	return n.master != nil || alive && now.Sub(f.heard) < n.detector.timeout(now)*2/3
}

// confirmVote tells a candidate that our vote, or our report of being lost, stands.
func (n *Node) confirmVote(msg *pb.PeerMessage) {
	if n.standing == lost || n.votedFor == (candidacy{msg.FromRun, msg.Term}) && n.term == msg.Term {
		reply := n.reply(pb.PeerMessage_CONFIRM_REPLY, msg, msg.Term)
		reply.Round = msg.Round
		n.send(reply)
	}
}

// learnMembership takes the word of a candidate, or of one who refuses us, that a
// change of membership in our log is committed. Otherwise we might never learn
// that we are a voter, or that we need not wait for one who was removed.
func (n *Node) learnMembership(now clock.Instant, msg *pb.PeerMessage, term uint64) {
	n.drain(now)
	if n.master != nil || msg.Commit <= n.commit || !n.tail.holds(msg.Commit, msg.CommitTerm) ||
		!slices.ContainsFunc(n.tail.between(n.commit, msg.Commit), changesMembers) {
		return
	}
	// Raft takes a commit index only from a leader, so we invent one, in a
	// term that has begun. The reply goes to nobody.
	n.step(now, &raftpb.Message{
		Type:   raftpb.MsgHeartbeat.Enum(),
		From:   new(nobody),
		Term:   &term,
		Commit: new(msg.Commit),
	})
}
