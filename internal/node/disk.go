package node

import (
	"time"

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
	n.flush = n.flushes.due(now, n.savedIndex) || n.flush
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
func (n *Node) Durable(index uint64) {
	n.flushes.durable = index
	n.consensus.Durable(index)
}

// flushWithin bounds the time of log that a start must replay. The store flushes itself only
// after so many bytes, which an idle cell's audits never save, though each takes work to apply.
const flushWithin = 30 * time.Second

// A flushTimer asks for a flush of a store that has not had one for flushWithin.
type flushTimer struct {
	durable uint64        // how far the store is flushed
	seen    uint64        // what that was at since
	since   clock.Instant // when it last advanced, was up to date, or was asked to advance
}

// due reports whether to flush a store that has been saved up to an index.
func (t *flushTimer) due(now clock.Instant, saved uint64) bool {
	if t.durable != t.seen || t.durable >= saved {
		t.seen, t.since = t.durable, now
	}
	if now.Sub(t.since) < flushWithin {
		return false
	}
	t.since = now
	return true
}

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
