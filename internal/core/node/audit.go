package node

// At each audit every replica hashes the same part of its state, and sends the
// hash, in a digest, to all the others. Each judges only itself, so the master is
// no arbiter. From the voters' hashes that it has received, a replica concludes (V4):
//
//	a majority share its hash                  it goes on
//	a majority share another, and one of them  its state is damaged: it sets its data
//	runs the same program                      aside, and is repaired
//	a majority share another, and all of them  the programs may differ in a way that no version
//	run other programs                         covers, and it may be the right one: it halts
//	no hash can reach a majority               it halts, and so do all that it tells
//	too few have answered                      it does not serve while as many share
//	                                           some other hash as share its own
//
// In that last case it is in doubt. A doubt ends when more digests of that audit come. They may
// never come, so it also ends when later audits have gone round the whole state and raised no other.

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/consensus"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

// audit tells the others what we made of the audit in an entry.
func (n *Node) audit(now clock.Instant, e consensus.Entry, a *pb.Audit) {
	digest := &pb.PeerDigest{Index: e.Index, Hash: n.state.Audit(a), Program: n.audits.program, Space: n.spaces.report(n.consensus.LogRoom())}
	n.broadcast(digest)
	n.spaces.audits++
	n.spaces.record(n.cfg.Consensus.Name, digest)
	n.spaces.share(n.consensus, n.master)
	n.actOnAudit(now, n.audits.addOwn(digest, e.Voters(), a, n.state))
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

// addOwn takes this replica's digest of an audit that it has just applied to st. It returns what evaluate does.
func (as *auditor) addOwn(digest *pb.PeerDigest, voters []string, a *pb.Audit, st *state.State) error {
	record := as.at(digest.Index)
	record.own, record.voters, record.progress = digest, voters, as.progress
	record.digests[as.name] = digest
	if st.AuditedAll() {
		as.progress.passes++
	}
	for _, token := range a.Sessions {
		if sess := st.Session(token); sess != nil {
			as.progress.sessions++
			as.lastSession = sess.ID
		}
	}
	return as.evaluate(record, st.Sessions.Len())
}

// add takes another replica's digest. It returns what evaluate does.
func (as *auditor) add(from string, d *pb.PeerDigest, sessions int) error {
	if d.NoMajority {
		return as.haltCell(d.Index, "says "+from)
	}
	record := as.at(d.Index)
	if proto.Equal(record.digests[from], d) {
		return nil // a repeat must not raise again a doubt that later audits have ended
	}
	record.digests[from] = d
	return as.evaluate(record, sessions)
}

// evaluate applies the table above to the digests of one audit, in a state that has so many
// sessions. It returns ErrDiverged or ErrDisputed if the replica must stop.
func (as *auditor) evaluate(a *auditRecord, sessions int) error {
	if a.own == nil {
		return nil
	}
	if !a.differs() {
		as.endOldDoubts(a, sessions)
		return nil
	}
	if !a.counted {
		a.counted = true
		as.disagreements++
	}
	agreeing, differing, unheard := a.sides()
	majority := len(a.voters)/2 + 1
	runsOurProgram := func(d *pb.PeerDigest) bool { return proto.Equal(d.Program, as.program) }
	switch {
	case len(differing) >= majority && slices.ContainsFunc(differing, runsOurProgram):
		return fmt.Errorf("%w: at log entry %d the hashes are %v", ErrDiverged, a.own.Index, a)
	case len(differing) >= majority:
		return fmt.Errorf("%w: at log entry %d this one was outvoted by replicas that run another release (%v)", ErrDisputed, a.own.Index, a)
	case max(len(agreeing), len(differing))+unheard < majority:
		return as.haltCell(a.own.Index, a.String())
	case len(differing) >= max(len(agreeing), 1):
		as.raiseDoubt(a)
	default:
		delete(as.doubts, a.own.Index)
		as.endOldDoubts(a, sessions)
	}
	return nil
}

// endOldDoubts ends those that the audits have gone all round since, given one in which
// another replica shares our hash. Had the difference lasted, there would be a newer doubt.
func (as *auditor) endOldDoubts(agreed *auditRecord, sessions int) {
	if len(agreed.digests) < 2 {
		return
	}
	latest := agreed.progress
	maps.DeleteFunc(as.doubts, func(_ uint64, doubt *auditRecord) bool {
		then := doubt.progress
		return latest.passes > then.passes+1 && latest.sessions >= then.sessions+2*sessions
	})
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
		return as.noMajority
	}
	if a := as.nextToRepeat(); a != nil {
		return a.own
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
