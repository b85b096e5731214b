package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// A Write is one step for the disk. Its parts are done in the order of the
// fields; any may be absent. If one fails the replica must stop.
type Write struct {
	// Install means: replace the state store, atomically and durably, with the
	// snapshot that OfferSnapshot accepted. Reset is its position, unless the log holds that. It must
	// be complete before the log is touched. New mends a crash in between; in
	// the other order a crash would leave a gap between store and log.
	Install bool
	// Reset empties the log, so that the next entry follows this position.
	Reset *Position

	// HardState and Meta replace the earlier ones, unless nil. Entries replace
	// any from their first index on.
	HardState *raftpb.HardState
	Entries   []*raftpb.Entry
	Meta      []byte

	// Compact, unless zero, lets the log drop the entries up to this index.
	Compact uint64

	// Drop means: sync the log, which Reset has emptied, and then replace the state store with an empty one, atomically and durably.
	Drop bool

	// Sync means that this Write and all before it must be durable before it is
	// reported. One sync may serve many Writes.
	Sync bool

	seq   uint64
	proof *runInfo // what the run says of itself once this Write is done, if that changes; for the Witness
}

// ReplacesStore reports whether w leaves another store. It must come after any save of the old one that is under way.
func (w Write) ReplacesStore() bool { return w.Install || w.Drop }

// A termAndVote is the part of raft's hard state that must be saved.
type termAndVote struct{ term, vote uint64 }

func (b termAndVote) hardState() *raftpb.HardState {
	return &raftpb.HardState{Term: new(b.term), Vote: new(b.vote)}
}

// A writeQueue holds the Writes that the disk has not finished, oldest first.
type writeQueue struct {
	pending []pendingWrite
	seq     uint64 // of the newest
	bytes   int
	held    int           // messages waiting in pending
	took    time.Duration // how long the last entries or vote waited for the disk
}

type pendingWrite struct {
	seq       uint64
	bytes     int
	queued    clock.Instant           // when it was handed out; zero unless it has entries or a vote
	last      uint64                  // its last entry's index, or zero
	overtaken clock.Instant           // when the master saw it committed by the others alone
	then      func(now clock.Instant) // what to do once it is done, if anything
	replies   []*pb.PeerMessage       // votes and acknowledgements that are true only once it is done
}

// add gives w its number, and queues it.
func (q *writeQueue) add(w *Write) *pendingWrite {
	q.seq++
	w.seq = q.seq
	p := pendingWrite{seq: w.seq, bytes: sizeOf(w.Entries...)}
	if len(w.Entries) > 0 {
		p.last = w.Entries[len(w.Entries)-1].GetIndex()
	}
	q.bytes += p.bytes
	q.pending = append(q.pending, p)
	return &q.pending[len(q.pending)-1]
}

// hold keeps a reply back until every Write so far is done. It reports false if they are done already.
func (q *writeQueue) hold(reply *pb.PeerMessage) bool {
	if len(q.pending) == 0 {
		return false
	}
	newest := &q.pending[len(q.pending)-1]
	newest.replies = append(newest.replies, reply)
	q.held++
	return true
}

// pop removes the oldest Write, and reports true, if that is among those up to seq, which are done.
func (q *writeQueue) pop(now clock.Instant, seq uint64) (done pendingWrite, ok bool) {
	if len(q.pending) == 0 || q.pending[0].seq > seq {
		return done, false
	}
	done = q.pending[0]
	q.pending[0] = pendingWrite{}
	q.pending = q.pending[1:]
	q.bytes -= done.bytes
	q.held -= len(done.replies)
	if done.queued != 0 {
		q.took = now.Sub(done.queued)
	}
	return done, true
}

// lag returns by how much this disk has taken more than twice as long over an entry as the others
// took to commit it without its help. Disks that all stall, or are all slow and uneven, do not lag.
func (q *writeQueue) lag(now clock.Instant, commit uint64) time.Duration {
	var lag time.Duration
	for i := range q.pending {
		p := &q.pending[i]
		if p.last > commit {
			break
		}
		if p.last != 0 {
			if p.overtaken == 0 {
				p.overtaken = now
			}
			lag = max(lag, now.Sub(p.overtaken)-p.overtaken.Sub(p.queued))
		}
	}
	return lag
}

// hasNoneBefore reports whether every Write that was handed out before a given time is known to be done.
func (q *writeQueue) hasNoneBefore(t clock.Instant) bool {
	return len(q.pending) == 0 || q.pending[0].queued >= max(t, 1)
}

// oldestWait returns for how long any entries or vote have been waiting for the disk.
func (q *writeQueue) oldestWait(now clock.Instant) time.Duration {
	for i := range q.pending {
		if queued := q.pending[i].queued; queued != 0 {
			return now.Sub(queued)
		}
	}
	return 0
}

// isSavingVote reports whether a new term or vote, which no master's entries came with, is waiting for the disk.
func (q *writeQueue) isSavingVote() bool {
	return slices.ContainsFunc(q.pending, func(p pendingWrite) bool { return p.queued != 0 && p.last == 0 })
}
