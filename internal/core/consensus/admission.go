package consensus

import (
	"maps"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallowmere/bastion/internal/pb"
)

type rejoinState = pb.PeerMessage_RejoinState

const (
	unproven = pb.PeerMessage_UNPROVEN
	proven   = pb.PeerMessage_PROVEN
	lost     = pb.PeerMessage_LOST     // unproven, and known to be bad
	vouched  = pb.PeerMessage_VOUCHED  // taken as proven on an operator's word, until it really is
	stranded = pb.PeerMessage_STRANDED // unproven, and an earlier run's proof may still stand: see witness.go
)

// An admission is an entry of the log that names the run which speaks for a member.
type admission struct{ run, index, term uint64 }

func (a admission) isAfter(other admission) bool {
	return a.term > other.term || a.term == other.term && a.index > other.index
}

// admissions holds members' last admissions, by their ids. It is never changed in place.
type admissions map[uint64]admission

// after returns the admissions that follow e, which is one.
func (as admissions) after(e *raftpb.Entry) (admissions, error) {
	var m pb.PeerAdmission
	if err := m.UnmarshalVT(e.Data[1:]); err != nil {
		return nil, err
	}
	next := admissions{}
	maps.Copy(next, as)
	next[m.Member] = admission{run: m.Run, index: e.GetIndex(), term: e.GetTerm()}
	return next, nil
}

// of returns the admissions of the given members only.
func (as admissions) of(members membership) admissions {
	kept := admissions{}
	for _, m := range members {
		if a, ok := as[m.ID]; ok {
			kept[m.ID] = a
		}
	}
	return kept
}

func (as admissions) proto() []*pb.PeerAdmission {
	var list []*pb.PeerAdmission
	for _, id := range slices.Sorted(maps.Keys(as)) {
		list = append(list, &pb.PeerAdmission{Member: id, Run: as[id].run, Index: as[id].index, Term: as[id].term})
	}
	return list
}

func admissionsFrom(list []*pb.PeerAdmission) admissions {
	as := admissions{}
	for _, a := range list {
		as[a.GetMember()] = admission{run: a.GetRun(), index: a.GetIndex(), term: a.GetTerm()}
	}
	return as
}

// A runInfo is what a run says of itself.
type runInfo struct {
	run   uint64 // never zero
	state rejoinState
	// proof is the last admission that proved it, and is committed. For a run that
	// is vouched for, it is instead the latest entry that the run then knew of.
	// proof.run is always this run, though an inherited admission names an earlier one.
	proof admission
	// listed is Config.Listed while it is unproven or lost, and nil afterwards.
	listed []string
	// anonymous is set while its disk is empty, unless an operator has said that it is still a member: see vouch.go.
	anonymous bool
}

func (c runInfo) equal(other runInfo) bool {
	return c.run == other.run && c.state == other.state && c.proof == other.proof && c.anonymous == other.anonymous
}

func runInfoOf(msg *pb.PeerMessage) runInfo {
	c := runInfo{run: msg.FromRun, state: msg.RejoinState, listed: msg.ConfiguredMembers}
	c.anonymous = c.state == lost && !msg.Identified
	if msg.ProofIndex != 0 {
		c.proof = admission{run: msg.FromRun, index: msg.ProofIndex, term: msg.ProofTerm}
	}
	return c
}

// provenBy reports whether a is the very entry that proved the run. That it was
// proven by an earlier one is not enough: another run may have come in between.
func (c runInfo) provenBy(a admission) bool {
	return c.state == proven && a.index != 0 && c.proof.index == a.index && c.proof.term == a.term // mutant:identity-provenBy
}

// admittedBy reports whether a names the run, or one whose proof it has inherited.
func (c runInfo) admittedBy(a admission) bool { return c.run != 0 && c.run == a.run || c.provenBy(a) } // mutant:witness-admittedBy
