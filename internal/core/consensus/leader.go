package consensus

import (
	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// A leader is what a replica keeps while raft leads one term. It is the cell's master
// once it has outwaited the earlier leases: see serving.
type leader struct {
	cfg     *Config
	self    *localReplica
	log     *raftLog
	raft    *raftNode
	peers   *peerHealth
	streams snapshotStreams
	out     *output

	term        uint64
	last        uint64 // the index of the newest entry proposed
	changed     uint64 // the index of the newest that may change the membership
	tracker     progressTracker
	ownDisk     ackTimer
	density     density
	lease       lease
	polls       pollCount
	named       []*progress // by the last early poll
	handover    *handover   // non-nil once the lease is given up
	heartbeatAt clock.Instant

	writeLimit int // see pace.go
	pacedAt    clock.Instant

	stamps stamper
	change *voterChange // non-nil from its announcement until it is proposed or given up

	began       clock.Instant
	succeeded   string    // the last master that this replica knew of; empty if none
	predecessor departure // how the last master went; released only if its term came just before ours

	slowLog, stuckStore stress
	noRoom              stress // since the store was last flushed
	flushed             uint64 // up to which index that was
	commits             commitWatch
	busyUntil           clock.Instant // see Node.Busy
	symptoms            symptoms
}

func (ld *leader) propose(now clock.Instant, tag byte, data []byte) bool {
	if ld.log.backlogged() || !ld.raft.propose(tag, data) {
		return false
	}
	ld.proposed(now)
	return true
}

func (ld *leader) proposed(now clock.Instant) {
	ld.last++
	ld.density.noteEntry(now)
	ld.ownDisk.noteSent(now, ld.last)
	ld.lease.propose(now)
}

// admit proposes that a run speak for a member, unless the log says so already. If the
// leader is too busy, a later tick tries again. If it reports true, the caller must
// drain raft, so that the admission is in the electorate before anything more is counted.
func (ld *leader) admit(now clock.Instant, member uint64, c runInfo) (proposed bool) {
	if c.run == 0 || !ld.tracker.needsAdmission(member, c) || ld.handover != nil {
		return false
	}
	// A log that ends in the announcement excuses a suspended voter, which must therefore not help to commit the change.
	if ld.change != nil && ld.log.electorate.admissions[member].isSuspension() { // mutant:history-admit
		return false
	}
	if !ld.propose(now, tagAdmission, pb.Encode(&pb.PeerAdmission{Member: member, Run: c.run})) {
		return false
	}
	ld.tracker.round++
	return true
}

// meetRun starts afresh with a follower whose reply comes from a new run.
func (ld *leader) meetRun(f *progress, msg *pb.PeerMessage) {
	if f.run != 0 {
		ld.forgetMatch(f)
	}
	ld.tracker.round++
	f.runInfo, f.metInRound, f.echo, f.retryAt = runInfoOf(msg), ld.tracker.round, 0, 0
	f.membersFlushed = 0
	f.pace = pace{}
}

// isRedundant reports whether a message is an empty append to a follower that was
// sent entries a moment ago. Raft sends one after every commit, which doubles
// the messages; the next entry or heartbeat tells of the commit as well. When
// raft sends one to make up for a loss, it sends another after each heartbeat.
func (ld *leader) isRedundant(now clock.Instant, msg *pb.PeerMessage) bool {
	if msg.Kind != pb.PeerMessage_APPEND || ld.tracker.followers[msg.To] == nil {
		return false
	}
	f := ld.tracker.followers[msg.To]
	if len(msg.Entries) > 0 {
		f.sentEntriesAt = now
		return false
	}
	// One that is being removed has no later chance to hear of that.
	return now.Sub(f.sentEntriesAt) < ld.cfg.heartbeatInterval() && ld.log.position.Index >= ld.changed
}
