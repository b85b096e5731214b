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
	"cmp"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/consensus"
	"github.com/tallowmere/bastion/internal/pb"
)

// audit tells the others what we made of the audit in an entry.
func (n *Node) audit(now clock.Instant, e consensus.Entry, a *pb.Audit) {
	digest := &pb.PeerDigest{Index: e.Index, Hash: n.state.Audit(a), Program: n.program, Space: n.spaces.report(n.consensus.LogRoom())}
	n.broadcast(digest)
	n.spaces.audits++
	n.spaces.hear(n.cfg.Consensus.Name, digest)
	n.shareSpace()
	record := n.audits.at(e.Index)
	record.own, record.voters, record.progress = digest, e.Voters(), n.audits.progress
	record.digests[n.cfg.Consensus.Name] = digest
	n.noteProgress(a)
	n.judge(now, record)
}

// noteProgress records how far an audit that has just been applied has got.
func (n *Node) noteProgress(a *pb.Audit) {
	if n.state.AuditedAll() {
		n.audits.progress.tours++
	}
	for _, token := range a.Sessions {
		if sess := n.state.Session(token); sess != nil {
			n.audits.progress.sessions++
			n.audits.lastSession = sess.ID
		}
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

func (n *Node) hearDigest(now clock.Instant, from string, d *pb.PeerDigest) {
	if d.NoMajority {
		n.haltCell(now, d.Index, "says "+from)
		return
	}
	n.spaces.hear(from, d)
	record := n.audits.at(d.Index)
	if proto.Equal(record.digests[from], d) {
		return // a repeat must not raise again a doubt that later audits have ended
	}
	record.digests[from] = d
	n.judge(now, record)
}

// judge acts on the digests of one audit, as the table above says.
func (n *Node) judge(now clock.Instant, a *auditRecord) {
	if a.own == nil {
		return
	}
	if !a.differs() {
		n.endOldDoubts(a)
		return
	}
	if !a.counted {
		a.counted = true
		n.audits.disagreements++
	}
	allies, rivals, unheard := a.sides()
	majority := len(a.voters)/2 + 1
	runsOurProgram := func(d *pb.PeerDigest) bool { return proto.Equal(d.Program, n.program) }
	switch {
	case len(rivals) >= majority && slices.ContainsFunc(rivals, runsOurProgram):
		n.diverge(now, fmt.Errorf("%w: at log entry %d the hashes are %v", ErrDiverged, a.own.Index, a))
	case len(rivals) >= majority:
		n.Halt(now, fmt.Errorf("%w: at log entry %d this one was outvoted by replicas that run another release (%v)", ErrDisputed, a.own.Index, a))
	case max(len(allies), len(rivals))+unheard < majority:
		n.haltCell(now, a.own.Index, a.String())
	case len(rivals) >= max(len(allies), 1):
		n.audits.raiseDoubt(a)
	default:
		delete(n.audits.doubts, a.own.Index)
		n.endOldDoubts(a)
	}
}

// endOldDoubts ends those that the audits have gone all round since, given one in which
// another replica shares our hash. Had the difference lasted, there would be a newer doubt.
func (n *Node) endOldDoubts(agreed *auditRecord) {
	if len(agreed.digests) < 2 {
		return
	}
	now := agreed.progress
	maps.DeleteFunc(n.audits.doubts, func(_ uint64, doubt *auditRecord) bool {
		then := doubt.progress
		return now.tours > then.tours+1 && now.sessions >= then.sessions+2*n.state.SessionCount()
	})
}

// haltCell halts this replica, which then tells the others to do the same.
func (n *Node) haltCell(now clock.Instant, index uint64, evidence string) {
	n.audits.verdict = &pb.PeerDigest{Index: index, NoMajority: true}
	n.Halt(now, fmt.Errorf("%w: at log entry %d no majority can agree (%s)", ErrDisputed, index, evidence))
}

// repeatDigests reaches the replicas that missed a digest which matters, or were away.
func (n *Node) repeatDigests(now clock.Instant) {
	if now < n.audits.repeatAt {
		return
	}
	n.audits.repeatAt = now.Add(pb.Heartbeat)
	if n.audits.verdict != nil {
		n.broadcast(n.audits.verdict)
	} else if a := n.audits.nextToRepeat(); a != nil {
		n.broadcast(a.own)
	}
}

// yieldIfInDoubt hands over if this master has been in doubt for an election
// timeout. Another replica may have more on its side, or have missed no digest.
func (n *Node) yieldIfInDoubt(now clock.Instant) {
	if n.master == nil || !n.audits.inDoubt() {
		n.audits.yieldAt = now.Add(cmp.Or(n.cfg.Consensus.ElectionTimeout, consensus.DefaultElectionTimeout))
	} else if now >= n.audits.yieldAt {
		noNote := func() []byte { return nil }                                       // it would come from the state that is in doubt
		_ = n.consensus.Resign(now, "its state was in doubt after an audit", noNote) // if nobody can take over, the audits go on
	}
}
