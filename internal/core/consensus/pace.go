package consensus

// A follower that is catching up must not be outrun: if the log is cut ahead of it, it needs another snapshot, and may never finish.
// So once it lacks half of what the log can keep for it, writes are slowed to what its own progress allows, until it has caught up:
//
//	while its snapshot comes   so that the whole of that costs another quarter of the log
//	while it applies entries   to half of its speed, so that it gains
//
// Writes are never slowed below leastRate, nor at all for a follower that moves more slowly than that. Such a one has a
// fault, which must not cost the others (P10). This is policy: a wrong figure costs time or a snapshot.

import (
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// paceSmoothing is how many heartbeats' replies a speed is averaged over.
const paceSmoothing = 16

// leastRate is in bytes a second. By default it is 8 MiB, or about 13,000 small writes.
func (c logLimits) leastRate() float64 { return float64(c.logBytes) / 32 }

// A meter turns the readings of a counter into a speed.
type meter struct {
	last, seen uint64 // at the last sample, and since
	isRead     bool
	perSecond  float64
}

func (m *meter) read(count uint64) {
	if !m.isRead {
		m.last, m.isRead = count, true
	}
	m.seen = max(m.seen, count)
}

func (m *meter) sample(elapsed time.Duration) {
	m.perSecond += (float64(m.seen-m.last)/elapsed.Seconds() - m.perSecond) / paceSmoothing
	m.last = m.seen
}

// A pace is how quickly one run of a follower is catching up.
type pace struct {
	snapshot, applied meter // bytes
	unapplied         int   // bytes of its own log
	slowsWrites       bool  // whenever it moves, until it has caught up

	slowSince clock.Instant // see shortcut.go
}

func (p *pace) hear(reply *pb.PeerMessage) {
	p.snapshot.read(reply.SnapshotBytes)
	p.applied.read(reply.AppliedBytes)
	p.unapplied = int(min(reply.UnappliedBytes, maxCounter))
}

// NoteSnapshotBytes says how many bytes of snapshots this run has received so far.
func (n *Node) NoteSnapshotBytes(now clock.Instant, total uint64) {
	n.log.pause.extend(now, total-n.log.snapshotBytes)
	n.log.snapshotBytes = total
}

// reportPace adds to the reply to a heartbeat what a pace hears.
func (l *raftLog) reportPace(reply *pb.PeerMessage) {
	reply.SnapshotBytes, reply.AppliedBytes = l.snapshotBytes, l.appliedBytes
	reply.UnappliedBytes = uint64(l.tail.bytesBetween(l.position.Index, l.commit))
}

// watchPaces sets writeLimit. It is called at each heartbeat.
func (ld *leader) watchPaces(now clock.Instant) {
	elapsed := max(now.Sub(ld.pacedAt), ld.cfg.heartbeatInterval())
	ld.pacedAt = now
	wasLimited := ld.writeLimit != 0
	ld.writeLimit = 0
	for _, f := range ld.tracker.sorted() {
		f.pace.snapshot.sample(elapsed)
		f.pace.applied.sample(elapsed)
		if !ld.keepsLogFor(now, f) {
			f.pace.slowsWrites, f.pace.slowSince = false, 0
			continue
		}
		lacks := ld.log.tail.bytesBetween(f.needsAfter(), ld.log.position.Index) + f.pace.unapplied
		ld.watchReplay(now, f, lacks)
		limit := f.pace.writeLimit(lacks, ld.log.limits)
		if limit != 0 && !wasLimited {
			ld.out.notice("slowing writes, so that %s can catch up", f.name)
		}
		if limit != 0 && (ld.writeLimit == 0 || limit < ld.writeLimit) {
			ld.writeLimit = limit
		}
	}
}

// writeLimit takes the bytes of committed entries that the follower has yet to apply. It returns zero for no limit.
func (p *pace) writeLimit(lacks int, limits logLimits) int {
	kept := limits.catchUpBytes()
	if lacks >= kept/2 { // mutant:P10-slowsWrites
		p.slowsWrites = true
	} else if lacks <= min(maxInflightBytes, kept/4) {
		p.slowsWrites = false
	}
	isStalled := p.snapshot.perSecond+p.applied.perSecond < limits.leastRate()
	if !p.slowsWrites || isStalled { // mutant:P10-isStalled
		return 0
	}
	share := min(float64(kept)/4/float64(max(limits.stateBytes, 1)), 0.5)
	return int(max(share*p.snapshot.perSecond+p.applied.perSecond/2, limits.leastRate(), 1))
}

// WriteLimit returns how many bytes of entries a second this master should propose at most, or zero for no limit.
func (n *Node) WriteLimit() int {
	if n.leader == nil {
		return 0
	}
	return n.leader.writeLimit
}
