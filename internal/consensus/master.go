package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// A master is what a replica keeps while it leads one term.
type master struct {
	term      uint64
	last      uint64 // the index of the newest entry proposed
	changed   uint64 // the index of the newest that may change the membership
	round     uint64 // rises whenever a follower's boot is met
	followers map[string]*follower
	lease     lease
	handover  *handover // non-nil once the lease is given up
	beatAt    clock.Instant
	diskDebt  time.Duration // how much longer our disk has lagged than kept up
}

// A follower is what the master knows of another member.
type follower struct {
	name  string
	heard clock.Instant
	fed   clock.Instant // when it was last sent entries
	match uint64        // the last entry that this boot has acknowledged
	probation
	catchUp
}

// takeOffice sets up the term that raft has just begun to lead.
func (n *Node) takeOffice(now clock.Instant, voters map[string]*pb.PeerMessage) {
	// Our own vote was synced after every entry we hold, so the tail lacks only
	// the entry with which raft has opened the term.
	first := n.tail.last() + 1
	n.master = &master{term: n.term, last: first, changed: first, round: 1, followers: map[string]*follower{}}
	n.master.lease.from = clock.Never
	n.master.lease.propose(now)
	n.election, n.fruitless, n.waiting = nil, 0, ""
	n.following = following{name: n.cfg.Name, term: n.term}
	n.notice("elected master of term %d", n.term)
	n.prove("it won an election")

	n.trackMembers(now)
	for _, f := range n.followers() {
		if vote := voters[f.name]; vote != nil {
			n.meetVoter(f, vote)
		}
	}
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
	n.requestSnapshots(now)
	n.promoteLearner(now)
	switch {
	case n.overdue(now, n.supportedUntil(now)):
		n.leaveOffice(now, nil, "too few proven replicas answer")
	case n.master.handover != nil:
		n.finishHandover(now)
	case n.diskIsSlow(now, elapsed):
		n.abdicate(now, "this replica's disk is far slower than the others'")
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
	if f == nil || !n.recognise(now, f, msg) {
		return
	}
	f.heard = now
	if msg.Kind == pb.PeerMessage_APPEND_REPLY && !msg.Reject {
		f.match = max(f.match, msg.Index)
	}
	n.step(now, toRaft(msg))
	n.reviewProbation(now, f, msg.Standing)
	n.finishHandover(now)
}

// answers reports whether f has been heard from lately.
func (n *Node) answers(now clock.Instant, f *follower) bool {
	return f.boot != 0 && now.Sub(f.heard) < n.cfg.ElectionTimeout
}

// supportedUntil returns when to leave office for want of followers that count
// toward a commit, or will once they catch up. Safety does not need this. But
// followers stay loyal to a master that they hear, even if it cannot hear them,
// and only an election can prove a majority that has restarted.
func (n *Node) supportedUntil(now clock.Instant) clock.Instant {
	members := n.position.members
	heard := []clock.Instant{now}
	for _, f := range n.followers() {
		if members.isVoter(f.name) && (!f.benched || n.vouchedFor(f)) {
			heard = append(heard, f.heard)
		}
	}
	if len(heard) < members.majority() {
		return 0
	}
	slices.Sort(heard)
	return heard[len(heard)-members.majority()].Add(n.cfg.ElectionTimeout)
}

// diskIsSlow reports whether our disk is stuck, or lags more often than not.
// There is no hurry, since commits go on without it.
func (n *Node) diskIsSlow(now clock.Instant, elapsed time.Duration) bool {
	if n.writes.lag(now, n.commit) <= n.cfg.hiccup() {
		elapsed = -elapsed
	}
	n.master.diskDebt = max(0, n.master.diskDebt+elapsed)
	return n.master.diskDebt > 3*n.cfg.ElectionTimeout
}

// leaveOffice makes the master a follower in the same term, and asks successor,
// if there is one, to campaign.
func (n *Node) leaveOffice(now clock.Instant, successor *follower, why string) {
	n.notice("leaving office: %s", why)
	n.drain(now)
	if successor != nil {
		n.send(n.message(pb.PeerMessage_SUCCEED, successor.name, n.term))
	}
	// Raft has no call for this. Its first check of the quorum forgets who has
	// been active, so that the second fails.
	for range 2 {
		n.step(now, &raftpb.Message{Type: raftpb.MsgCheckQuorum.Enum(), From: new(raft.LocalAppendThread)})
	}
}
