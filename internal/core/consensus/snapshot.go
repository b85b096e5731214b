package consensus

import (
	"slices"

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
	// Its Index is the oldest position from which the master's log can go on. Its Commit and CommitTerm let the
	// follower drop its state (refill.go). The caller must clear those two while the cell's version has no floors.
	Header *pb.PeerMessage
	// Via, unless empty, names a follower that the caller should ask to send its own store, under the same Header.
	// That spares the master the work, and the stream outlives it.
	Via string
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
		if f := ld.tracker.followers[ld.log.peers().withRaftID(id).Name]; f != nil && !ld.streams[f.name] && now >= f.retryAt && ld.tracker.answers(now, f) {
			ld.requestSnapshot(now, f)
		}
	})
}

func (ld *leader) requestSnapshot(now clock.Instant, f *progress) (header *pb.PeerMessage) {
	ld.streams[f.name] = true
	f.presumed = ld.log.tail.base
	f.via = ld.snapshotSource(now, f)
	header = ld.self.message(pb.PeerMessage_APPEND, ld.tracker.addressee(f), ld.self.term)
	header.Index, header.LogTerm = ld.log.tail.base, ld.log.tail.baseTerm
	header.Commit, header.CommitTerm = ld.log.position.Index, ld.log.position.Term // mutant:refill-committed
	ld.out.Snapshots = append(ld.out.Snapshots, SnapshotRequest{Header: header, Via: f.via})
	return header
}

// snapshotSource returns the follower that should send the next snapshot to another: the fit one on which polls rely least.
// It returns "" if the master should, as when the state is small, or a follower has just failed to.
func (ld *leader) snapshotSource(now clock.Instant, to *progress) string {
	if to.via != "" || ld.log.limits.stateBytes <= 2*ld.cfg.LogBytes {
		return ""
	}
	for _, f := range slices.Backward(ld.tracker.quickestToAnswer()) {
		isCurrent := ld.tracker.keepsUp(now, f) && !f.applying
		if f != to && f.isFit() && isCurrent {
			return f.name
		}
	}
	return ""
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
		f.sharedLink = f.via == ""
		f.via = ""
	} else if f.backlogged {
		// Most likely its disk has no room for a snapshot, and that does not pass in a moment.
		pause *= 10
	}
	f.retryAt = now.Add(pause)
	n.leader.noteEndOfStream()
	n.raft.ReportSnapshot(idOf(peer), status)
}

// noteEndOfStream lets every follower's complaints count again, once this master is sending no snapshot itself.
func (ld *leader) noteEndOfStream() {
	followers := ld.tracker.sorted()
	if slices.ContainsFunc(followers, func(f *progress) bool { return ld.streams[f.name] && f.via == "" }) {
		return
	}
	for _, f := range followers {
		f.sharedLink = false
	}
}

// OfferSnapshot offers a snapshot at the given position, which came with header,
// and which is now staged whole on this replica's disk.
//
// If it returns false, discard the snapshot. Otherwise the next Ready has a
// Write that installs it, and no entry is handed out, nor another snapshot
// accepted, until that is reported to Written.
func (n *Node) OfferSnapshot(now clock.Instant, header *pb.PeerMessage, at Position) bool {
	n.log.pause = replayPause{}
	if !n.isSnapshotHeader(now, header) {
		return false
	}
	n.drain(now)
	malformed := at.founding.cell() != n.self.identity.cell || at.Term > header.Term
	if malformed || n.log.installing != nil || n.log.diskIsBehind() {
		return false
	}
	isShortcut := header.ShortcutBytes != 0
	switch {
	case header.Term <= n.self.term && n.leader != nil:
		return false
	case header.Term >= n.self.term:
		n.follower.heardFromMaster(now, header)
	case n.follower.masterCouldHaveSent(at):
		m := n.follower.master
		header = &pb.PeerMessage{From: m.name, FromId: m.id, FromRun: m.run, Term: m.term}
	default:
		return false
	}
	from, term := header.From, header.Term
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
	if isShortcut && !needed && at.Index > n.log.position.Index { // mutant:rejoin-shortcut
		n.takeShortcut(at)
		return true
	}
	return needed
}

func (n *Node) isSnapshotHeader(now clock.Instant, header *pb.PeerMessage) bool {
	return n.self.wellFormed(header) && header.Kind == pb.PeerMessage_APPEND && n.filter.accepts(now, header, n.leader)
}

// masterCouldHaveSent reports whether this term's master has said that it has committed as far as a snapshot's position.
// A snapshot holds only committed entries, so that master's own would have been the same. A transfer
// that an earlier master began can then be taken as the present one's, and need not start again.
func (f *follower) masterCouldHaveSent(at Position) bool {
	return f.master.term == f.self.term && at.Index <= f.master.commit // mutant:rejoin-masterCouldHaveSent
}

func (n *Node) finishInstall(now clock.Instant, installed *raftpb.Message) {
	n.log.finishInstall()
	n.step(now, installed)
	n.raft.configure()
	n.out.notice("installed a snapshot at index %d", n.log.position.Index)
}
