package master

// The master uses many cores by having shards run beside the coordinator, which is all the rest of it. A shard
// serves some of the links: it takes their acknowledgements, renews their sessions, and answers their reads.
//
// The shards read the state, the pending names and the lease table, and nothing changes those while they run.
// Before the coordinator does, it holds a meeting: the shards stop after their present step, and it takes what they
// have for it and gives them what has come since. They stand still until StartShards. Meanwhile the coordinator can
// take in changes, talk to its followers and send replies, and only a change's invalidation waits for the next meeting.
//
// Each step of a shard could have been the coordinator's own at that moment, so this needs no rule of its own.
// What the shards answer leaves by Flush like all else, and so waits for the same evidence (L1, V4).
// Among themselves they share a few budgets and lists, each behind a lock that is held only briefly.
// journal/shards.md has the measurements.

import (
	"cmp"
	"slices"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/master/shard"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	// Below so many sessions the coordinator runs the shards itself, at once, since to wake a thread costs as much as a hundred KeepAlives.
	largeFromSessions = 50_000
	// From then on, unless the load is light, a request waits for a meeting for at most meetingGap, and so does its answer. A KeepAlive may wait for a Tick.
	meetingGap = maxGap / 2
	// maxArrivals bounds the batches that wait for a meeting.
	maxArrivals = 1024
)

// Shards says how a master divides its work.
type Shards = shard.Config

// An agenda is what waits for the next meeting.
type agenda struct {
	arrivals    []arrival
	unbegun     []unbegunChange
	isUrgent    bool          // it has more than KeepAlives
	isUnflushed bool          // there has been a meeting since the last Flush in one
	lastAt      clock.Instant // when the shards were last started

	acknowledged []uint64 // kept only for its memory
}

// An arrival is an Uplink, and a shard's part of it.
type arrival struct {
	up    *pb.Uplink
	batch shard.Batch
}

// An unbegunChange was admitted while the shards were running.
type unbegunChange struct {
	change  *change
	touches []string
}

// IsLarge reports whether the master has so many sessions that work is worth passing to other threads, and has such threads.
func (m *Master) IsLarge() bool {
	return m.shardConfig.Count > 1 && m.state.Sessions.Len() >= cmp.Or(m.shardConfig.RunFrom, largeFromSessions)
}

// HasLightLoad reports whether its reads and KeepAlives have lately been few.
func (m *Master) HasLightLoad() bool { return m.shards.IsLight() }

// meetingAt returns when the next meeting is due, unless an entry or a Tick brings one first.
func (m *Master) meetingAt() clock.Instant {
	if !m.agenda.isUrgent && !m.shards.IsRunning() {
		return clock.Never
	}
	return m.agenda.lastAt.Add(meetingGap)
}

// arrive takes what an Uplink has for a meeting.
func (m *Master) arrive(a arrival) {
	m.agenda.arrivals = append(m.agenda.arrivals, a)
	if len(a.batch.Calls)+len(a.up.Acks)+len(a.up.WideAcks) > 0 {
		m.agenda.isUrgent = true
	}
	if !m.IsLarge() || len(m.agenda.arrivals) >= maxArrivals {
		m.meet()
	}
}

// meet holds a meeting.
func (m *Master) meet() {
	m.shards.Stop()
	m.takeResults()
	for i, u := range m.agenda.unbegun {
		m.prefetchUnbegun(m.agenda.unbegun, i)
		m.invalidate(u.change, u.touches)
	}
	for _, a := range m.agenda.arrivals {
		m.acknowledgeWide(a.up)
		if !a.batch.From.Closed {
			a.batch.Via = m.sessions.Receive(a.batch.ArrivedAt, a.batch.From, a.up)
			if len(a.batch.Tokens) > 0 {
				a.batch.Horizon = m.horizonAt(a.batch.ArrivedAt) // mutant:C6-horizonAt
			}
			m.shards.Add(m.now, a.batch)
		}
	}
	m.agenda.unbegun = emptied(m.agenda.unbegun)
	m.agenda.arrivals = emptied(m.agenda.arrivals)
	m.agenda.isUrgent = false
	m.agenda.isUnflushed = true
	m.takeResults() // of a shard that was full
	m.runShardsIfLight()
}

// StopShards holds a meeting, unless they stand still already. Call it before anything writes to the state.
func (m *Master) StopShards() {
	if m.shards.IsRunning() {
		m.meet()
	}
}

// IsMeeting reports whether the shards stand still.
func (m *Master) IsMeeting() bool { return !m.shards.IsRunning() }

// StartShards lets the shards of a large master run, until the next meeting. Call it at the end of each turn.
func (m *Master) StartShards() {
	if m.shards.IsRunning() || !m.IsLarge() {
		return
	}
	m.agenda.isUrgent = m.agenda.isUrgent || m.agenda.isUnflushed
	m.shards.Start(m.now)
	if m.shards.IsRunning() {
		m.agenda.lastAt = m.now
	}
}

// runShardsIfLight spares their work the wait for two more meetings, if there is little of it.
func (m *Master) runShardsIfLight() {
	if !m.IsLarge() || m.shards.IsLight() {
		m.runShards()
	}
}

// runShards does all their work at once, in a meeting.
func (m *Master) runShards() {
	for m.shards.Run(m.now) {
		m.takeResults()
	}
}

// takeResults acts on all that the shards have left for the coordinator.
func (m *Master) takeResults() {
	acknowledged, renewals := m.shards.TakeResults(m.agenda.acknowledged[:0])
	m.agenda.acknowledged = acknowledged
	m.diag.stats.Renewals += renewals
	slices.Sort(acknowledged)
	m.proceed(m.invalidator.acknowledged(m.now, slices.Compact(acknowledged)))
	m.invalidator.calm(m.now)
	for _, rd := range m.readers {
		m.diag.stats.Reads += rd.reads
		rd.reads = 0
		for _, g := range rd.interests {
			m.logInterests(g)
		}
		rd.interests = emptied(rd.interests)
		for _, c := range rd.passedOn { // after the interests, so that no removal overtakes its own
			m.call(c.from, c.call, screenChange(c.call))
		}
		rd.passedOn = emptied(rd.passedOn)
	}
}

// resume has the shards look again at reads that were parked. They keep the slice.
func (m *Master) resume(reads []shard.Read) {
	for len(reads) > 0 {
		n := 1
		for n < len(reads) && reads[n].Caller.Link.Shard == reads[0].Caller.Link.Shard {
			n++
		}
		m.shards.Resume(reads[:n])
		reads = reads[n:]
	}
}

// resumeAtOnce looks again, in a meeting, at reads that were parked and cannot wait for their shards.
func (m *Master) resumeAtOnce(reads []shard.Read) {
	for _, r := range reads {
		rd := m.readers[r.Caller.Link.Shard]
		rd.unpark(&r)
		rd.read(m.now, r)
		m.agenda.isUrgent = m.agenda.isUrgent || len(rd.interests) > 0
	}
}

// emptied returns a slice with no elements, which keeps its room but nothing that it pointed to.
func emptied[T any](s []T) []T { return slices.Delete(s, 0, len(s)) }
