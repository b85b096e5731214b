package consensus

// The refill rule (P7 beside P11).
//
// A follower that needs a snapshot first drops its state and its log, so that it never needs memory or disk for two. That
// does not make its disk a bad one, because of when it may do so, and of what it keeps:
//
//   - It drops only for the master of its term, which names a committed entry that is later than the end of its own log.
//     A majority have that entry without it, and can drop only for a later one. So the last commit is always on a majority.
//   - That entry becomes its floor, durably, before anything is dropped. It keeps its term, vote, identity and proof.
//   - It is refilling until its log reaches the floor. Meanwhile it does not campaign, and votes for no log that ends before that.
//   - It acknowledges only what it holds, and takes any master's snapshot, even one from before its floor.
//
// A crash within a drop leaves the floor, with all, some or none of the old log. model/identity/refill.go checks these rules.

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// An entryID names an entry of the log.
type entryID struct{ index, term uint64 }

// isAfter compares the ends of two logs as an election does.
func (e entryID) isAfter(other entryID) bool {
	return e.term > other.term || e.term == other.term && e.index > other.index
}

func (t *tail) lastID() entryID { return entryID{t.last(), t.lastTerm()} }

func (l *raftLog) isRefilling() bool { return l.floor.isAfter(l.tail.lastID()) }

// A Preparation says what to do with a snapshot that is about to come.
type Preparation int

const (
	// RefuseSnapshot means that it is not needed, or cannot be taken now.
	RefuseSnapshot Preparation = iota
	// TakeSnapshot means that it may come at once, beside whatever the replica has.
	TakeSnapshot
	// TakeSnapshotAfterDrop means that the next Ready has a Write with Drop. The snapshot may come once that is done.
	TakeSnapshotAfterDrop
)

// PrepareForSnapshot takes the header of a snapshot, before the rest has come. It drops nothing unless mayDrop is set.
func (n *Node) PrepareForSnapshot(now clock.Instant, header *pb.PeerMessage, mayDrop bool) Preparation {
	floor := entryID{header.Commit, header.CommitTerm}
	switch {
	case n.log.installing != nil, n.log.diskIsBehind():
		return RefuseSnapshot
	case header.ShortcutBytes != 0:
		slack := n.cfg.lagTimeout() / 2
		n.log.pause = replayPause{until: now.Add(slack), slack: slack}
		return TakeSnapshot
	case n.log.position.Index == 0, floor.term == 0:
		return TakeSnapshot // there is nothing to drop, or the cell's version has no floors
	case !n.isSnapshotHeader(now, header), header.Term != n.self.term, n.leader != nil, floor.term > header.Term: // mutant:refill-term
		return RefuseSnapshot
	}
	n.drain(now)
	switch {
	case header.Index <= n.log.commit, n.log.tail.holds(header.Index, header.LogTerm):
		n.handleAppend(now, header) // the answer tells the master that its log will do
		return RefuseSnapshot
	case !mayDrop, !floor.isAfter(n.log.tail.lastID()): // mutant:refill-later
		return TakeSnapshot
	}
	n.follower.heardFromMaster(now, header)
	n.log.drop(floor)
	n.restartRaft(now)
	n.out.notice("dropping this replica's state and log, to refill from a snapshot and reach entry %d", n.log.floor.index)
	return TakeSnapshotAfterDrop
}

// drop empties the log and the position at once, and hands out the Writes that do so on the disk.
func (l *raftLog) drop(floor entryID) {
	if floor.isAfter(l.floor) { // mutant:refill-falls
		l.floor = floor
	}
	l.write(Write{Meta: l.meta(), Sync: true}) // mutant:refill-durable
	l.tail, l.position, l.replayCost = tail{}, Position{}, replayCost{}
	l.commit, l.durable, l.membersAt, l.flushAsked = 0, 0, 0, 0
	l.installing = &Position{}
	l.updateElectorate()
	l.write(Write{Reset: l.installing, Drop: true, Sync: true}).then = func(clock.Instant) { l.installing = nil }
}

// hasLostEntries reports whether a reply shows that f has dropped entries which it had acknowledged.
func (f *progress) hasLostEntries(reply *pb.PeerMessage) bool {
	return reply.Refilling && reply.Reject && reply.RejectHint < f.match
}

// forgetMatch starts afresh with what a follower holds. Raft never lowers that, except by forgetting the follower altogether.
func (ld *leader) forgetMatch(f *progress) {
	ld.raft.changeConf(raftpb.ConfChangeRemoveNode, idOf(f.name))
	ld.raft.configure()
	f.presumed = f.needsAfter()
	f.match = 0
}

func (l *raftLog) describeRefill() string {
	return fmt.Sprintf("refilling: it has dropped its old state for a snapshot, and has yet to reach entry %d", l.floor.index)
}
