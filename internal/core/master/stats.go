package master

import (
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/stats"
	"github.com/tallowmere/bastion/internal/pb"
)

// historySeconds is how many seconds a CellStats looks back.
const historySeconds = 180

// A Stats counts what masters have done. No decision depends on it.
type Stats struct {
	CachersLeftToProxies uint64 // of CachersInvalidated, those of wide invalidations

	Reads, Renewals                           uint64
	Opened, Expired                           uint64 // sessions
	CachersInvalidated                        uint64 // one for each cacher of each invalidation
	HeldWrites                                uint64 // times that one had to ask again, because the disks were behind
	InvalidationsEnded, InvalidationsTimedOut uint64 // that have ended; that ended with a cacher still silent
	BecameBusy, CalmedByReads, CalmedByQuiet  uint64 // names (C9)
	WatchersDelayed                           uint64 // because fan-outs were over their budget

	// Clients' changes: from acceptance to the end of their invalidation, from
	// there until they were applied, and both together.
	Cachers, Commit, Change stats.Histogram
}

// A Backlog is the work that a master has in hand.
type Backlog struct {
	Invalidations, Changes, Reads int

	ChangeBytes, ReserveBytes, ReadBytes, FetchBytes int // taken from each pool
}

// A statsRecorder adds to a Stats, and keeps a summary of each recent second.
type statsRecorder struct {
	*Stats
	last     Stats         // as it was a second ago
	longest  time.Duration // wait for cachers since then
	secondAt clock.Instant // when the present second ends
	seconds  []*pb.CellStats_Second
}

// RecordStatsIn makes the master add to counts that outlive it.
func (m *Master) RecordStatsIn(s *Stats) {
	m.diag.stats.Stats, m.diag.stats.last = s, *s
	m.invalidator.stats = s
}

// Backlog takes constant time. Unless the shards are running, it also brings the Stats up to date.
func (m *Master) Backlog() Backlog {
	if m.AreShardsStopped() {
		m.gather()
	}
	p, parked := m.admission.pools, 0
	for _, w := range m.workers.all {
		parked += int(w.reader.parked.Load())
	}
	m.admission.mu.Lock()
	defer m.admission.mu.Unlock()
	return Backlog{len(m.invalidator.active), m.admission.changes.Len(), parked, p.changes.Used(), p.reserve.Used(), p.reads.Used(), p.fetches.Used()}
}

// SessionPools returns the most that all sessions may take: see memory.go.
func (m *Master) SessionPools() (memory, disk int) {
	return m.admission.memory.memory.size, m.admission.memory.disk.size
}

// countChange takes a change that has been applied.
func (r *statsRecorder) countChange(now clock.Instant, ch *change) {
	switch c := ch.command; {
	case c.Change != nil:
		r.longest = max(r.longest, ch.enqueued.Sub(ch.accepted))
		r.Cachers.Observe(ch.enqueued.Sub(ch.accepted))
		r.Commit.Observe(now.Sub(ch.enqueued))
		r.Change.Observe(now.Sub(ch.accepted))
	case c.Open != nil:
		r.Opened++
	case c.Expire:
		r.Expired++
	}
}

// tick closes each second as it ends. Those that a stall skips are empty.
func (r *statsRecorder) tick(now clock.Instant, sessions int) {
	r.secondAt = max(r.secondAt, now.Add(-historySeconds*time.Second))
	for ; now >= r.secondAt; r.secondAt = r.secondAt.Add(time.Second) {
		commit := r.Commit.Since(&r.last.Commit)
		r.seconds = append(r.seconds[max(len(r.seconds)-historySeconds+1, 0):], &pb.CellStats_Second{
			Changes: uint32(commit.Count()), Reads: uint32(r.Reads - r.last.Reads), Sessions: uint32(sessions),
			CachersLongestSeconds: r.longest.Seconds(),
			CommitP99Seconds:      commit.Quantile(0.99).Seconds(),
		})
		r.last, r.longest = *r.Stats, 0
	}
}
