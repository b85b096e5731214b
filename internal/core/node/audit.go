package node

// At each audit every replica hashes the same part of its state, and sends the
// hash, in a digest, to all the others. Each judges only itself, so the master is
// no arbiter.
//
// A state that came by snapshot is a copy: it is wrong wherever its source was, so its hash is
// no second opinion. Any other state is an original. The weight of a hash is the number of
// originals that have it, or one if only copies do. From the voters' hashes that it has
// received, a replica concludes (V4):
//
//	a majority, all originals, share another   its state is damaged: it sets its data
//	hash, and one runs the same program        aside, and is repaired
//	the same, but all of them run other        the programs may differ in a way that no version
//	programs                                   covers, and it may be the right one: it halts
//	no hash can reach a majority               it halts, and so do all that it tells
//	another hash weighs as much as its own     it is in doubt: it neither serves nor is copied
//	its own hash weighs most                   it goes on
//
// A doubt ends when more digests of that audit tip the balance, or a snapshot replaces the state.
// Otherwise it ends, as being a copy does, when later audits have confirmed the whole state:
// see confirmation.go. Both are kept on disk. model/copies checks these rules.

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/consensus"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

// audit tells the others what we made of the audit in an entry.
func (n *Node) audit(now clock.Instant, e consensus.Entry, a *pb.Audit) {
	digest := &pb.PeerDigest{
		Index: e.Index, Hash: n.state.Audit(a), Copied: n.audits.copied, // mutant:V4-audit
		Program: n.audits.program, Space: n.spaces.report(n.consensus.LogRoom()),
		HoldsVersionFor: int64(n.raiser.holdsFor(now)),
	}
	n.raiseIfDue(e.Index)
	n.broadcast(digest)
	n.spaces.audits++
	n.spaces.record(n.cfg.Consensus.Name, digest)
	n.spaces.share(n.consensus, n.state, n.master)
	n.actOnAudit(now, n.audits.addOwn(n.consensus.MemberID(), digest, e.Voters(), a, n.state))
}

// actOnAudit stops the node if the auditor has found cause to.
func (n *Node) actOnAudit(now clock.Instant, cause error) {
	switch {
	case errors.Is(cause, ErrDiverged):
		n.diverge(now, cause)
	case cause != nil:
		n.Halt(now, cause)
	}
}

func (n *Node) broadcast(d *pb.PeerDigest) {
	self := n.cfg.Consensus.Name
	for _, m := range n.consensus.Position().Members() {
		if m.Name != self {
			msg := n.consensus.Envelope(m)
			msg.Digest = d
			n.out.ToPeer(msg)
		}
	}
}

// addOwn takes the digest of an audit that this replica, the member with the given id, has just applied to st.
// It returns what evaluate does.
func (as *auditor) addOwn(id uint64, digest *pb.PeerDigest, voters []consensus.Member, a *pb.Audit, st *state.State) error {
	record := as.at(digest.Index)
	record.own, record.voters, record.progress = digest, voters, as.progress
	record.digests[memberKey{as.name, id}] = digest
	as.advance(a, st)
	return as.evaluate(record)
}

// add takes another replica's digest. It returns what evaluate does.
func (as *auditor) add(from memberKey, d *pb.PeerDigest) error {
	if d.NoMajority {
		return as.haltCell(d.Index, "says "+from.name)
	}
	record := as.at(d.Index)
	if proto.Equal(record.digests[from], d) {
		return nil // a repeat must not raise again a doubt that later audits have ended
	}
	record.digests[from] = d
	return as.evaluate(record)
}

// evaluate applies the table above to the digests of one audit.
// It returns ErrDiverged or ErrDisputed if the replica must stop.
func (as *auditor) evaluate(a *auditRecord) error {
	if a.own == nil {
		return nil
	}
	if a.differs() && !a.counted {
		a.counted = true
		as.disagreements++
	}
	ours, rival, largest, unheard := a.sides(as.program)
	majority := len(a.voters)/2 + 1
	switch {
	case rival.originals >= majority && rival.runsOurProgram:
		return fmt.Errorf("%w: at log entry %d the hashes are %v", ErrDiverged, a.own.Index, a)
	case rival.originals >= majority:
		return fmt.Errorf("%w: at log entry %d this one was outvoted by replicas that run another release (%v)", ErrDisputed, a.own.Index, a)
	case largest+unheard < majority: // mutant:V4-evaluate
		return as.haltCell(a.own.Index, a.String())
	case rival.weight() >= max(ours.weight(), 1):
		as.raiseDoubt(a)
		return nil
	}
	delete(as.doubts, a.own.Index)
	// Were every voter's agreement not enough, a cell whose states are mostly copies could never be confirmed.
	if ours.originals >= majority || ours.holders == len(a.voters) {
		as.confirm(a)
	}
	return nil
}

// haltCell returns why this replica halts, and has it tell the others to do the same from now on.
func (as *auditor) haltCell(index uint64, evidence string) error {
	as.noMajority = &pb.PeerDigest{Index: index, NoMajority: true}
	return fmt.Errorf("%w: at log entry %d no majority can agree (%s)", ErrDisputed, index, evidence)
}

// digestToRepeat returns a digest that matters, for the replicas that missed it or were away, or nil if none is due.
func (as *auditor) digestToRepeat(now clock.Instant) *pb.PeerDigest {
	if now < as.repeatAt {
		return nil
	}
	as.repeatAt = now.Add(pb.Heartbeat)
	if as.noMajority != nil {
		return as.noMajority // mutant:V4-digestToRepeat
	}
	if a := as.nextToRepeat(); a != nil {
		return a.own // mutant:V4-digestToRepeat-2
	}
	return nil
}

// shouldResign reports whether this replica has been both master and in doubt for resignAfter.
// Another replica may have more on its side, or have missed no digest.
func (as *auditor) shouldResign(now clock.Instant, isMaster bool) bool {
	if !isMaster || !as.inDoubt() {
		as.resignAt = now.Add(as.resignAfter)
		return false
	}
	return now >= as.resignAt
}
