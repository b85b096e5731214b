package consensus

import (
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// Ready is what a Node wants done. None of its parts need wait for another.
type Ready struct {
	// Messages are to be sent, each to the replica named in To. They must not
	// be changed.
	Messages []*pb.PeerMessage

	// Writes are to be done in order, and reported to Written.
	Writes []Write

	// Committed are to be applied in order, before the Node is called again.
	// Position is now that of the last. They are on a majority's disks, though
	// perhaps not yet on this one.
	Committed []Entry

	// Snapshots are to be streamed, and reported to SnapshotSent.
	Snapshots []SnapshotRequest

	// Flush asks for the store to be made durable soon, up to and including
	// Committed, and for that to be reported to Durable.
	Flush bool

	// More means that further entries are committed: call Ready again without
	// waiting for an input.
	More bool

	// Unreadable, unless nil, says that the master has sent what only a later
	// release can read. This replica can make no progress, and should halt.
	Unreadable error

	// Notices are changes of role and standing, worded for the operator's log.
	Notices []string

	// Warnings are likewise for the log, and tell of mistakes that an operator must put right.
	Warnings []string
}

// Ready returns what the inputs since the last call have left to be done.
func (n *Node) Ready(now clock.Instant) Ready {
	n.drain(now)
	if len(n.unapplied) > 0 {
		n.apply(now)
		n.drain(now)
	}
	n.compact(n.neededAfter(now))

	rd := n.out
	rd.More = len(n.unapplied) > 0
	n.out = Ready{}
	return rd
}

// Position returns the position of the last entry handed out in Committed, or
// of the last snapshot installed.
func (n *Node) Position() Position { return n.position }

// drain takes from raft everything that it wants done.
func (n *Node) drain(now clock.Instant) {
	for n.raft.HasReady() {
		for _, m := range n.raft.Ready().Messages {
			switch m.GetType() {
			case raftpb.MsgStorageAppend:
				n.persist(now, m)
			case raftpb.MsgStorageApply:
				n.unapplied = append(n.unapplied, m.Entries...)
			case raftpb.MsgSnap:
				// requestSnapshots sends one when the follower is ready for it.
			default:
				if msg := n.fromRaft(m); msg != nil && !n.needless(now, msg) {
					n.send(msg)
				}
			}
		}
	}
}

// apply hands out the next committed entries, except those that a snapshot has
// overtaken. There must be some.
func (n *Node) apply(now clock.Instant) {
	entries := n.unapplied[:min(len(n.unapplied), maxApplyEntries)]
	n.unapplied = n.unapplied[len(entries):]
	for _, e := range entries {
		if n.installing == nil && e.GetIndex() > n.position.Index {
			n.applyEntry(now, e)
		}
	}
	n.step(now, &raftpb.Message{Type: raftpb.MsgStorageApplyResp.Enum(), To: new(n.id), From: new(raft.LocalApplyThread), Entries: entries})
	clear(entries) // or the rest of the slice would keep them in memory
	if n.master != nil {
		n.proveIfAdmitted(n.commit)
		n.renewLease(now)
		n.finishHandover(now)
	}
}

func (n *Node) applyEntry(now clock.Instant, e *raftpb.Entry) {
	before := n.position
	at, data, err := before.after(e)
	must(err) // entries are checked as they arrive
	n.position = at
	n.out.Committed = append(n.out.Committed, Entry{Index: at.Index, Term: at.Term, Data: data, members: at.members})
	if n.master != nil && at.Term == n.master.term {
		n.extendLease(now, before, at)
	}
	if changesMembers(e) {
		n.adoptMembers(now)
	}
}

func (n *Node) notice(format string, args ...any) {
	n.out.Notices = append(n.out.Notices, fmt.Sprintf(format, args...))
}
