package consensus

import (
	"maps"

	"go.etcd.io/raft/v3/raftpb"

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
	self *localReplica
	log  *raftLog
	out  *output

	term   uint64
	expect pb.PeerMessage_Kind // PRE_VOTE_REPLY, then VOTE_REPLY
	urgent bool

	votes      map[string]*pb.PeerMessage // by voter; a lost replica's is no vote, only a report
	rejections map[string]*pb.PeerMessage
	// The confirmations of the latest round, which is numbered len(votes).
	confirmed map[string]*pb.PeerMessage

	// These two are for mayYetBeWon, and are zero during the pre-vote.
	preVotes     map[string]*pb.PeerMessage
	patientUntil clock.Instant
}

// newElection begins the round of a term whose replies are of the kind expected.
func newElection(self *localReplica, l *raftLog, out *output, term uint64, expect pb.PeerMessage_Kind) *election {
	return &election{
		self: self, log: l, out: out, term: term, expect: expect,
		votes: map[string]*pb.PeerMessage{}, rejections: map[string]*pb.PeerMessage{},
	}
}

// requestVotes asks the other voters for their pre-votes or votes.
func (e *election) requestVotes(kind pb.PeerMessage_Kind) {
	for _, m := range e.log.electorate.asked() {
		if m.Name == e.self.name {
			continue
		}
		ask := e.self.message(kind, m.peer(), e.term)
		ask.Index, ask.LogTerm = e.log.tail.last(), e.log.tail.lastTerm()
		ask.Commit, ask.CommitTerm = e.log.position.Index, e.log.position.Term
		ask.Urgent = e.urgent
		ask.ToLearner = m.Learner
		e.out.send(ask)
	}
}

// awaits reports whether a reply is to this round, and from a voter that has not yet given its vote.
func (e *election) awaits(msg *pb.PeerMessage) bool {
	return msg.Kind == e.expect && msg.ToRun == e.self.run && e.log.electorate.isAsked(msg.FromId) && e.votes[msg.From] == nil
}

// addVote takes a vote that it awaits, and reports whether the votes now suffice.
func (e *election) addVote(msg *pb.PeerMessage) bool {
	if msg.Term != e.term {
		return false
	}
	e.votes[msg.From] = msg
	return e.sufficient(e.votes)
}

// sufficient reports whether votes, by name, elect us. A stranded replica is never elected:
// it asks for pre-votes only so that, if it is a copy, it is told so.
func (e *election) sufficient(votes map[string]*pb.PeerMessage) bool {
	return votes[e.self.name] != nil && e.self.state != stranded && e.log.electorate.quorum(e.weighVotes(votes))
}

// mayYetBeWon reports whether the votes would suffice with those that are probably on their way: from voters that
// gave a pre-vote, have not refused since, and still answer pings. A vote waits for the voter's disk, whose speed we do
// not know. So meanwhile a candidate neither begins a later term nor helps another to, which would void the vote each time.
// A request may have been lost, so this ends at patientUntil. It is false of a nil election.
func (e *election) mayYetBeWon(now clock.Instant, peers *peerHealth) bool {
	if e == nil || now >= e.patientUntil {
		return false
	}
	expected := maps.Clone(e.preVotes)
	maps.DeleteFunc(expected, func(name string, _ *pb.PeerMessage) bool {
		return e.rejections[name] != nil || name != e.self.name && peers.hasFallenSilent(now, name)
	})
	maps.Copy(expected, e.votes)
	return e.sufficient(expected)
}

// weighVotes returns a function that says what each member adds to an election with these votes.
func (e *election) weighVotes(votes map[string]*pb.PeerMessage) func(Member) support {
	return func(m Member) support {
		vote := votes[m.Name]
		if vote.GetFromId() != m.ID {
			return absent
		}
		return e.log.electorate.weighVote(m, runInfoOf(vote))
	}
}

// askToConfirm begins a new round of confirmation, among all who have voted.
// It reports whether the election is won, as it is if our own vote suffices.
func (e *election) askToConfirm() (won bool) {
	e.confirmed = map[string]*pb.PeerMessage{}
	for _, m := range e.log.electorate.asked() {
		if e.votes[m.Name] != nil && m.Name != e.self.name {
			ask := e.self.message(pb.PeerMessage_CONFIRM, m.peer(), e.term)
			ask.Round = uint64(len(e.votes))
			ask.ToLearner = m.Learner
			e.out.send(ask)
		}
	}
	return e.confirm(e.self.name)
}

// addConfirmation takes the reply to askToConfirm, and reports whether it wins the election.
func (e *election) addConfirmation(msg *pb.PeerMessage) (won bool) {
	if e.confirmed == nil || msg.Term != e.term || msg.ToRun != e.self.run || msg.Round != uint64(len(e.votes)) {
		return false
	}
	vote := e.votes[msg.From]
	if vote == nil || !runInfoOf(vote).equal(runInfoOf(msg)) {
		return false
	}
	return e.confirm(msg.From)
}

func (e *election) confirm(voter string) (won bool) {
	e.confirmed[voter] = e.votes[voter] // mutant:rejoin-confirm
	return e.sufficient(e.confirmed)
}

// ownVote returns the message that tells raft that a round is won: it knows of no other voter.
func (e *election) ownVote() *raftpb.Message { return toRaft(e.votes[e.self.name]) }
