package node

import (
	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/consensus"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/state"
)

// Written reports that a Write is done, with all before it.
func (n *Node) Written(now clock.Instant, w consensus.Write) {
	if w.Install {
		n.state, n.incoming, n.savedIndex = n.incoming, nil, w.Reset.Index
		n.audits.forget()
	}
	n.consensus.Written(now, w)
}

// save hands over the state's changes together with the position that they
// bring it to, so that no crash can part an entry from its effects.
func (n *Node) save(now clock.Instant) {
	if n.halted != nil {
		return // the position may be past entries that were not applied
	}
	if n.saving || n.incoming != nil || now < n.saveAt {
		return
	}
	if n.state.Rewriting() && !n.flush && now < n.saveAt.Add(maxSaveDelay) {
		return
	}
	if !n.state.PrepareChanges() {
		return // the next Settle goes on
	}
	if at := n.consensus.Position(); at.Index > n.savedIndex || n.flush {
		n.out.Save(Save{Position: at, Version: n.state.Version(), Changes: n.state.TakeChanges(), Flush: n.flush})
		n.saving, n.flush, n.savedIndex, n.saveAt = true, false, at.Index, now.Add(saveEvery)
	}
}

// Saved reports that the Save is done.
func (n *Node) Saved() {
	n.saving = false
	n.state.Saved()
}

// Durable reports how far the store would reach after a power cut.
func (n *Node) Durable(index uint64) { n.consensus.Durable(index) }

// OfferSnapshot offers a snapshot that is staged on disk, with the state that
// it holds. If it is accepted, a Write will install it; that must come after
// any Save that is under way.
func (n *Node) OfferSnapshot(now clock.Instant, header *pb.PeerMessage, at consensus.Position, st *state.State) bool {
	if n.halted != nil || !n.consensus.OfferSnapshot(now, header, at) {
		return false
	}
	n.incoming = st
	return true
}

// sendSnapshot lets no copy be made of a state that is in doubt. The copy would side
// with its source in the next audit, and the two could outvote a correct replica (V4).
func (n *Node) sendSnapshot(now clock.Instant, s consensus.SnapshotRequest) {
	if n.audits.inDoubt() || n.halted != nil {
		n.consensus.SnapshotSent(now, s.Header.To, false)
		return
	}
	n.out.SendSnapshot(s)
}

// SnapshotSent reports the end of a SendSnapshot.
func (n *Node) SnapshotSent(now clock.Instant, peer string, ok bool) {
	n.consensus.SnapshotSent(now, peer, ok)
}
