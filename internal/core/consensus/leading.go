package consensus

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// This file has the Node's steps while it leads.

// becomeLeader tells raft that the election is won, and sets up the term that it then leads.
func (n *Node) becomeLeader(now clock.Instant) {
	timeOfDay := n.peers.readForStamp(now)
	n.raft.configure()
	n.step(now, n.election.ownVote())
	// Our own vote was synced after every entry we hold, so the tail lacks only
	// the entry with which raft has opened the term.
	first := n.log.tail.last() + 1
	n.leader = &leader{
		cfg: n.cfg, self: n.self, log: n.log, raft: n.raft, peers: n.peers, streams: n.streams, out: n.out,
		term: n.self.term, last: first, changed: first,
		tracker: progressTracker{cfg: n.cfg, self: n.self, log: n.log, round: 1, followers: map[string]*progress{}},
		lease:   lease{from: clock.Never},
		stamps:  stamper{reading: timeOfDay.UnixNano(), index: first, lastAt: now},
		began:   now, succeeded: n.follower.master.name, predecessor: n.follower.master.departureBefore(n.self.term),
	}
	n.leader.lease.propose(now)
	n.self.leading, n.election = true, nil
	n.rejoin.catchUp = catchUp{}
	n.follower.becameMaster()
	n.out.notice("elected master of term %d: %s", n.self.term, n.leader.predecessor.reason)
	n.leader.tracker.trackMembers(now)
	n.admitRuns(now)
}

// Propose appends data to the log, and keeps no reference to it. It returns
// false, and nothing happens, if this replica is not Serving or has too much in
// flight. Otherwise data will be in Committed, under the present term and in
// the order proposed, unless the replica steps down first.
func (n *Node) Propose(now clock.Instant, data []byte) bool {
	return n.leader.serving(now) && len(n.leader.lease.proposed) < maxProposals && n.leader.propose(now, tagChecksummed, data)
}

// tickLeader does a master's periodic work.
func (n *Node) tickLeader(now clock.Instant, elapsed time.Duration) {
	if now >= n.leader.heartbeatAt {
		n.leader.heartbeatAt = now.Add(n.cfg.heartbeatInterval())
		n.leader.listLaggards(now)
		n.leader.watchPaces(now)
		n.leader.requestShortcuts(now) // mutant:P10-shortcut
		n.raft.Tick()
	}
	n.leader.renewLease(now)
	n.leader.tracker.advanceDue(now, n.cfg.lagTimeout()+n.peers.exchangeTime())
	n.admitRuns(now)
	n.leader.requestSnapshots(now)
	if n.leader.advanceChange(now) || n.leader.stampIfDue(now) || n.leader.promoteLearners(now, ImagesMayExist) {
		n.drain(now)
	}
	n.leader.watchSymptoms(now, elapsed)
	n.leader.watchDisk(now, elapsed) // mutant:P10-tickLeader
	n.leader.watchCommits(now)       // mutant:P10-tickLeader-3
	switch {
	case n.ticks.overdue(now, n.leader.tracker.supportedUntil(now, n.cfg.quorumTimeout()+n.peers.roundTrip)): // mutant:P10-tickLeader-2
		n.stepDown(now, nil, departure{reason: "too few proven replicas answered it", sick: true})
	case n.leader.commitsStalled(n.leader.stepDownTimeout()):
		n.stepDown(now, nil, departure{reason: stallReason, sick: true})
	default:
		n.finishHandover(now)
	}
}

// admitRuns proposes an admission for each run that needs one, the leader's own included, and suspends the silent.
func (n *Node) admitRuns(now clock.Instant) {
	if n.leader.admit(now, n.self.identity.member, n.self.runInfo) {
		n.drain(now)
	}
	for _, f := range n.leader.tracker.sorted() {
		if n.log.electorate.admissions[f.id].isSuspension() {
			continue // until it replies
		}
		if n.leader.admit(now, f.id, f.runInfo) || n.leader.suspendIfSilent(now, f) {
			n.drain(now)
		}
	}
}

// handleAppendReply takes in the reply to an append or a heartbeat.
func (n *Node) handleAppendReply(now clock.Instant, msg *pb.PeerMessage) {
	if msg.Term > n.self.term {
		n.step(now, toRaft(msg))
		return
	}
	if n.leader == nil || msg.Term < n.self.term || msg.Index > n.leader.last {
		return
	}
	f := n.leader.tracker.followers[msg.From]
	if f == nil || f.id != msg.FromId || f.isFromEarlierRun(msg) {
		return
	}
	if msg.FromRun != f.run {
		n.drain(now) // what raft has prepared for the old run must be addressed to it
		n.leader.meetRun(f, msg)
	}
	if f.hasLostEntries(msg) { // mutant:refill-match
		n.leader.forgetMatch(f)
	}
	f.update(now, msg)
	f.silentFrom = n.self.listening.read(now)
	if f.match >= n.log.tail.base {
		f.presumed = 0 // now we know
	}
	// An empty disk answers even an append as it does a heartbeat, so raft would send that append again without a pause.
	if msg.Kind == pb.PeerMessage_APPEND_REPLY || !n.leader.tracker.awaitsAdmission(f) {
		n.step(now, toRaft(msg))
	}
	if n.leader.tracker.mayReturn(f) && n.leader.admit(now, f.id, f.runInfo) {
		n.drain(now)
	}
	n.advanceCommit(now)
	n.finishHandover(now)
}

// advanceCommit commits the longest part of the log that a quorum holds. Raft
// believes that we are the only voter, so it commits what we say that we have;
// it still sees to it that this ends in an entry of our own term.
func (n *Node) advanceCommit(now clock.Instant) {
	if index := n.leader.tracker.committable(); index > n.log.commit {
		n.step(now, &raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: new(n.self.raftID), Term: new(n.self.term), Index: new(index)})
	}
}
