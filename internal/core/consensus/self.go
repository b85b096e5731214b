package consensus

import (
	"cmp"
	"slices"

	"github.com/tallowmere/bastion/internal/pb"
)

// A localReplica is who this replica is and where it stands: all that it says of
// itself in the messages that it sends.
type localReplica struct {
	listening listeningClock

	name     string
	raftID   uint64 // see idOf
	identity identity
	runInfo
	repaired bool // it was lost, and the Write that says otherwise is under way or done
	inDoubt  bool // see Node.SetInDoubt
	diskFull bool // see Node.SetDiskFull

	once []identity // the members whose data its disk shows that it has had

	keepsHistory     bool // see Node.KeepHistory
	guardsSoleVoters bool // see Node.GuardSoleVoters

	// These are raft's, as of the last call to Node.observe.
	term    uint64
	leading bool // exactly while Node.leader is not nil
}

// An identity says which member of which cell a replica is (P13). Operators use
// names again, so every message carries the ids of the cell, the sender and the
// addressee, and one that is meant for another cell or member is refused.
//
// A replica with an empty disk has no identity. It takes the one by which a
// master first calls on its run, and keeps that for as long as it keeps its disk.
// A master does that only once it has committed the run's admission.
type identity struct{ cell, member uint64 }

// meta returns what the log keeps beside the entries. It remembers a loss, which
// a further restart would hide, and the founding, which the store may not yet have.
func (s *localReplica) meta(f founding, counts silences) *pb.PeerIdentity {
	return &pb.PeerIdentity{
		Cell: s.identity.cell, Member: s.identity.member,
		Founding: f.proto(), Lost: s.state == lost && !s.repaired, Silences: counts,
	}
}

func (s *localReplica) wellFormed(msg *pb.PeerMessage) bool {
	return msg.GetTo() == s.name && msg.From != "" && idOf(msg.From) != s.raftID && msg.FromRun != 0 &&
		(msg.Term != 0 || msg.Kind == pb.PeerMessage_REFUSAL) && max(msg.Term, msg.Index, msg.Commit, msg.RejectHint) <= maxCounter
}

func (s *localReplica) message(kind pb.PeerMessage_Kind, to peer, term uint64) *pb.PeerMessage {
	return &pb.PeerMessage{
		Kind: kind, Term: term, Cell: s.identity.cell,
		From: s.name, FromId: s.identity.member, FromRun: s.run,
		To: to.name, ToId: to.id, ToRun: to.run,
		RejoinState: s.state, ProofIndex: s.proof.index, ProofTerm: s.proof.term, ConfiguredMembers: s.listed,
		Identified: s.state == lost && !s.anonymous, SupportsVersion7: true, // release 0.8 hangs up without it
	}
}

// reply begins the answer to a request. A replica that does not know who it is
// answers as the member that it was asked as; all that it can say is that it is lost.
func (s *localReplica) reply(kind pb.PeerMessage_Kind, request *pb.PeerMessage, term uint64) *pb.PeerMessage {
	msg := s.message(kind, senderOf(request), term)
	msg.Cell, msg.FromId = cmp.Or(msg.Cell, request.Cell), cmp.Or(msg.FromId, request.ToId)
	msg.Identified = s.state == lost && !s.isAnonymousTo(request)
	return msg
}

// isAnonymousTo reports whether nothing shows that this replica is the member whom a request is for.
func (s *localReplica) isAnonymousTo(request *pb.PeerMessage) bool {
	return s.anonymous && !slices.Contains(s.once, identity{request.Cell, request.ToId}) // mutant:vouch-isAnonymousTo
}

// A MemberID names a member of a cell.
type MemberID struct{ Cell, Member uint64 }

// MemberIDIn returns the member whose log has that Meta. It reports false if that names none.
func MemberIDIn(meta []byte) (MemberID, bool) {
	var saved pb.PeerIdentity
	err := saved.UnmarshalVT(meta)
	return MemberID{saved.Cell, saved.Member}, err == nil && saved.Cell != 0 && saved.Member != 0
}
