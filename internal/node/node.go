// Package node joins a replica's three cores: consensus orders entries, the
// state applies them, and while this replica leads, a master proposes them.
//
// It is as pure as they are. The caller gives it inputs, then calls Settle,
// and carries out the effects with real disks and sockets or simulated ones.
package node

import (
	"fmt"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/consensus"
	"github.com/tallowmere/bastion/internal/master"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/state"
)

// saveEvery is how far the store trails the log. The log alone makes a change
// durable, so this only trades the store's work against the length of a replay.
const saveEvery = 100 * time.Millisecond

// maxSaveDelay is how much further it trails while the same files are written over and over.
const maxSaveDelay = 900 * time.Millisecond

// Config is what a node starts with.
type Config struct {
	Consensus consensus.Config
	Leases    *pb.Leases
	Seeds     []*pb.Address // the replicas, until the log says who they are

	MusterPart int // see master.Config
}

// Effects is what a Node asks of its caller. No method may block or call back.
type Effects interface {
	ToPeer(*pb.PeerMessage)
	ToProxy(master.LinkID, *pb.Downlink)
	// Write is to be done in order, and reported to Written.
	Write(consensus.Write)
	// Save is to be done, and reported to Saved. There is one at a time.
	Save(Save)
	// Fetch is to be done, and reported to Fetched. There may be several, in any order.
	Fetch(*Fetch)
	// SendSnapshot is to be done, and reported to SnapshotSent.
	SendSnapshot(consensus.SnapshotRequest)
	// Notice is for the operator's log.
	Notice(string)
	// Diverged says that the state or the store is wrong. The replica must stop, and its disk must not be used again.
	Diverged(error)
}

// A Save brings the store up to a position, atomically.
type Save struct {
	Position consensus.Position
	Changes  state.Changes
	Flush    bool // start to make it durable
}

// Node is one replica. It is not safe for concurrent use.
type Node struct {
	cfg       Config
	out       Effects
	consensus *consensus.Node
	state     *state.State
	master    *master.Master // nil unless in office
	waits     master.Waits
	ticked    bool // since the last Settle

	rhythm   rhythm
	audits   audits
	fetches  fetches
	diverged bool

	tally   master.Tally
	offices uint64

	proxies  []*proxy
	reportAt clock.Instant
	rosterAt clock.Instant

	saving, flush bool
	savedIndex    uint64
	saveAt        clock.Instant
	incoming      *state.State // a snapshot that is being installed
}

// New starts a node from its disk, and the state that the disk's store holds.
func New(now clock.Instant, cfg Config, disk consensus.Disk, st *state.State, out Effects) (*Node, error) {
	c, err := consensus.New(cfg.Consensus, disk, now)
	if err != nil {
		return nil, err
	}
	return &Node{cfg: cfg, out: out, consensus: c, state: st, audits: audits{}, savedIndex: disk.Position.Index}, nil
}

// Tick lets time pass. Call it every few milliseconds.
func (n *Node) Tick(now clock.Instant) {
	n.consensus.Tick(now)
	n.ticked = true
}

// FromPeer takes a message from another replica.
func (n *Node) FromPeer(now clock.Instant, m *pb.PeerMessage) {
	if m.Digest != nil {
		n.compare(m.From, m.Digest)
	} else {
		n.consensus.Step(now, m)
	}
}

// Settle works out all that follows from the inputs so far. The caller must
// read now after the last of them arrived. It reports whether there is more to
// do without waiting for another.
func (n *Node) Settle(now clock.Instant) (more bool) {
	n.yieldIfStuck(now)
	n.leaveOfficeIfDeposed(now)
	n.propose(now)
	more = n.advance(now)
	n.takeOffice(now)
	if n.propose(now) { // what the entries just applied have made room for
		more = n.advance(now) || more
	}
	n.report(now)
	if n.serving(now) {
		more = n.master.Flush(n.out.ToProxy) || more
	}
	n.ticked = false
	n.fetch(now)
	n.scrub(now)
	n.save(now)
	return more
}

// Deadline returns when Settle is next needed, if that may be before the next Tick.
func (n *Node) Deadline() clock.Instant {
	if n.master == nil {
		return clock.Never
	}
	return n.master.ProposeAt()
}

// propose gives the log the master's work, and reports whether there was any.
func (n *Node) propose(now clock.Instant) (proposed bool) {
	if !n.serving(now) {
		return false
	}
	if n.ticked {
		n.ticked = false
		n.master.Tick(now)
	}
	n.master.Propose(now, func(data []byte) bool {
		ok := n.consensus.Propose(now, data)
		proposed = proposed || ok
		return ok
	})
	return proposed
}

// advance does what consensus asks.
func (n *Node) advance(now clock.Instant) (more bool) {
	rd := n.consensus.Ready(now)
	for _, m := range rd.Messages {
		n.out.ToPeer(m)
	}
	for _, w := range rd.Writes {
		n.out.Write(w)
	}
	for _, e := range rd.Committed {
		n.apply(now, e)
	}
	for _, s := range rd.Snapshots {
		n.out.SendSnapshot(s)
	}
	for _, text := range rd.Notices {
		n.out.Notice(text)
	}
	n.flush = n.flush || rd.Flush
	n.leaveOfficeIfDeposed(now)
	return rd.More
}

func (n *Node) apply(now clock.Instant, e consensus.Entry) {
	if n.master != nil && !n.masterOf(e.Term) {
		n.leaveOffice(now) // a successor's entry must not meet our bookkeeping
	}
	if n.rhythm.beat(now); e.Data == nil {
		n.waits.Note(now, e.Index, e.Term, nil, n.state)
		return
	}
	batch := n.batchOf(e)
	outcomes := n.state.Apply(e.Term, batch)
	n.waits.Note(now, e.Index, e.Term, batch, n.state)
	if n.master != nil {
		n.master.Applied(now, outcomes)
		for i := range outcomes {
			if text := outcomes[i].Notice; text != "" {
				n.out.Notice(text)
			}
		}
	}
	if batch.Audit != nil {
		n.audit(e.Index, batch.Audit)
	}
}

func (n *Node) batchOf(e consensus.Entry) *pb.Batch {
	if n.master != nil {
		return n.master.Committed(e.Data)
	}
	batch := &pb.Batch{}
	if err := batch.UnmarshalVT(e.Data); err != nil {
		panic(fmt.Sprintf("node: committed entry %d does not decode: %v", e.Index, err))
	}
	return batch
}
