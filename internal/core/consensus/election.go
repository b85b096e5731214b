package consensus

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"go.etcd.io/raft/v3/raftpb"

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
	for _, m := range e.log.electorate.voters() {
		if m.Name == e.self.name {
			continue
		}
		ask := e.self.message(kind, m.peer(), e.term)
		ask.Index, ask.LogTerm = e.log.tail.last(), e.log.tail.lastTerm()
		ask.Commit, ask.CommitTerm = e.log.position.Index, e.log.position.Term
		ask.Urgent = e.urgent
		e.out.send(ask)
	}
}

// awaits reports whether a reply is to this round, and from a voter that has not yet given its vote.
func (e *election) awaits(msg *pb.PeerMessage) bool {
	return msg.Kind == e.expect && msg.ToRun == e.self.run && e.log.electorate.isVoter(msg.FromId) && e.votes[msg.From] == nil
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
	for _, m := range e.log.electorate.voters() {
		if e.votes[m.Name] != nil && m.Name != e.self.name {
			ask := e.self.message(pb.PeerMessage_CONFIRM, m.peer(), e.term)
			ask.Round = uint64(len(e.votes))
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

// explain says why e has not been won, by the first membership in which it lacks a quorum. If there it only
// awaits a replica with a longer log, it goes on to the later memberships, unless that log may replace them.
func (e *election) explain() string {
	memberships := e.log.electorate.memberships
	lacking := slices.IndexFunc(memberships, func(members membership) bool { return !members.quorum(e.log.electorate.limit, e.weighVotes(e.votes)) })
	for _, members := range memberships[max(lacking, 0):] {
		if reason := e.explainIn(members); reason != "" {
			return reason
		}
		if !e.longerLogsHaveOurMemberships() {
			break
		}
	}
	return "waiting for a replica with a longer log to campaign"
}

// longerLogsHaveOurMemberships reports whether all who have rejected us await the same change of membership as we do.
func (e *election) longerLogsHaveOurMemberships() bool {
	for _, r := range e.rejections {
		if r.Index != e.log.electorate.changeIndex || r.LogTerm != e.log.electorate.changeTerm {
			return false
		}
	}
	return true
}

// explainIn says why a membership can elect nobody. It returns "" if a replica with a longer log might be elected.
func (e *election) explainIn(members membership) string {
	var silent, unsure, lostDisks []string
	usable := 0
	for _, m := range members {
		switch vote := e.votes[m.Name]; {
		case m.Learner:
		case e.rejections[m.Name] != nil:
			usable++
			if state := e.rejections[m.Name].RejoinState; state == unproven || state == stranded { // our log is too short to weigh its proof
				unsure = append(unsure, m.Name)
			}
		case vote == nil:
			silent = append(silent, m.Name)
		case e.log.electorate.isSuspect(vote.ConfiguredMembers):
			return fmt.Sprintf("%s is told by --members of more members than this disk lists, so the disks may be old copies: "+
				"waiting for a master; if the cell really is that small, correct --members or %s", m.Name, vouchAdvice(m.Name))
		case vote.RejoinState == vouched && e.log.electorate.admitsAnotherSince(m, runInfoOf(vote).proof):
			return fmt.Sprintf("%s was vouched for before it had heard of another run of it: "+
				"if no copy of its directory is running, vouch for it again: %s", m.Name, vouchAdvice(m.Name))
		case e.weighVotes(e.votes)(m) == sure:
			usable++
		case vote.RejoinState != lost:
			usable++
			unsure = append(unsure, m.Name)
		default:
			lostDisks = append(lostDisks, m.Name)
		}
	}
	majority := members.majority()
	names := strings.Join(silent, ", ")
	switch {
	case usable+len(silent) < majority:
		return fmt.Sprintf("too many disks have lost data: without %s there is no majority of %d voters, so no master can be elected; "+
			"stop the replicas, save the best disk with 'bastion backup --data', and restore that", strings.Join(lostDisks, ", "), members.voters())
	case usable-len(unsure) >= majority:
	case usable >= majority && !e.log.electorate.limit.allowsDoubt(members):
		return startFirst(silent) + e.log.electorate.limit.describeWait(members, unsure)
	case usable >= majority && len(e.strandedAmong(unsure)) > 0:
		return startFirst(silent) + strandedDetail(e.strandedAmong(unsure), unsure)
	case len(silent) > 0 && usable >= majority:
		return fmt.Sprintf("waiting for %s: those that answer have restarted, and cannot show that their disks are current; "+
			"start the missing replicas or, if you know that no disk of the rest is an old one, %s", names, vouchAdvice(unsure...))
	case len(silent) > 0:
		return fmt.Sprintf("waiting for %s: too few replicas can vote", names)
	}
	return ""
}

// startFirst goes before the advice to vouch: a voter that is silent may have the proof that makes a vouch needless.
func startFirst(silent []string) string {
	if len(silent) == 0 {
		return ""
	}
	return fmt.Sprintf("waiting for %s: start the missing replicas if you can; meanwhile ", strings.Join(silent, ", "))
}

// strandedAmong returns those of some voters who have answered that they are stranded.
func (e *election) strandedAmong(names []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		return cmp.Or(e.votes[name], e.rejections[name]).GetRejoinState() != stranded
	})
}
