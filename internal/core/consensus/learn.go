package consensus

// A follower gives its sum for an entry only once that is committed. To hear of the commit from the master, and answer, takes
// a second round trip. So a master polls early, as soon as its own disk has the entry, and names the runs that would commit it:
//
//	master ── entry, then poll ──▶ A ── holds ──▶ B ── sum ──▶ master
//	       ── entry, then poll ──▶ B ── holds ──▶ A ── sum ──▶
//
// That takes half a round trip less among five voters, and a whole one among three, where a follower need hear from no other.
//
// The followers count nothing by rules of their own. Each takes the entry as committed on the very acknowledgements that would
// have had the master commit it, had they reached it as it sent the poll. model/identity/learn.go checks that this is so whatever the master does next.

import (
	"slices"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// Synced returns how much of the log is on this master's own disk, and how much it knows to be committed.
func (n *Node) Synced() (synced, committed uint64) {
	if n.leader == nil {
		return 0, 0
	}
	return n.leader.tracker.synced, n.log.commit
}

// LastProposed returns the index of this master's newest entry.
func (n *Node) LastProposed() uint64 { return n.leader.last }

// PollEarly begins a poll that is answered once the entries which the master has synced are committed, or at once too if
// isUrgent. It returns the messages to send. There are none, and no poll has begun, unless a settled quorum can be named.
// Every member must support cell version 8.
func (n *Node) PollEarly(now clock.Instant, isUrgent bool) (requests []*pb.PeerMessage) {
	ld := n.leader
	if !ld.serving(now) || !n.log.electorate.isSettled(n.log.commit) { // mutant:L1-isSettled
		return nil
	}
	named := ld.chooseNamed()
	if len(named) == 0 {
		return nil
	}
	requests = ld.poll(now, named)
	for i, msg := range requests {
		msg.Index = ld.tracker.synced // mutant:L1-PollEarly
		msg.Urgent = isUrgent
		for _, other := range slices.Concat(named[:i], named[i+1:]) {
			msg.Holders = append(msg.Holders, &pb.PeerRun{Name: other.name, Id: other.id, Run: other.run})
		}
	}
	return requests
}

// isSettled reports whether every change of membership in the log is applied, and every admission committed.
func (e *electorate) isSettled(commit uint64) bool {
	for _, a := range e.admissions {
		if a.index > commit {
			return false
		}
	}
	return len(e.memberships) == 1
}

// chooseNamed returns followers that make a sure quorum with the master, or nil.
// It keeps to the same ones while it can, since a follower heeds only its latest early poll.
func (ld *leader) chooseNamed() []*progress {
	t := &ld.tracker
	isGone := func(f *progress) bool { return t.followers[f.name] != f || !t.counts(f) }
	if slices.ContainsFunc(ld.named, isGone) || !t.isSureQuorumOf(ld.named) {
		ld.named = t.quickestQuorum()
	}
	if !t.isSureQuorumOf(ld.named) { // mutant:L1-chooseNamed
		ld.named = nil
	}
	return ld.named
}

// NamedHold returns how much of what is committed all the followers that were last named have acknowledged.
func (n *Node) NamedHold() uint64 {
	held := n.log.commit
	if n.leader != nil {
		for _, f := range n.leader.named {
			held = min(held, f.match)
		}
	}
	return held
}

// ForgetNamed has the next early poll choose its followers afresh.
func (n *Node) ForgetNamed() { n.leader.named = nil }

// A commitLearner is what a follower knows of who holds the entries of one term.
type commitLearner struct {
	term  uint64
	acked uint64          // the last entry that this run has acknowledged in that term
	poll  *pb.PeerMessage // the latest early one, or nil
	told  uint64          // the index that the others have last been sent
	given uint64          // that of the last early poll which has had its answer, or as much of it as was applied

	heard map[string]holding // from each other member
}

// A holding is one run's word that it has acknowledged the log up to an index.
type holding struct{ run, index uint64 }

// learner returns the commitLearner of the present term.
func (n *Node) learner() *commitLearner {
	l := &n.follower.learner
	if l.term != n.self.term { // mutant:L1-learner
		*l = commitLearner{term: n.self.term, heard: map[string]holding{}}
	}
	return l
}

// noteAcknowledged takes an acknowledgement that the disk has made true.
func (n *Node) noteAcknowledged(now clock.Instant, ack *pb.PeerMessage) {
	if ack.Term == n.self.term && !ack.Reject {
		l := n.learner()
		l.acked = max(l.acked, ack.Index)
		n.learnCommit(now)
	}
}

func (n *Node) handleEarlyPoll(now clock.Instant, msg *pb.PeerMessage) {
	l := n.learner()
	if msg.Poll <= l.poll.GetPoll() {
		return
	}
	sameRun := func(a, b *pb.PeerRun) bool { return a.GetRun() == b.GetRun() }
	if !slices.EqualFunc(msg.Holders, l.poll.GetHolders(), sameRun) {
		l.told = 0
	}
	l.poll = msg
	n.learnCommit(now)
}

func (n *Node) handleHolds(now clock.Instant, msg *pb.PeerMessage) {
	if msg.Term != n.self.term || n.leader != nil || !n.FromMember(msg) { // mutant:L1-handleHolds
		return
	}
	n.learner().heard[msg.From] = holding{msg.FromRun, msg.Index}
	n.learnCommit(now)
}

// learnCommit tells the other named runs what this one holds, and commits what they and the master all do.
func (n *Node) learnCommit(now clock.Instant) {
	l := n.learner()
	if l.poll == nil || n.election != nil { // word of a commit would call off our campaign
		return
	}
	held := min(l.poll.Index, l.acked) // mutant:L1-learnCommit-acked
	if held > l.told {
		l.told = l.acked
		for _, other := range l.poll.Holders {
			msg := n.self.message(pb.PeerMessage_HOLDS, peer{other.GetName(), other.GetId(), other.GetRun()}, l.term)
			msg.Index = l.acked
			n.out.send(msg)
		}
	}
	for _, other := range l.poll.Holders {
		word := l.heard[other.GetName()]
		if word.run != other.GetRun() { // mutant:L1-learnCommit-run
			return
		}
		held = min(held, word.index) // mutant:L1-learnCommit-held
	}
	if n.log.tail.holds(held, l.term) { // mutant:L1-learnCommit-term
		n.commitUpTo(now, held)
	}
}

// takeDue reports whether more has been applied of what an early poll asked for, since it last did so.
func (l *commitLearner) takeDue(applied uint64) bool {
	reached := min(applied, l.poll.GetIndex())
	isDue := reached > l.given
	l.given = max(l.given, reached)
	return isDue
}
