package consensus

import (
	"cmp"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallowmere/bastion/internal/clock"
)

// Disk is what a replica finds when it starts. The zero Disk is an empty one:
// the replica waits for a master to call on it, and never founds a cell.
//
// The store and the log need not agree. New works out what happened, and its
// first Writes put the log right.
type Disk struct {
	// Position is the state store's. It is zero if the store is empty, or was
	// damaged and has been thrown away.
	Position Position

	// The rest is the log, as the Writes left it.
	HardState           *raftpb.HardState
	Meta                []byte
	BaseIndex, BaseTerm uint64 // the entry before Entries
	Entries             []*raftpb.Entry

	// Damaged means that something once synced may be missing. A torn tail that
	// was never synced is not damage: a cell with three damaged disks stops.
	Damaged bool

	// Witness, unless nil, may show that the disk is as the last run left it.
	Witness *Witness
}

// lost reports whether d shows that the replica has forgotten something.
func (d Disk) lost() bool {
	storeMissing := d.Position.Index < max(d.BaseIndex, 1)
	logMissing := d.HardState.GetTerm() == 0 && d.Position.Index > 1
	return d.Damaged || storeMissing || logMissing
}

// New starts a replica from its disk. Call Ready next: there are Writes to do.
func New(cfg Config, disk Disk, now clock.Instant) (*Node, error) {
	cfg, err := cfg.withDefaults()
	if err != nil {
		return nil, err
	}
	if err := checkEntries(disk.BaseIndex, disk.BaseTerm, disk.Entries); err != nil {
		return nil, fmt.Errorf("cannot read the log (%w): run the version that wrote it, or empty this replica's disk", err)
	}
	n := &Node{
		cfg:       cfg,
		id:        idOf(cfg.Name),
		rand:      rand.New(rand.NewPCG(cfg.Seed, uint64(now))),
		position:  disk.Position,
		durable:   disk.Position.Index,
		received:  now,
		ticked:    now,
		detector:  newDetector(now, cfg.ElectionTimeout/4, cfg.ElectionTimeout),
		disputes:  disputes{},
		sightings: map[string]sighting{},
		streaming: map[string]bool{},
	}
	n.claim = claim{run: n.rand.Uint64() | 1, listed: cfg.Listed}
	if disk.lost() {
		n.standing = lost
	}
	if err := n.recallIdentity(disk.Meta); err != nil {
		return nil, err
	}
	n.recoverLog(disk)
	n.survey()
	n.inherit(disk)
	n.startRaft()
	n.observe(now)
	if !n.founding() {
		n.awaitMaster(now) // even a sole voter waits, in case the cell has since grown and has a master
	}
	return n, nil
}

// inherit takes over the last run's proof, if the witness allows it.
//
// A disk that lists too few members inherits nothing. Its directory may have been
// moved to another machine, and the cell have grown there, unknown to the witness.
func (n *Node) inherit(disk Disk) {
	if disk.Witness == nil {
		return
	}
	last, ok := disk.Witness.start(disk)
	if !ok || n.standing == lost || n.suspectsOwnMembership() {
		disk.Witness.Void()
		return
	}
	last.run, last.proof.run = n.run, n.run
	n.claim, n.backfill = last, backfill{pending: true}
	n.notice("proven: the witness shows that the disk is as the last process left it")
}

// backfill tracks whether a run that inherited its proof has made up for the time
// that it was down. It counts either way, like any slow follower. But whoever
// restarts replicas in turn must not go on to the next while this one is far behind.
type backfill struct {
	pending bool
	target  uint64 // the master's commit index when it first sent entries; zero until then
}

// hear takes the commit index of a message from the master. That of a heartbeat
// goes no further than what the master knows this run to hold.
func (b *backfill) hear(heartbeat bool, commit, applied uint64) {
	switch {
	case !heartbeat:
		b.target = cmp.Or(b.target, commit)
	case b.target != 0 && min(commit, applied) >= b.target:
		b.pending = false
	}
}

// recoverLog makes the log agree with the store. A log that does not lead to
// the store's position is worthless: the store holds all of it that was
// committed. That is so after a crash in the middle of installing a snapshot,
// or when the store was flushed ahead of the log's last sync.
func (n *Node) recoverLog(disk Disk) {
	at := disk.Position
	n.tail = tail{base: disk.BaseIndex, baseTerm: disk.BaseTerm}
	n.tail.append(disk.Entries)

	n.saved = ballot{term: disk.HardState.GetTerm(), vote: disk.HardState.GetVote()}
	if seen := max(at.Term, n.tail.lastTerm()); seen > n.saved.term {
		n.saved = ballot{term: seen}
	}
	// Sync before answering anyone: after a mere crash of the process, some of
	// what we just read may still be only in the kernel's cache.
	n.write(Write{HardState: n.saved.hardState(), Meta: n.meta(), Sync: true})

	if !n.tail.holds(at.Index, at.Term) {
		n.tail = tail{base: at.Index, baseTerm: at.Term}
		n.write(Write{Reset: &at, HardState: n.saved.hardState(), Meta: n.meta(), Sync: true})
	}
}

// knownCommit returns how much of the recovered log is surely committed. The
// commit index is never saved, which spares a write for each commit. But a
// replica must not campaign two memberships behind its log, and it needn't:
// a change is proposed only after the one before has committed.
func (n *Node) knownCommit() uint64 {
	changes := 0
	for _, e := range slices.Backward(n.tail.between(n.position.Index, n.tail.last())) {
		if changesMembers(e) {
			if changes++; changes == 2 {
				return e.GetIndex()
			}
		}
	}
	return n.position.Index
}

func (n *Node) startRaft() {
	hard := n.saved.hardState()
	hard.Commit = new(n.knownCommit())
	var err error
	n.raft, err = raft.NewRawNode(&raft.Config{
		ID:      n.id,
		Storage: raftStorage{&n.tail, hard, n.raftConf(n.position.members)},
		Applied: n.position.Index,
		// Only a master is ever ticked, to send a heartbeat, so the library's
		// timers and its unseeded randomness play no part.
		HeartbeatTick:             1,
		ElectionTick:              2,
		AsyncStorageWrites:        true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		MaxSizePerMsg:             maxMessageBytes,
		MaxInflightMsgs:           maxInflightMessages,
		MaxInflightBytes:          maxInflightBytes,
		MaxCommittedSizePerReady:  maxApplyBytes,
		MaxUncommittedEntriesSize: maxUncommittedBytes,
		Logger:                    &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
	})
	must(err)
}

// raftStorage adds to the tail what raft reads only once.
type raftStorage struct {
	*tail
	hard *raftpb.HardState
	conf *raftpb.ConfState
}

// InitialState implements raft.Storage.
func (s raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return s.hard, s.conf, nil
}
