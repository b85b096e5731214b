package consensus

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// The rejoin rule (P7, and P13 for copies).
//
// A disk may have been rolled back or copied, and nothing on it can show that.
// So what we trust is not a disk but a run: one start of a replica's process,
// which has a random id and, for as long as it lives, forgets nothing.
//
// The log says which run speaks for each member. When a master meets a new run,
// it proposes an admission: an entry that names it. The run is proven once it
// holds that entry, and has entered the term of a master which says that the
// entry is committed. By then it has all that the member ever acknowledged and
// that could still commit, and no election that the member helped was for a
// later term. An admission also ends the say of the member's earlier runs, which
// matters if one is still alive, as when a directory was copied.
//
// The admission is committed by the other members' proven runs. If there are too
// few of those, as after a restart of the whole cell, it takes every voter:
// see quorum.go.
//
// A run may also inherit the proof of the one before it: see witness.go.
//
// A member's disk is bad from when it forgets something, is reported damaged, or
// is copied, until its last admitted run is proven and its other runs have stopped.
// The rule is safe while no more than a minority are bad at once.

type standing = pb.PeerMessage_Standing

const (
	unproven = pb.PeerMessage_UNPROVEN
	proven   = pb.PeerMessage_PROVEN
	lost     = pb.PeerMessage_LOST    // unproven, and known to be bad
	vouched  = pb.PeerMessage_VOUCHED // taken as proven on an operator's word, until it really is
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

// A claim is what a run says of itself.
type claim struct {
	run      uint64 // never zero
	standing standing
	// proof is the last admission that proved it, and is committed. For a run that
	// is vouched for, it is instead the latest entry that the run then knew of.
	// proof.run is always this run, though an inherited admission names an earlier one.
	proof admission
	// listed is Config.Listed while it is unproven or lost, and nil afterwards.
	listed []string
}

func (c claim) equal(other claim) bool {
	return c.run == other.run && c.standing == other.standing && c.proof == other.proof
}

func claimOf(msg *pb.PeerMessage) claim {
	c := claim{run: msg.FromRun, standing: msg.Standing, listed: msg.Listed}
	if msg.ProofIndex != 0 {
		c.proof = admission{run: msg.FromRun, index: msg.ProofIndex, term: msg.ProofTerm}
	}
	return c
}

// provenBy reports whether a is the very entry that proved the run. That it was
// proven by an earlier one is not enough: another run may have come in between.
func (c claim) provenBy(a admission) bool {
	return c.standing == proven && a.index != 0 && c.proof.index == a.index && c.proof.term == a.term
}

// admittedBy reports whether a names the run, or one whose proof it has inherited.
func (c claim) admittedBy(a admission) bool { return c.run != 0 && c.run == a.run || c.provenBy(a) }

// isProven reports whether our own vote is sure, going by our own log.
func (n *Node) isProven() bool {
	return n.electorate.weighVote(Member{ID: n.identity.member}, n.claim) == sure
}

// proveIfAdmitted proves this run if its member's last admission names it, and
// the master of our term, which may be ourselves, has committed that far.
func (n *Node) proveIfAdmitted(commit uint64) {
	last := n.electorate.admissions[n.identity.member]
	if last.run != n.run || last.index > commit || last == n.proving {
		return
	}
	n.proving = last
	n.prove(claim{run: n.run, standing: proven, proof: last}, fmt.Sprintf("this run was admitted by log entry %d", last.index))
}

// prove makes c this run's claim once the log so far is durable, and no longer marked
// as lost. If a crash could bring the mark back, the replica would claim a place
// among the bad disks that another may since have taken.
func (n *Node) prove(c claim, why string) {
	n.mended = true
	n.write(Write{Meta: n.meta(), Sync: true, proof: &c}).then = func(clock.Instant) {
		n.claim = c
		n.notice("proven: %s", why)
	}
}

// Vouch takes an operator's word that this replica's disk has forgotten nothing
// and that no copy of it is running, for a cell that is waiting for replicas that
// will not return. If the word is wrong, acknowledged writes may be lost.
func (n *Node) Vouch(now clock.Instant) error {
	switch refusal := n.refusal(now); {
	case refusal != "":
		return fmt.Errorf("this replica cannot be vouched for: %s", refusal)
	case n.founding():
		return fmt.Errorf("there is nothing to vouch for yet: %s", n.foundingDetail())
	case n.position.Index == 0 || n.identity.member == 0:
		return errors.New("this replica's data is gone, so there is nothing to vouch for: vouch for the others if they are " +
			"a majority, or else save the best disk with 'bastion backup --data' and restore that")
	}
	n.proving = admission{} // so that the next commit puts a proof in place of the word
	n.hearOfEntry(n.tail.last(), n.tail.lastTerm())
	word := admission{run: n.run, index: n.heardOf.index, term: n.heardOf.term}
	n.prove(claim{run: n.run, standing: vouched, proof: word}, "an operator vouches for its disk")
	return nil
}

// hearOfEntry notes that an entry exists, so that an operator's word may cover it.
func (n *Node) hearOfEntry(index, term uint64) {
	if entry := (admission{index: index, term: term}); entry.isAfter(n.heardOf) {
		n.heardOf = entry
	}
}

// admitRuns proposes an admission for each run that needs one, the master's own included.
func (n *Node) admitRuns(now clock.Instant) {
	n.admit(now, n.identity.member, n.claim)
	for _, f := range n.followers() {
		n.admit(now, f.id, f.claim)
	}
}

// admit proposes that a run speak for a member, unless the log says so already. If
// the master is too busy, a later tick tries again.
func (n *Node) admit(now clock.Instant, member uint64, c claim) {
	if c.run == 0 || c.admittedBy(n.electorate.admissions[member]) || n.master.handover != nil {
		return
	}
	if n.propose(now, tagAdmission, pb.Encode(&pb.PeerAdmission{Member: member, Run: c.run})) {
		n.master.round++
		n.drain(now) // so that it is in the electorate before anything more is counted
	}
}

// address completes a message from the master.
func (m *master) address(msg *pb.PeerMessage) {
	if f := m.followers[msg.To]; f != nil {
		msg.Round, msg.ToRun = m.round, f.run
	}
}

// recognise reports whether a reply comes from f's latest run that we know of.
// Runs are random, so the echoed round puts them in order: one that answers a
// round begun after we met another is the later of the two.
func (n *Node) recognise(now clock.Instant, f *follower, msg *pb.PeerMessage) bool {
	if msg.FromRun == f.run {
		return true
	}
	if msg.Round < f.met {
		return false
	}
	n.drain(now) // what raft has prepared for the old run must be addressed to it
	if f.run != 0 {
		// Raft never lowers what it believes a follower to hold, except by
		// forgetting the follower altogether.
		n.changeRaft(raftpb.ConfChangeRemoveNode, idOf(f.name))
		n.configureRaft()
	}
	n.master.round++
	f.claim, f.met, f.echo, f.match, f.retryAt = claimOf(msg), n.master.round, 0, 0, 0
	return true
}
