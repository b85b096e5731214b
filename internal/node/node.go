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
	"github.com/tallowmere/bastion/internal/version"
)

// saveEvery is how far the store trails the log. The log alone makes a change
// durable, so this only trades the store's work against the length of a replay.
const saveEvery = 100 * time.Millisecond

// maxSaveDelay is how much further it trails while the same files are written over and over.
const maxSaveDelay = 900 * time.Millisecond

// Config is what a node starts with.
type Config struct {
	Consensus   consensus.Config
	Leases      *pb.Leases
	LeaseBounds master.LeaseBounds
	Seeds       []*pb.Address // the replicas, until the log says who they are
	Release     string        // names the program; see version.Release
	// Disputed is the ErrDisputed that an earlier run recorded, if any, or ErrDiskFull. The node then starts halted.
	Disputed error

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
	// Warn is too, and tells of a mistake that an operator must put right.
	Warn(string)
	// Diverged says that the state or the store is wrong. The replica must stop, and its disk must not be used again.
	Diverged(error)
	// Halted says that the node takes no further part in the cell, and that its data must be kept as
	// it is. If the cause is ErrDisputed, the caller must record it for the next start's Config.
	Halted(error)
}

// A Save brings the store up to a position, atomically.
type Save struct {
	Position consensus.Position
	Version  uint32 // the cell version there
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
	outbox    outbox         // empty unless in office
	waits     master.Waits
	ticked    bool // since the last Settle

	rhythm  rhythm
	audits  audits
	fetches fetches
	lists   addressLists
	spaces  spaces
	program *pb.Program
	halted  error // why it has stopped for good, if it has

	tally   master.Tally
	offices uint64

	proxies  []*proxy
	reportAt clock.Instant
	rosterAt clock.Instant

	saving, flush bool
	flushes       flushTimer
	savedIndex    uint64
	saveAt        clock.Instant
	incoming      *state.State // a snapshot that is being installed
}

// New starts a node from its disk, and the state that the disk's store holds.
func New(now clock.Instant, cfg Config, disk consensus.Disk, st *state.State, out Effects) (*Node, error) {
	for _, seed := range cfg.Seeds {
		cfg.Consensus.Listed = append(cfg.Consensus.Listed, seed.Name)
	}
	c, err := consensus.New(cfg.Consensus, disk, now)
	if err != nil {
		return nil, err
	}
	return &Node{
		cfg: cfg, out: out, consensus: c, state: st, savedIndex: disk.Position.Index,
		rhythm: rhythm{replayed: disk.BaseIndex + uint64(len(disk.Entries))},
		audits: newAudits(), program: thisProgram(cfg.Release), halted: cfg.Disputed,
	}, nil
}

// Tick lets time pass. Call it every few milliseconds.
func (n *Node) Tick(now clock.Instant) {
	if n.halted != nil {
		return
	}
	n.consensus.Tick(now)
	n.ticked = true
}

// Disconnected says that the last connection from a run of another replica has closed.
func (n *Node) Disconnected(now clock.Instant, name string, run uint64) {
	if n.halted == nil {
		n.consensus.Disconnected(now, name, run)
	}
}

// FromPeer takes a message from another replica.
func (n *Node) FromPeer(now clock.Instant, m *pb.PeerMessage) {
	switch {
	case n.halted != nil:
	case len(m.Addresses) > 0:
		if n.consensus.FromMember(m) {
			n.lists.hear(now, m.From, m.FromId, m.Addresses)
		}
	case m.Digest == nil:
		n.consensus.Step(now, m)
	case n.consensus.FromMember(m):
		n.hearDigest(now, m.From, m.Digest)
	}
}

// Settle works out all that follows from the inputs so far. The caller must
// read now after the last of them arrived. It reports whether there is more to
// do without waiting for another.
func (n *Node) Settle(now clock.Instant) (more bool) {
	n.repeatDigests(now)
	if n.halted != nil {
		n.report(now)
		return false
	}
	if now >= n.consensus.Deadline() {
		n.consensus.Tick(now)
	}
	if n.ticked {
		n.resignIfSick(now)
	}
	n.yieldIfInDoubt(now)
	n.compareAddresses(now)
	n.leaveOfficeIfDeposed(now)
	n.propose(now)
	more = n.advance(now)
	n.takeOffice(now)
	n.propose(now) // what the entries just applied have made room for
	n.report(now)
	more = n.answer(now) || more
	if n.master != nil {
		more = n.advance(now) || more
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
		return n.consensus.Deadline()
	}
	return n.master.ProposeAt()
}

// propose gives the log the master's work.
func (n *Node) propose(now clock.Instant) {
	if !n.inOffice(now) {
		return
	}
	appendToLog := func(data []byte) bool { return n.consensus.Propose(now, data) }
	if n.audits.inDoubt() {
		n.master.ProposeAudit(now, appendToLog)
		return
	}
	if n.ticked {
		n.ticked = false
		n.master.Tick(now)
	}
	n.master.Propose(now, appendToLog)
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
		if n.halted == nil {
			n.apply(now, e)
		}
	}
	for _, s := range rd.Snapshots {
		n.sendSnapshot(now, s)
	}
	for _, text := range rd.Notices {
		n.out.Notice(text)
	}
	if rd.Unreadable != nil {
		n.Halt(now, fmt.Errorf("%w: %w", version.ErrUnsupported, rd.Unreadable))
	}
	for _, text := range rd.Warnings {
		n.out.Warn(text)
	}
	n.flush = n.flush || rd.Flush
	n.leaveOfficeIfDeposed(now)
	return rd.More
}

func (n *Node) apply(now clock.Instant, e consensus.Entry) {
	if n.master != nil && !n.masterOf(e.Term) {
		n.leaveOffice(now) // a successor's entry must not meet our bookkeeping
	}
	n.rhythm.beat(now, e.Index)
	if e.Data == nil {
		n.waits.Note(now, e.Index, e.Term, nil, n.state)
		return
	}
	defer explainPanic(e.Index)
	batch, err := n.batchOf(e)
	if err != nil {
		n.Halt(now, fmt.Errorf("cannot apply log entry %d: %w", e.Index, err))
		return
	}
	if batch.Version > n.state.Version() {
		n.out.Notice(fmt.Sprintf("the cell's version is %d, from log entry %d on", batch.Version, e.Index))
	}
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
		n.audit(now, e, batch.Audit)
	}
}

func (n *Node) batchOf(e consensus.Entry) (*pb.Batch, error) {
	if n.master != nil {
		return n.master.Committed(e.Data), nil
	}
	return state.DecodeEntry(e.Data)
}

// explainPanic, deferred, adds to a panic the index of the entry that caused it.
// Such an entry stops every replica at every start, and the way out needs its index.
func explainPanic(index uint64) {
	if cause := recover(); cause != nil {
		panic(fmt.Sprintf("node: cannot apply log entry %d: %v; the data is intact: see \"An entry that cannot be applied\" in docs/runbook.md", index, cause))
	}
}
