package consensus

import (
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// An election has three rounds: raft's pre-vote and vote, and a confirmation.
// We count the replies ourselves, and show them to raft only when they suffice.
//
// Votes are gathered over time. A voter might vote, lose its disk, and be
// proven again by another master, all before the vote that completes the
// quorum is cast; it would then help both masters. So a candidate that has
// enough votes asks the voters whether they still stand, and wins only on those
// confirmed by the run that cast them. At the moment it asked, then, a majority
// of sound disks held the new term all at once, and nobody who restarts later
// can be proven without learning it. This takes a round trip but no sync, and
// assumes nothing about time.
type election struct {
	term   uint64
	expect pb.PeerMessage_Kind // PRE_VOTE_REPLY, then VOTE_REPLY
	urgent bool

	votes    map[string]*pb.PeerMessage // by voter; a lost replica's is no vote, only a report
	refusers map[string]*pb.PeerMessage
	// The confirmations of the latest round, which is numbered len(votes).
	confirmed map[string]*pb.PeerMessage
}

func newElection(term uint64, expect pb.PeerMessage_Kind) *election {
	return &election{term: term, expect: expect, votes: map[string]*pb.PeerMessage{}, refusers: map[string]*pb.PeerMessage{}}
}

// sufficient reports whether votes, by name, elect us.
func (n *Node) sufficient(votes map[string]*pb.PeerMessage) bool {
	return votes[n.cfg.Name] != nil && n.electorate.quorum(n.weighVotes(votes))
}

// weighVotes returns a function that says what each member adds to an election with these votes.
func (n *Node) weighVotes(votes map[string]*pb.PeerMessage) func(Member) support {
	return func(m Member) support {
		vote := votes[m.Name]
		if vote.GetFromId() != m.ID {
			return absent
		}
		return n.electorate.weighVote(m, claimOf(vote))
	}
}

// campaignInTurn sets the election timer to a wait, and then this replica's turn.
// Turns begin after the last master, so that two seldom campaign at once.
func (n *Node) campaignInTurn(now clock.Instant, wait time.Duration) {
	turn := n.detector.timeout(now)/10 + n.roundTrip
	before := n.position.members.votersBetween(n.following.name, n.cfg.Name)
	n.campaignIn(now, wait+turn*time.Duration(before)+n.upTo(turn/4))
}

// awaitMaster sets the timer for when no master has been heard yet: one may be in the making.
func (n *Node) awaitMaster(now clock.Instant) {
	n.campaignInTurn(now, n.cfg.ElectionTimeout+3*n.exchangeTime())
}

// awaitVotes sets the timer for the next campaign, should this one fail.
func (n *Node) awaitVotes(now clock.Instant) {
	timeout := n.detector.timeout(now)
	n.campaignIn(now, timeout/2+n.upTo(timeout/2)+3*n.exchangeTime())
}

// campaignIn sets the timer. It waits longer after repeated elections, which may
// be failing because the disks need longer than that to save a vote.
func (n *Node) campaignIn(now clock.Instant, wait time.Duration) {
	n.campaignAt, n.yielded = now.Add(wait<<min(max(0, n.fruitless-1), 3)), false
}

func (n *Node) upTo(d time.Duration) time.Duration { return time.Duration(n.rand.Int64N(int64(d))) }

func (n *Node) campaign(now clock.Instant, urgent bool) {
	if n.election != nil {
		n.waiting = n.explain(n.election)
	}
	n.awaitVotes(now)
	n.warnOfSuspicion()
	eligible := n.standing != lost && n.electorate.isVoter(n.identity.member) && !n.suspectsOwnMembership()
	if !eligible || n.installing != nil || n.backlogged() {
		return
	}
	n.drain(now) // so that the tail is the whole log
	n.election = newElection(n.term+1, pb.PeerMessage_PRE_VOTE_REPLY)
	n.election.urgent = urgent
	// Our own pre-vote waits for our disk, so a stuck one gets no further.
	must(n.raft.Campaign())
	n.observe(now)
	n.canvass(pb.PeerMessage_PRE_VOTE)
}

// canvass asks the other voters for their pre-votes or votes, unless raft has
// declined to campaign, as it does while a change of membership waits to be applied.
func (n *Node) canvass(kind pb.PeerMessage_Kind) {
	if n.election == nil {
		return
	}
	for _, m := range n.electorate.voters() {
		if m.Name == n.cfg.Name {
			continue
		}
		ask := n.message(kind, m.peer(), n.election.term)
		ask.Index, ask.LogTerm = n.tail.last(), n.tail.lastTerm()
		ask.Commit, ask.CommitTerm = n.position.Index, n.position.Term
		ask.Urgent = n.election.urgent
		n.send(ask)
	}
}

// countVote takes in a reply to a pre-vote or a vote, our own included.
func (n *Node) countVote(now clock.Instant, msg *pb.PeerMessage) {
	if msg.Reject && msg.Term > n.term {
		n.step(now, toRaft(msg))
		return
	}
	e := n.election
	if e == nil || msg.Kind != e.expect || msg.ToRun != n.run || !n.electorate.isVoter(msg.FromId) || e.votes[msg.From] != nil {
		return
	}
	if msg.Reject {
		e.refusers[msg.From] = msg
		n.learnMembership(now, msg, n.term)
		return
	}
	if msg.Term != e.term {
		return
	}
	e.votes[msg.From] = msg
	switch {
	case !n.sufficient(e.votes):
	case e.expect == pb.PeerMessage_PRE_VOTE_REPLY:
		n.election = newElection(e.term, pb.PeerMessage_VOTE_REPLY)
		n.fruitless++
		n.awaitVotes(now)
		n.showRaft(now, e)
		n.canvass(pb.PeerMessage_VOTE)
	default:
		n.askToConfirm(now)
	}
}

// askToConfirm begins a new round of confirmation, among all who have voted.
func (n *Node) askToConfirm(now clock.Instant) {
	e := n.election
	e.confirmed = map[string]*pb.PeerMessage{}
	for _, m := range n.electorate.voters() {
		if e.votes[m.Name] != nil && m.Name != n.cfg.Name {
			ask := n.message(pb.PeerMessage_CONFIRM, m.peer(), e.term)
			ask.Round = uint64(len(e.votes))
			n.send(ask)
		}
	}
	n.confirm(now, n.cfg.Name)
}

func (n *Node) countConfirmation(now clock.Instant, msg *pb.PeerMessage) {
	e := n.election
	if e == nil || e.confirmed == nil || msg.Term != e.term || msg.ToRun != n.run || msg.Round != uint64(len(e.votes)) {
		return
	}
	if vote := e.votes[msg.From]; vote != nil && claimOf(vote).equal(claimOf(msg)) {
		n.confirm(now, msg.From)
	}
}

func (n *Node) confirm(now clock.Instant, voter string) {
	e := n.election
	e.confirmed[voter] = e.votes[voter]
	if n.sufficient(e.confirmed) {
		n.showRaft(now, e)
		n.takeOffice(now)
	}
}

// showRaft tells raft that a round is won, by giving it our own vote: it knows of no other voter.
func (n *Node) showRaft(now clock.Instant, e *election) {
	n.step(now, toRaft(e.votes[n.cfg.Name]))
}
