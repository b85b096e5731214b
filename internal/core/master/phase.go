package master

// The master uses many cores by alternating two kinds of step. The coordinator, which is all of the
// Master but its shards, runs alone. It deals acknowledgements, KeepAlives and reads to the shards of their
// sessions. In a phase the shards do those side by side, while nothing else changes. The coordinator
// then takes the results at once, in the order in which the requests came.
//
// So a phase equals a serial execution, and needs no rule of its own: to wait for one is no different from
// arriving later. The outcome depends neither on the number of shards, nor on the order in which they run.
// journal/shards.md has the measurements.

import (
	"cmp"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/master/shard"
	"github.com/tallowmere/bastion/internal/core/state"
)

const (
	// From so many sessions work is gathered into phases, since to wake a thread costs as much as a hundred
	// KeepAlives. KeepAlives then wait for the next Tick. The rest waits for phaseGap, or for the next entry.
	gatherFromSessions = 50_000
	phaseGap           = maxGap / 2
)

// Shards says how a master divides its sessions' work.
type Shards = shard.Config

// IsLarge reports whether the master has so many sessions that work is worth passing to other threads, and has such threads.
func (m *Master) IsLarge() bool {
	return m.shardConfig.Count > 1 && m.state.Sessions.Len() >= cmp.Or(m.shardConfig.GatherFrom, gatherFromSessions)
}

// phaseAt returns when the next phase is due, unless an entry or a Tick comes first.
func (m *Master) phaseAt() clock.Instant {
	if !m.shards.HasWork() {
		return clock.Never
	}
	return m.lastPhaseAt.Add(phaseGap)
}

// runPhaseUnlessGathering follows whatever deals work to the shards.
func (m *Master) runPhaseUnlessGathering() {
	if !m.IsLarge() || m.shards.IsFull() {
		m.runPhase(true)
	}
}

// runPhase has the shards do their work, and acts on the results.
func (m *Master) runPhase(withKeepAlives bool) {
	if m.shards.HasWork() {
		m.lastPhaseAt = m.now
	}
	if !m.shards.Run(m.now, withKeepAlives) {
		return
	}
	// No invalidation may begin, and no entry be applied, until all the results are on their links (C3, C5).
	m.proceed(m.invalidator.acknowledged(m.now, m.shards.TakeAcknowledged()))
	if withKeepAlives {
		m.shards.TakeKeepAlives(m.answerKeepAlive)
	}
	m.shards.TakeQueries(m.answerQuery)
	m.reader.resumeRemovals(m.now, m.removals)
	m.removals = nil
}

// removeInterests keeps a removal from overtaking a read that brings the interest, and waits for its shard.
func (m *Master) removeInterests(r removal) {
	if !m.shards.HasWork() { // mutant:C1-removeInterests-phase
		m.reader.removeInterests(m.now, r)
		return
	}
	m.removals = append(m.removals, r)
	m.shards.AddWork(len(r.forgets))
}

// answerQuery answers a query that its shard has looked up, or parks it.
func (m *Master) answerQuery(q *shard.Query) {
	sess, from := q.Session, q.Read.Caller
	if q.Invalid != nil {
		from.Fail(q.Invalid)
		return
	}
	if q.Refused {
		from.Fail(errAdminByProxy)
		return
	}
	if q.Request == nil {
		m.reader.unpark(&q.Read)
	} else if q.Read.Read != nil {
		m.noteCall(sess, q.Request)
	}
	if q.NeedsRoute {
		m.sessions.Of(sess).NoteCall(from.Link)
	}
	switch {
	case sess == nil:
		from.Fail(state.ErrExpired)
	case q.Read.Read == nil:
		m.reader.answerRevalidation(m.now, from, sess, q.Revalidation)
	case !q.MayParkFirst:
		m.reader.decide(m.now, sess, q.Read, &q.Finding)
	case !m.reader.parkFirst(m.now, sess, q.Read):
		m.sessions.Of(sess).NoteCall(from.Link)
		m.reader.read(m.now, q.Read)
	}
}

// resume has the shards look again at reads that were parked.
func (m *Master) resume(reads []shard.Read) {
	for _, r := range reads {
		m.shards.AddQuery(shard.Sender{Token: r.Session}, nil, r)
	}
	m.runPhaseUnlessGathering()
}
