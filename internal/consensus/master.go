package consensus

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// A master is what a replica keeps while it leads one term.
type master struct {
	term      uint64
	last      uint64 // the index of the newest entry proposed
	changed   uint64 // the index of the newest that may change the membership
	synced    uint64 // the index of the newest on our own disk
	round     uint64 // rises whenever a run is met or admitted; replies echo it
	followers map[string]*follower
	lease     lease
	handover  *handover // non-nil once the lease is given up
	beatAt    clock.Instant

	began               clock.Instant
	succeeded           string    // the last master that this replica knew of; empty if none
	predecessor         departure // how the last master went; released only if its term came just before ours
	slowLog, stuckStore strain
	commits             commitWatch
	busyUntil           clock.Instant // see Busy
}

// A follower is what the master knows of another member.
type follower struct {
	name  string
	id    uint64
	claim        // that of its latest run; zero until it is first heard in this term
	met   uint64 // the round that began when we met that run
	echo  uint64 // the latest round that it has answered
	heard clock.Instant
	fed   clock.Instant // when it was last sent entries
	match uint64        // the last entry that this run has acknowledged
	catchUp

	complains, backlogged, wasSick, idle bool // as of its last reply to a heartbeat
}

func (f *follower) peer() peer { return peer{f.name, f.id, f.run} }

// takeOffice sets up the term that raft has just begun to lead.
func (n *Node) takeOffice(now clock.Instant) {
	// Our own vote was synced after every entry we hold, so the tail lacks only
	// the entry with which raft has opened the term.
	first := n.tail.last() + 1
	n.master = &master{term: n.term, last: first, changed: first, round: 1, followers: map[string]*follower{}}
	n.master.began, n.master.succeeded = now, n.following.name
	n.master.predecessor = n.following.departureBefore(n.term)
	n.master.lease.from = clock.Never
	n.master.lease.propose(now)
	n.election, n.fruitless, n.waiting = nil, 0, ""
	n.backfill = backfill{}
	n.following = following{name: n.cfg.Name, term: n.term}
	n.notice("elected master of term %d: %s", n.term, n.master.predecessor.reason)
	n.trackMembers(now)
	n.admitRuns(now)
}

// followers returns the other members, in order of name.
func (n *Node) followers() []*follower {
	all := make([]*follower, 0, len(n.position.members))
	for _, m := range n.position.members {
		if f := n.master.followers[m.Name]; f != nil {
			all = append(all, f)
		}
	}
	return all
}

// Propose appends data to the log, and keeps no reference to it. It returns
// false, and nothing happens, if this replica is not Serving or has too much in
// flight. Otherwise data will be in Committed, under the present term and in
// the order proposed, unless the replica leaves office first.
func (n *Node) Propose(now clock.Instant, data []byte) bool {
	return n.serving(now) && len(n.master.lease.proposed) < maxProposals && n.propose(now, tagData, data)
}

func (n *Node) propose(now clock.Instant, tag byte, data []byte) bool {
	n.scratch = append(append(n.scratch[:0], tag), data...) // raft copies it
	if n.backlogged() || n.raft.Propose(n.scratch) != nil {
		return false
	}
	n.master.proposed(now)
	return true
}

func (m *master) proposed(now clock.Instant) {
	m.last++
	m.lease.propose(now)
}

// lead does a master's periodic work.
func (n *Node) lead(now clock.Instant, elapsed time.Duration) {
	if now >= n.master.beatAt {
		n.master.beatAt = now.Add(n.cfg.heartbeat())
		n.raft.Tick()
	}
	n.renewLease(now)
	n.admitRuns(now)
	n.requestSnapshots(now)
	n.promoteLearner(now)
	n.watchDisk(now, elapsed)
	n.watchCommits(now, elapsed)
	switch {
	case n.overdue(now, n.supportedUntil(now)):
		n.leaveOffice(now, nil, departure{reason: "too few proven replicas answered it", sick: true})
	case n.commitsStalled(n.cfg.commitPatience() + n.cfg.ElectionTimeout): // it would have resigned by now, if it could
		n.leaveOffice(now, nil, departure{reason: stallReason, sick: true})
	default:
		n.finishHandover(now)
	}
}

// needless reports whether a message is an empty append to a follower that was
// sent entries a moment ago. Raft sends one after every commit, which doubles
// the messages; the next entry or heartbeat tells of the commit as well. When
// raft sends one to make up for a loss, it sends another after each heartbeat.
func (n *Node) needless(now clock.Instant, msg *pb.PeerMessage) bool {
	if n.master == nil || msg.Kind != pb.PeerMessage_APPEND || n.master.followers[msg.To] == nil {
		return false
	}
	f := n.master.followers[msg.To]
	if len(msg.Entries) > 0 {
		f.fed = now
		return false
	}
	// One that is being removed has no later chance to hear of that.
	return now.Sub(f.fed) < n.cfg.heartbeat() && n.position.Index >= n.master.changed
}

// hearFollower takes in the reply to an append or a heartbeat.
func (n *Node) hearFollower(now clock.Instant, msg *pb.PeerMessage) {
	if msg.Term > n.term {
		n.step(now, toRaft(msg))
		return
	}
	if n.master == nil || msg.Term < n.term || msg.Index > n.master.last {
		return
	}
	f := n.master.followers[msg.From]
	if f == nil || f.id != msg.FromId || !n.recognise(now, f, msg) {
		return
	}
	f.heard = now
	if msg.Round >= f.echo {
		f.claim, f.echo = claimOf(msg), msg.Round
	}
	if msg.Kind == pb.PeerMessage_HEARTBEAT_REPLY {
		f.complains, f.backlogged, f.wasSick, f.idle = msg.Complaint, msg.Backlogged, msg.Sick, msg.Idle
	}
	if msg.Kind == pb.PeerMessage_APPEND_REPLY && !msg.Reject {
		f.match = max(f.match, msg.Index)
	}
	n.step(now, toRaft(msg))
	n.admit(now, f.id, f.claim)
	n.advanceCommit(now)
	n.finishHandover(now)
}

// countOwnCopy takes in the news that our own disk has entries that we proposed.
func (n *Node) countOwnCopy(now clock.Instant, msg *pb.PeerMessage) {
	if n.master != nil && msg.Term == n.master.term {
		n.master.synced = max(n.master.synced, msg.Index)
		n.advanceCommit(now)
	}
}

// advanceCommit commits the longest part of the log that a quorum holds. Raft
// believes that we are the only voter, so it commits what we say that we have;
// it still sees to it that this ends in an entry of our own term.
func (n *Node) advanceCommit(now clock.Instant) {
	best := n.commit
	consider := func(index uint64) {
		if index > best && n.isHeldByQuorum(index) {
			best = index
		}
	}
	consider(n.master.synced)
	for _, f := range n.master.followers {
		consider(f.match)
	}
	if best > n.commit {
		n.step(now, &raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: new(n.id), Term: new(n.term), Index: new(best)})
	}
}

// answers reports whether f has been heard from lately.
func (n *Node) answers(now clock.Instant, f *follower) bool {
	return f.run != 0 && now.Sub(f.heard) < n.cfg.ElectionTimeout
}

// supportedUntil returns when to leave office for want of followers that count
// toward a commit, or will once they catch up. Safety does not need this. But
// followers stay loyal to a master that they hear, even if it cannot hear them.
func (n *Node) supportedUntil(now clock.Instant) clock.Instant {
	var until clock.Instant
	patience := n.cfg.solitude() + n.roundTrip
	consider := func(since clock.Instant) {
		prospect := func(m Member) support {
			switch f := n.master.followers[m.Name]; {
			case f != nil && f.heard < since:
				return absent
			case f != nil && f.run == 0:
				return sure // it has some time in which to say otherwise
			}
			return n.weighRun(m)
		}
		if deadline := since.Add(patience); deadline > until && n.electorate.quorum(prospect) {
			until = deadline
		}
	}
	consider(now)
	for _, f := range n.master.followers {
		consider(f.heard)
	}
	return until
}
