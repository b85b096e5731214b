package consensus

import (
	"errors"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// The rejoin rule (P7).
//
// A replica that restarts cannot know that its disk is current, so it starts
// unproven. It may have forgotten a term that it promised to respect, and
// entries that it acknowledged. A master replicates to it as to any other, but
// keeps it on the bench: nothing it acknowledges counts toward a commit. It is
// proven once it holds an entry that the master
//
//	(a) proposed after meeting this boot of it, and committed without it; or
//	(b) opened its term with, if this boot's vote helped to elect it.
//
// Either way a majority of sound disks were still in the master's term after
// the restart. Every election that the replica helped before is known to a
// majority (election.go sees to that), so none was for a later term. And it now
// holds all that the master had, which covers all that it acknowledged and that
// could still commit.
//
// With too few proven replicas for (a), elections count unproven voters at a
// discount: see sufficient in election.go.
//
// A disk is bad from when it forgets something, or is reported damaged, until
// its replica is proven.
// The rule is safe while no more than a minority are bad at once.

type standing = pb.PeerMessage_Standing

const (
	unproven = pb.PeerMessage_UNPROVEN
	proven   = pb.PeerMessage_PROVEN
	lost     = pb.PeerMessage_LOST // unproven, and known to be bad
)

// The log's Meta remembers a loss, which a further restart would hide.
const (
	metaLost  = "lost"
	metaWhole = "whole"
)

func (n *Node) meta() []byte {
	if n.standing == lost && !n.mended {
		return []byte(metaLost)
	}
	return []byte(metaWhole)
}

// prove makes the replica proven. A lost one must first durably cease to be
// lost: if a crash undid that, it would claim a place among the bad disks that
// another may since have taken.
func (n *Node) prove(why string) {
	switch {
	case n.standing == unproven:
		n.becomeProven(why)
	case n.standing == lost && !n.mended:
		n.mended = true
		n.write(Write{Meta: n.meta(), Sync: true}).then = func(clock.Instant) { n.becomeProven(why) }
	}
}

func (n *Node) becomeProven(why string) {
	n.standing = proven
	n.notice("proven: %s", why)
}

// Vouch takes an operator's word that this replica's disk has forgotten
// nothing, for a cell that is waiting for replicas that will not return. If the
// word is wrong, acknowledged writes may be lost.
func (n *Node) Vouch() error {
	if n.position.Index == 0 {
		return errors.New("this replica's disk is empty, so there is nothing to vouch for: vouch for the others, or restore a backup")
	}
	n.prove("an operator vouches for its disk")
	return nil
}

// probation is the master's record of one boot of a follower.
type probation struct {
	boot    uint64 // zero until the follower is first heard in this term
	met     uint64 // the round that began when we met this boot
	benched bool   // its acknowledgements do not count
	bar     uint64 // while benched, the entry that it must hold
	elector bool   // this boot helped to elect us
	proven  bool   // it has said so itself, and so no restart will find it lost
}

// address completes a message from the master.
func (m *master) address(msg *pb.PeerMessage) {
	if f := m.followers[msg.To]; f != nil {
		msg.Round, msg.ToBoot, msg.Proven = m.round, f.boot, f.boot != 0 && !f.benched
	}
}

// recognise reports whether a reply comes from f's latest boot that we know of.
// Boots are random, so the echoed round puts them in order: one that answers a
// round begun after we met another is the later of the two.
func (n *Node) recognise(now clock.Instant, f *follower, msg *pb.PeerMessage) bool {
	if msg.FromBoot == f.boot {
		return true
	}
	if msg.Round < f.met {
		return false
	}
	n.drain(now) // what raft has prepared for the old boot must be addressed to it
	n.meet(f, msg, n.master.last+1)
	return true
}

func (n *Node) meetVoter(f *follower, vote *pb.PeerMessage) {
	n.meet(f, vote, n.master.last)
	f.elector = vote.Standing != lost
}

// meet starts afresh with the boot of f that sent msg.
func (n *Node) meet(f *follower, msg *pb.PeerMessage, bar uint64) {
	restarted := f.boot != 0
	n.master.round++
	f.probation = probation{boot: msg.FromBoot, met: n.master.round, bar: bar}
	f.match, f.retryAt = 0, 0
	if restarted || msg.Standing != proven {
		// Raft never lowers what it believes a follower to hold, except by
		// forgetting the follower altogether.
		f.benched = true
		n.configureRaft()
		n.changeRaft(raftpb.ConfChangeRemoveNode, idOf(f.name))
		n.configureRaft()
	}
}

// vouchedFor reports whether a majority has been seen in our term since f's boot began.
func (n *Node) vouchedFor(f *follower) bool { return f.elector || n.commit >= f.bar }

// reviewProbation takes f off the bench once it is proven.
func (n *Node) reviewProbation(now clock.Instant, f *follower, claimed standing) {
	f.proven = f.proven || claimed == proven
	if f.benched && (claimed == proven || n.vouchedFor(f) && f.match >= f.bar) {
		f.benched = false
		n.configureRaft()
		n.observe(now)
		n.raft.Tick() // a heartbeat tells it so
	}
}
