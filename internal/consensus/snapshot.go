package consensus

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// A SnapshotRequest asks the master's caller to stream its state store to a
// follower that the log can no longer help. Any consistent view of the store
// will do that is no older than the last Durable; send its Position and the
// Header along with it. There is at most one stream to each follower at a time.
type SnapshotRequest struct {
	// Header says who sends the snapshot, to whom, and as master of which term.
	Header *pb.PeerMessage
}

// catchUp is the master's record of a follower that needs a snapshot.
type catchUp struct {
	pinned  uint64        // the last snapshot asked for was at or past this index
	retryAt clock.Instant // no snapshot is sent before this
}

// requestSnapshots starts a stream to each follower for which raft awaits one.
func (n *Node) requestSnapshots(now clock.Instant) {
	n.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		if p.State != tracker.StateSnapshot {
			return
		}
		if f := n.master.followers[n.memberNumbered(id).Name]; f != nil && !n.streaming[f.name] && now >= f.retryAt && n.answers(now, f) {
			n.streaming[f.name], f.pinned = true, n.tail.base
			n.out.Snapshots = append(n.out.Snapshots, SnapshotRequest{Header: n.message(pb.PeerMessage_APPEND, f.peer(), n.term)})
		}
	})
}

// SnapshotSent ends the stream to peer. It must be called once for each
// SnapshotRequest, even after leaving office, so a stream needs a timeout. ok
// means that the receiver has said that it called OfferSnapshot.
func (n *Node) SnapshotSent(now clock.Instant, peer string, ok bool) {
	delete(n.streaming, peer)
	if n.master == nil || n.master.followers[peer] == nil {
		return
	}
	f := n.master.followers[peer]
	status, pause := raft.SnapshotFailure, n.cfg.ElectionTimeout
	if ok {
		// Until it has installed this one, it may seem to need another.
		status, pause = raft.SnapshotFinish, 10*pause
	}
	f.retryAt = now.Add(pause)
	n.raft.ReportSnapshot(idOf(peer), status)
}

// neededAfter returns the index after which a live follower still needs the log.
func (n *Node) neededAfter(now clock.Instant) uint64 {
	index := n.position.Index
	if n.master == nil {
		return index
	}
	for _, f := range n.master.followers {
		if has := max(f.match, f.pinned); has >= n.tail.base && (n.streaming[f.name] || n.answers(now, f)) {
			index = min(index, has)
		}
	}
	return index
}

// OfferSnapshot offers a snapshot at the given position, which came with header,
// and which is now staged whole on this replica's disk.
//
// If it returns false, discard the snapshot. Otherwise the next Ready has a
// Write that installs it, and no entry is handed out, nor another snapshot
// accepted, until that is reported to Written.
func (n *Node) OfferSnapshot(now clock.Instant, header *pb.PeerMessage, at Position) bool {
	if !n.wellFormed(header) || header.Kind != pb.PeerMessage_APPEND || !n.screen(now, header) {
		return false
	}
	n.drain(now)
	from, term := header.From, header.Term
	stale := term < n.term || term == n.term && n.master != nil
	malformed := at.founding.cell() != n.identity.cell || at.Term > term
	if stale || malformed || n.installing != nil || n.diskIsBehind() {
		return false
	}
	n.hearMaster(now, header)
	n.received = now

	needed := at.Index > n.commit && !n.tail.holds(at.Index, at.Term)
	if needed {
		n.installing = &at
	}
	n.answer(now, header, &raftpb.Message{
		Type:     raftpb.MsgSnap.Enum(),
		From:     new(idOf(from)),
		Term:     &term,
		Snapshot: &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: &at.Index, Term: &at.Term, ConfState: n.raftConf(at.members)}},
	})
	return needed
}

func (n *Node) finishInstall(now clock.Instant, installed *raftpb.Message) {
	n.position, n.durable = *n.installing, n.installing.Index
	n.installing = nil
	n.survey()
	n.step(now, installed)
	n.configureRaft()
	n.notice("installed a snapshot at index %d", n.position.Index)
}
