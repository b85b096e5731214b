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

// snapshotStreams holds the names of those to whom the caller is sending snapshots.
// A stream may outlast the term in which it was asked for.
type snapshotStreams map[string]bool

// requestSnapshots starts a stream to each follower for which raft awaits one.
func (ld *leader) requestSnapshots(now clock.Instant) {
	ld.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		if p.State != tracker.StateSnapshot {
			return
		}
		if f := ld.tracker.followers[ld.log.position.members.withRaftID(id).Name]; f != nil && !ld.streams[f.name] && now >= f.retryAt && ld.tracker.answers(now, f) {
			ld.streams[f.name], f.pinned = true, ld.log.tail.base
			ld.out.Snapshots = append(ld.out.Snapshots, SnapshotRequest{Header: ld.self.message(pb.PeerMessage_APPEND, ld.tracker.addressee(f), ld.self.term)})
		}
	})
}

// neededAfter returns the index after which a live follower still needs the log.
func (ld *leader) neededAfter(now clock.Instant) uint64 {
	index := ld.log.position.Index
	for _, f := range ld.tracker.followers {
		if has := max(f.match, f.pinned); has >= ld.log.tail.base && (ld.streams[f.name] || ld.tracker.answers(now, f)) {
			index = min(index, has)
		}
	}
	return index
}

// SnapshotSent ends the stream to peer. It must be called once for each
// SnapshotRequest, even after stepping down, so a stream needs a timeout. ok
// means that the receiver has said that it called OfferSnapshot.
func (n *Node) SnapshotSent(now clock.Instant, peer string, ok bool) {
	delete(n.streams, peer)
	if n.leader == nil || n.leader.tracker.followers[peer] == nil {
		return
	}
	f := n.leader.tracker.followers[peer]
	status, pause := raft.SnapshotFailure, n.cfg.ElectionTimeout
	if ok {
		// Until it has installed this one, it may seem to need another.
		status, pause = raft.SnapshotFinish, 10*pause
	} else if f.backlogged {
		// Most likely its disk has no room for a snapshot, and that does not pass in a moment.
		pause *= 10
	}
	f.retryAt = now.Add(pause)
	n.raft.ReportSnapshot(idOf(peer), status)
}

// OfferSnapshot offers a snapshot at the given position, which came with header,
// and which is now staged whole on this replica's disk.
//
// If it returns false, discard the snapshot. Otherwise the next Ready has a
// Write that installs it, and no entry is handed out, nor another snapshot
// accepted, until that is reported to Written.
func (n *Node) OfferSnapshot(now clock.Instant, header *pb.PeerMessage, at Position) bool {
	if !n.self.wellFormed(header) || header.Kind != pb.PeerMessage_APPEND || !n.filter.accepts(now, header, n.leader) {
		return false
	}
	n.drain(now)
	from, term := header.From, header.Term
	stale := term < n.self.term || term == n.self.term && n.leader != nil
	malformed := at.founding.cell() != n.self.identity.cell || at.Term > term
	if stale || malformed || n.log.installing != nil || n.log.diskIsBehind() {
		return false
	}
	n.follower.heardFromMaster(now, header)
	n.follower.received = now

	needed := at.Index > n.log.commit && !n.log.tail.holds(at.Index, at.Term)
	if needed {
		n.log.installing = &at
	}
	n.stepRequest(now, header, &raftpb.Message{
		Type:     raftpb.MsgSnap.Enum(),
		From:     new(idOf(from)),
		Term:     &term,
		Snapshot: &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: &at.Index, Term: &at.Term, ConfState: n.raft.confState(at.members)}},
	})
	return needed
}

func (n *Node) finishInstall(now clock.Instant, installed *raftpb.Message) {
	n.log.finishInstall()
	n.step(now, installed)
	n.raft.configure()
	n.out.notice("installed a snapshot at index %d", n.log.position.Index)
}
