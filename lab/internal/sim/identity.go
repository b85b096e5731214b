package sim

import (
	"slices"

	"github.com/tallowmere/bastion/internal/core/consensus"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
)

// The oracle for P13. A lost write shows in the ledger, and a second master that
// serves shows in its office. Here are the faults that come before those: two
// leaders of one term, an id used twice, and one cell that takes part in another.

// checkCell holds a replica to the id of the cell whose directory it has, which no other cell may share.
func (r *replica) checkCell() {
	id := r.node.Cell()
	switch {
	case r.disk.reinitialized && id != r.cell: // if each member is prepared again in turn, one may found a cell that nobody else is in
	case r.disk.reinitialized:
		r.fail("P13", "%s was prepared to found a new cell, and has joined this one", r.name)
	case id == 0 || id == r.cell:
	case r.neighbour != nil && id == r.neighbour.cell:
		r.fail("P13", "%s has the id of the other cell", r.name)
	case r.cell != 0:
		r.fail("P13", "%s takes itself for a replica of cell %s, not %s", r.name, pb.CellID(id), pb.CellID(r.cell))
	default:
		r.cell = id
	}
}

// checkMessage takes each message that a replica sends to another.
func (r *replica) checkMessage(m *pb.PeerMessage) {
	if r.id == 0 && m.FromRun != 0 { // pongs and probes name no run of their sender's
		r.id, r.runs[m.FromRun] = m.FromRun, r.world
	}
	r.followProof(m)
	if asker := r.runs[m.ToRun]; asker != nil && asker != r.world {
		r.checkAnswerToOtherCell(m, asker)
	}
	switch m.Kind {
	case pb.PeerMessage_VOTE:
		r.countVote(candidacy{m.FromRun, m.Term}, m)
	case pb.PeerMessage_VOTE_REPLY:
		r.countVote(candidacy{m.ToRun, m.Term}, m)
	case pb.PeerMessage_TIMEOUT_NOW, pb.PeerMessage_RESIGN:
		r.ledger.released[m.Term] = m.Released
		r.noteRelease(m)
	case pb.PeerMessage_APPEND, pb.PeerMessage_HEARTBEAT:
		r.checkLeader(m)
	default:
	}
}

// followProof notes the admission by which a run says that it is proven.
func (r *replica) followProof(m *pb.PeerMessage) {
	proof := admission{position{m.ProofIndex, m.ProofTerm}, m.FromRun}
	if m.RejoinState != pb.PeerMessage_PROVEN {
		return
	}
	r.vouched = false // even if the admission is the one that had proven it before the vouch
	if proof == r.proof {
		return
	}
	r.checkCaughtUp() // whatever its disk, and even if its status says that it is refused
	if r.proof.index != 0 {
		r.reach(OriginalReadmitted)
	} else if slices.ContainsFunc(r.replicas, func(other *replica) bool { return other != r && other.up && other.disk.id == m.FromId }) {
		r.reach(CopyProven)
	}
	r.proof = proof
}

func (r *replica) checkAnswerToOtherCell(m *pb.PeerMessage, asker *world) {
	switch {
	case m.Kind == pb.PeerMessage_INTRODUCE: // a founder asks anybody who calls
	case m.Kind != pb.PeerMessage_REFUSAL:
		r.fail("P13", "%s answers a replica of the other cell with %v", r.name, m.Kind)
	case r.abandoned || asker.abandoned:
		r.reach(EarlierCellRefused)
	default:
		r.reach(OtherCellRefused)
	}
}

func (r *replica) countVote(c candidacy, m *pb.PeerMessage) {
	if m.Reject || m.RejoinState == pb.PeerMessage_LOST {
		return
	}
	if r.memberHistory.votes[c] == nil {
		r.memberHistory.votes[c] = map[uint64]bool{}
	}
	r.memberHistory.votes[c][m.FromId], r.memberHistory.voted[r.member] = true, max(r.memberHistory.voted[r.member], m.Term)
}

// checkLeader allows one run to lead each term. It must have had the votes of a
// majority of each membership in its log that it has yet to apply.
func (r *replica) checkLeader(m *pb.PeerMessage) {
	switch leader := r.memberHistory.leaders[m.Term]; {
	case leader == m.FromRun:
		return
	case leader != 0:
		r.fail("P13", "%s is the second master of term %d", r.name, m.Term)
	}
	r.memberHistory.leaders[m.Term] = m.FromRun
	r.noteElection()
	voted := func(voter consensus.Member) bool {
		return voter.ID == m.FromId || r.memberHistory.votes[candidacy{m.FromRun, m.Term}][voter.ID]
	}
	for index := max(r.status.Applied, r.log.base) + 1; index <= r.log.last(); index++ {
		e := r.log.at(index)
		if members, ok := membershipIn(e); ok && e.GetTerm() < m.Term && members.count(voted) < members.majority() {
			r.fail("P13", "%s leads term %d without the votes of a majority of %v", r.name, m.Term, members)
		}
	}
}

// checkChange takes a membership that has just been committed.
func (l *ledger) checkChange(members membership) {
	l.reach(MembersChanged)
	l.note("the members of %scell are now %v", l.prefix, members)
	for _, m := range members {
		if l.memberHistory.members.find(m.Name).ID == m.ID {
			continue
		}
		if l.memberHistory.used[m.ID] {
			l.fail("P13", "%s is added with the id of an earlier member", m.Name)
		}
		if slices.ContainsFunc(l.named(m.Name), func(r *replica) bool { return r.up && l.memberHistory.used[r.disk.id] }) {
			l.reach(NameReused)
		}
	}
	if members.count(l.isBad) > 0 {
		l.reach(ChangedWithBadDisk)
	}
	before := l.memberHistory.members
	switch voters := members.voters(); {
	case !l.mayHaveVoters(voters):
		l.fail("P10", "the cell has %d voters, so one failure fewer stops it: %v", voters, members)
	case voters == before.voters()+1:
		l.reach(GrewByOne)
	case voters == before.voters()-1:
		l.reach(ShrankByOne)
	case voters > before.voters():
		l.reach(GrewByTwo)
	case voters < before.voters():
		l.reach(ShrankByTwo)
	case members.count(func(m consensus.Member) bool { return before.find(m.Name).Learner }) > 0:
		l.reach(Swapped)
	}
}

// welcome is the handshake of a proxy with a replica. An embedded proxy names no
// cell in it, and leaves it to its relay to tell whose the replica is.
func (r *replica) welcomes(p *proxy) bool {
	hello := &pb.Hello{}
	if p.host == nil {
		hello.CellId = p.relay.Cell()
	}
	if wire.CheckCell(&pb.Welcome{CellId: r.node.Cell()}, hello) != nil {
		r.reach(ProxyRefused)
		return false
	}
	if r.world != p.serves {
		r.reach(ProxyMetOtherCell)
	}
	return true
}

// welcomes answers a client's hello, which names a cell by its id or is zero.
func (p *proxy) welcome(c *client, named uint64) *pb.Welcome {
	w := &pb.Welcome{CellId: p.relay.Cell(), NoMaster: p.relay.NoMaster()}
	switch w.Error = wire.CheckCell(w, &pb.Hello{CellId: named}); {
	case w.CellId == 0:
		w.Error = refusal
	case w.Error != nil:
		p.reach(SessionRefused)
	case p.serves == c.world:
		w.Ancestors = []uint64{simulatedAncestor}
	case c.cellID != 0:
		p.fail("P13", "%s takes the session of %s, which another cell opened", p.name, c.name)
	}
	return w
}

// checkServes holds a proxy to passing its clients' traffic to its own cell only.
func (p *proxy) checkServes(to *replica, batch *pb.Uplink) {
	if batch.Epoch != 0 && to.world != p.serves {
		p.fail("P13", "%s takes %s, of the other cell, for its master", p.name, to.name)
	}
}
