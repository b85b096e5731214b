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
	// snapshot that OfferSnapshot accepted, whose position is *Reset. That must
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

	// Sync means that this Write and all before it must be durable before it is
	// reported. One sync may serve many Writes.
	Sync bool

	seq   uint64
	proof *claim // what the run says of itself once this Write is done, if that changes; for the Witness
}

// A ballot is the part of raft's hard state that must be saved.
type ballot struct{ term, vote uint64 }

func (b ballot) hardState() *raftpb.HardState {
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
	promises  []*pb.PeerMessage       // votes and acknowledgements that are true only once it is done
}

func (n *Node) write(w Write) *pendingWrite {
	q := &n.writes
	q.seq++
	w.seq = q.seq
	p := pendingWrite{seq: w.seq, bytes: sizeOf(w.Entries...)}
	if len(w.Entries) > 0 {
		p.last = w.Entries[len(w.Entries)-1].GetIndex()
	}
	q.bytes += p.bytes
	q.pending = append(q.pending, p)
	n.out.Writes = append(n.out.Writes, w)
	return &q.pending[len(q.pending)-1]
}

// backlogged reports whether the disk or the store is so far behind that we
// must take on no more entries.
func (n *Node) backlogged() bool { return n.diskIsBehind() || n.storeIsBehind() }

// diskIsBehind reports whether so many Writes are waiting that we must ask for no
// more. It leaves room for the few that cannot be refused.
func (n *Node) diskIsBehind() bool {
	q := &n.writes
	return max(len(q.pending), q.held) >= MaxPendingWrites/2 || q.bytes > maxBacklogBytes
}

// storeIsBehind reports whether the log is at its bound, for want of a flush of the store.
//
// It counts only the entries that are known to be committed, as waiting helps only
// with those. After a restart none is, and the replica must take part in order to
// learn that they are. The others are bounded by what a master may have in flight.
func (n *Node) storeIsBehind() bool {
	committed := min(max(n.commit, n.tail.base), n.tail.last())
	return n.tail.bytes()-n.tail.bytesAfter(committed) > n.cfg.maxLogBytes()
}

// persist turns raft's request to its storage into a Write.
//
// Raft is told at once that the entries are stored, since the tail has them.
// It may then apply what the others have committed without waiting for this
// disk. Only what we promise, to ourselves or others, waits for the sync.
func (n *Node) persist(now clock.Instant, m *raftpb.Message) {
	w := Write{Entries: m.Entries, Sync: true}
	if b := (ballot{m.GetTerm(), m.GetVote()}); b.term != 0 && b != n.saved {
		n.saved, w.HardState = b, b.hardState()
	}
	if m.Snapshot != nil {
		n.tail = tail{base: n.installing.Index, baseTerm: n.installing.Term}
		w.Install, w.Reset, w.HardState, w.Meta = true, n.installing, n.saved.hardState(), n.meta()
	}
	replaces := len(m.Entries) > 0 && m.Entries[0].GetIndex() <= n.tail.last()
	n.tail.append(m.Entries)
	if w.Install || replaces || slices.ContainsFunc(m.Entries, changesElectorate) {
		n.survey()
	}

	var pending *pendingWrite
	if w.HardState != nil || len(w.Entries) > 0 {
		pending = n.write(w)
	}
	if pending != nil && !w.Install {
		pending.queued = now
	}
	for _, response := range m.Responses {
		switch {
		case response.GetType() != raftpb.MsgStorageAppendResp:
			n.promise(now, n.fromRaft(response))
		case w.Install:
			pending.then = func(now clock.Instant) { n.finishInstall(now, response) }
		default:
			n.step(now, response)
		}
	}
}

// promise sends msg once every Write so far is done.
func (n *Node) promise(now clock.Instant, msg *pb.PeerMessage) {
	q := &n.writes
	switch {
	case msg == nil:
	case len(q.pending) > 0:
		newest := &q.pending[len(q.pending)-1]
		newest.promises = append(newest.promises, msg)
		q.held++
	default:
		n.deliver(now, msg)
	}
}

func (n *Node) deliver(now clock.Instant, msg *pb.PeerMessage) {
	switch {
	case msg.To != n.cfg.Name:
		n.send(msg)
	case msg.Kind == pb.PeerMessage_APPEND_REPLY:
		n.countOwnCopy(now, msg)
	default:
		n.countVote(now, msg)
	}
}

// Written tells the Node that w and every Write before it are done.
func (n *Node) Written(now clock.Instant, w Write) {
	q := &n.writes
	for len(q.pending) > 0 && q.pending[0].seq <= w.seq {
		done := q.pending[0]
		q.pending[0] = pendingWrite{}
		q.pending = q.pending[1:]
		q.bytes -= done.bytes
		q.held -= len(done.promises)
		if done.queued != 0 {
			q.took = now.Sub(done.queued)
		}
		if done.then != nil {
			done.then(now)
		}
		for _, msg := range done.promises {
			n.deliver(now, msg)
		}
	}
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
