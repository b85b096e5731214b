package consensus

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// A poll shows, without any clock, that a master had no successor when it began the poll (L1).
// Raft calls this a read index. It takes one round trip, and no sync.
//
// A follower answers only while its term is the master's, which is when it would acknowledge an
// entry, and answers are counted as acknowledgements are. So a poll that a quorum has answered
// could as well have been an entry that committed, and no later master was elected before it.
//
// A poll also tells of the commit index, so its answers can carry the followers' word on the
// state: see node/sums.go. It goes only to as many followers as a quorum takes, unless the caller
// finds those slow. learn.go has the poll that need not wait for the commit.

// A pollCount is how far one term's polls have come. They are numbered from 1.
type pollCount struct{ begun, answered uint64 }

// A pollAnswer is one run's answer to a poll.
type pollAnswer struct {
	run, number uint64
	at          clock.Instant
}

// Polls returns the numbers of the last poll that this master has begun,
// and of the last that a quorum has answered. They are zero unless it leads.
func (n *Node) Polls() (begun, answered uint64) {
	if n.leader == nil {
		return 0, 0
	}
	return n.leader.polls.begun, n.leader.polls.answered
}

// MajorityRoundTrip returns how long a majority lately took to answer pings, or zero if that is not known.
func (n *Node) MajorityRoundTrip() time.Duration { return n.peers.roundTrip }

// MajorityDistance is the network's part of that. It falls with one quick answer, and rises only over several slow ones.
func (n *Node) MajorityDistance() time.Duration { return n.peers.distance }

// FollowersInMajority returns how many followers make a majority of the voters with their master.
func (n *Node) FollowersInMajority() int { return n.log.position.members.majority() - 1 }

// Poll begins a poll of all the voters, or of the fewest that will do, and returns the messages to send.
// It does nothing unless this replica is Serving.
func (n *Node) Poll(now clock.Instant, everyone bool) (requests []*pb.PeerMessage) {
	ld := n.leader
	if !ld.serving(now) {
		return nil
	}
	if everyone {
		ld.endHolds()
		return ld.poll(now, ld.tracker.quickestToAnswer())
	}
	return ld.poll(now, ld.tracker.quickestQuorum())
}

func (ld *leader) poll(now clock.Instant, followers []*progress) (requests []*pb.PeerMessage) {
	ld.polls.begun++
	ld.countPollAnswers(ld.polls.begun) // a sole voter needs none
	for _, f := range followers {
		msg := ld.self.message(pb.PeerMessage_POLL, f.peer(), ld.term)
		msg.Poll = ld.polls.begun
		msg.AskedAt = int64(now)
		msg.Commit = min(ld.log.commit, f.match)
		requests = append(requests, msg)
	}
	return requests
}

// quickestQuorum returns as few of the quickest followers as make a sure quorum with the master, or else all whose answers count.
func (t *progressTracker) quickestQuorum() []*progress {
	followers := t.quickestToAnswer()
	for i := range followers {
		if t.isSureQuorumOf(followers[:i]) {
			return followers[:i]
		}
	}
	return followers
}

// quickestToAnswer returns the followers whose answers count. Those with much to apply come last. First come
// those that hold the most of what is committed, and of those the first to answer the latest poll.
func (t *progressTracker) quickestToAnswer() []*progress {
	newest := t.log.electorate.memberships[len(t.log.electorate.memberships)-1]
	followers := slices.DeleteFunc(t.sorted(), func(f *progress) bool {
		votes := t.log.position.members.isVoter(f.name) || newest.isVoter(f.name)
		return !votes || !t.counts(f)
	})
	canConfirm := func(f *progress) uint64 {
		if f.applying {
			return 0
		}
		return min(f.match, t.log.commit)
	}
	slices.SortStableFunc(followers, func(a, b *progress) int {
		return cmp.Or(
			cmp.Compare(canConfirm(b), canConfirm(a)),
			cmp.Compare(b.polled.number, a.polled.number),
			cmp.Compare(a.polled.at, b.polled.at),
		)
	})
	return followers
}

// isSureQuorum reports whether the master and some of its followers could commit an entry by themselves.
func (t *progressTracker) isSureQuorum(includes func(*progress) bool) bool {
	return t.log.electorate.quorum(func(m Member) support {
		if f := t.followers[m.Name]; f != nil && !includes(f) {
			return absent
		}
		if t.weighCopy(m, 0) != sure { // mutant:L1-isSureQuorum
			return absent
		}
		return sure
	})
}

func (t *progressTracker) isSureQuorumOf(followers []*progress) bool {
	return t.isSureQuorum(func(f *progress) bool { return slices.Contains(followers, f) })
}

func (ld *leader) countPollAnswers(number uint64) {
	hasAnswered := func(f *progress) bool { return f.polled.run == f.run && f.polled.number >= number } // mutant:L1-countPollAnswers
	if number > ld.polls.answered && ld.tracker.isSureQuorum(hasAnswered) {
		ld.polls.answered = number
	}
}

func (n *Node) handlePoll(now clock.Instant, msg *pb.PeerMessage) {
	// The commit index rests on what the master knows one run to hold.
	isForThisRun := msg.ToRun == n.self.run && msg.Commit <= n.log.tail.last()
	master := n.follower.master
	isFromMaster := msg.Term == n.self.term && msg.Term == master.term && !master.resigned
	if !isForThisRun || !isFromMaster || n.leader != nil { // mutant:L1-handlePoll
		return
	}
	if last := n.follower.poll; last == nil || last.Term != msg.Term || last.Poll < msg.Poll {
		n.follower.poll = msg
	}
	n.commitUpTo(now, msg.Commit)
	if msg.Index > 0 {
		n.handleEarlyPoll(now, msg)
	}
	if msg.Index <= n.log.commit || msg.Urgent {
		n.follower.owesAnswer = true
	}
}

// commitUpTo takes word of a commit in the present term. The log must be the master's as far as that.
func (n *Node) commitUpTo(now clock.Instant, index uint64) {
	if index > n.log.commit {
		// Raft takes a commit index only from a leader. Its reply goes to nobody.
		n.step(now, &raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: new(nobody), Term: new(n.self.term), Commit: &index})
	}
}

// AnswerPoll returns the answer to the newest poll, if one is due, or nil.
// The caller sends it, once it has applied what is committed and added what it has to say.
func (n *Node) AnswerPoll() *pb.PeerMessage {
	hasLearned := n.follower.learner.takeDue(n.log.position.Index)
	if !hasLearned && !n.follower.owesAnswer {
		return nil
	}
	n.follower.owesAnswer = false
	poll := n.follower.poll
	answer := n.self.reply(pb.PeerMessage_POLL_REPLY, poll, poll.Term)
	answer.Poll = poll.Poll
	answer.AskedAt = poll.AskedAt
	return answer
}

func (n *Node) handlePollReply(now clock.Instant, msg *pb.PeerMessage) {
	ld := n.leader
	if ld == nil || msg.Term != ld.term || msg.ToRun != n.self.run {
		return
	}
	f := ld.tracker.followers[msg.From]
	if f == nil || f.peer() != senderOf(msg) {
		return
	}
	if msg.Poll > f.polled.number && msg.Poll <= ld.polls.begun {
		f.polled = pollAnswer{run: f.run, number: msg.Poll, at: now}
		ld.countPollAnswers(msg.Poll)
	}
}
