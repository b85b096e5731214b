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
	"slices"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	// From so many sessions work is gathered into phases, since to wake a thread costs as much as a hundred
	// KeepAlives. KeepAlives then wait for the next Tick. The rest waits for phaseGap, or for the next entry.
	gatherFromSessions = 50_000
	phaseGap           = maxGap / 2

	// maxShardWork is how many requests may wait for each shard, at most one batch over. They take a millisecond or two.
	maxShardWork = 1024
	maxShards    = 64
)

// Shards says how a master divides its sessions' work. The zero value is one shard, which the caller's goroutine runs.
type Shards struct {
	Count int
	// Run calls do for each shard below count, in any order or all at once, and returns when all
	// have returned. Work is how many requests they have between them, of about a microsecond each.
	Run func(count, work int, do func(shard int))
	// GatherFrom replaces gatherFromSessions. It is zero, unless a test has too few sessions.
	GatherFrom int
}

// A shardSet has the shards, and remembers the order in which they were dealt their work.
type shardSet struct {
	cfg Shards
	all []*shard

	keepAliveOrder, queryOrder []uint8       // the shard of each
	work                       int           // that waits, but for KeepAlives
	ranAt                      clock.Instant // the last phase that had any such

	acknowledged []*invalidation // kept only for its memory
	touched      int             // see leasePrefetcher
}

func (m *Master) newShards(cfg Shards) shardSet {
	set := shardSet{cfg: cfg}
	for range min(max(cfg.Count, 1), maxShards) {
		set.all = append(set.all, &shard{state: m.state, leases: &m.sessions.leases, finder: newFinder(m.state, m.invalidator), renewer: m.renewer})
	}
	return set
}

// numberOf returns the shard of a session. A token is a hash already.
func (set *shardSet) numberOf(token uint64) uint8 {
	return uint8(uint64(uint32(token)) * uint64(len(set.all)) >> 32)
}

func (set *shardSet) addAck(a ack) {
	s := set.all[set.numberOf(a.token)]
	s.acks = append(s.acks, a)
	set.work++
}

func (set *shardSet) addKeepAlive(k keepAlive) {
	n := set.numberOf(k.token)
	set.all[n].keepAlives = append(set.all[n].keepAlives, k)
	set.keepAliveOrder = append(set.keepAliveOrder, n)
}

func (set *shardSet) addQuery(from sender, request *pb.Request, r read) {
	n := set.numberOf(from.token)
	set.all[n].queries = append(set.all[n].queries, query{sender: from, request: request, read: r})
	set.queryOrder = append(set.queryOrder, n)
	set.work += 1 + len(request.GetRevalidate().GetEntries())
}

func (set *shardSet) isFull() bool {
	return set.work+len(set.keepAliveOrder) >= maxShardWork*len(set.all)
}

func (set *shardSet) run(now clock.Instant, work int, withKeepAlives bool) {
	if len(set.all) == 1 {
		set.all[0].run(now, withKeepAlives)
		return
	}
	set.cfg.Run(len(set.all), work, func(n int) { set.all[n].run(now, withKeepAlives) })
}

// takeAcknowledged returns the invalidations that the last phase may have ended, oldest first. They are good until the next call.
func (set *shardSet) takeAcknowledged() []*invalidation {
	all := emptied(set.acknowledged)
	for _, s := range set.all {
		all = append(all, s.acknowledged...)
		s.acknowledged = emptied(s.acknowledged)
		s.acks = emptied(s.acks)
	}
	slices.SortFunc(all, func(a, b *invalidation) int { return cmp.Compare(a.message.Id, b.message.Id) })
	set.acknowledged = slices.Compact(all)
	return set.acknowledged
}

// emptied returns a slice with no elements, which keeps its room but nothing that it pointed to.
func emptied[T any](s []T) []T { return slices.Delete(s, 0, len(s)) }

// IsLarge reports whether the master has so many sessions that work is worth passing to other threads, and has such threads.
func (m *Master) IsLarge() bool {
	return len(m.shards.all) > 1 && m.state.Sessions.Len() >= cmp.Or(m.shards.cfg.GatherFrom, gatherFromSessions)
}

// phaseAt returns when the next phase is due, unless an entry or a Tick comes first.
func (m *Master) phaseAt() clock.Instant {
	if m.shards.work == 0 {
		return clock.Never
	}
	return m.shards.ranAt.Add(phaseGap)
}

// runPhaseUnlessGathering follows whatever deals work to the shards.
func (m *Master) runPhaseUnlessGathering() {
	if !m.IsLarge() || m.shards.isFull() {
		m.runPhase(true)
	}
}

// runPhase has the shards do their work, and acts on the results.
func (m *Master) runPhase(withKeepAlives bool) {
	set, work := &m.shards, m.shards.work
	if work > 0 {
		set.ranAt = m.now
		set.work = 0
	}
	if withKeepAlives {
		work += len(set.keepAliveOrder)
	}
	if work == 0 {
		return
	}
	set.run(m.now, work, withKeepAlives)
	// No invalidation may begin, and no entry be applied, until all the results are on their links (C3, C5).
	m.proceed(m.invalidator.acknowledged(m.now, set.takeAcknowledged()))
	if withKeepAlives {
		m.takeRenewals()
	}
	m.takeQueries()
}

func (m *Master) takeRenewals() {
	set := &m.shards
	var next [maxShards]int
	for _, n := range set.keepAliveOrder {
		m.answerKeepAlive(&set.all[n].keepAlives[next[n]])
		next[n]++
	}
	for _, s := range set.all {
		s.keepAlives = emptied(s.keepAlives)
	}
	set.keepAliveOrder = set.keepAliveOrder[:0]
}

func (m *Master) takeQueries() {
	set := &m.shards
	for _, s := range set.all { // the sessions are in other cores' caches
		for i := range s.queries {
			if sess := s.queries[i].session; sess != nil {
				set.touched += len(sess.Principal()) + sess.InterestCount()
			}
		}
	}
	var next [maxShards]int
	for _, n := range set.queryOrder {
		m.answerQuery(&set.all[n].queries[next[n]])
		next[n]++
	}
	for _, s := range set.all {
		s.queries = emptied(s.queries)
	}
	set.queryOrder = set.queryOrder[:0]
}

// answerQuery answers a query that its shard has looked up, or parks it.
func (m *Master) answerQuery(q *query) {
	sess, from := q.session, q.read.caller
	if q.refused {
		from.fail(errAdminByProxy)
		return
	}
	if q.request == nil {
		m.reader.unpark(&q.read)
	} else if q.read.Read != nil {
		m.noteCall(sess, q.request)
	}
	if q.needsRoute {
		m.sessions.of(sess).noteCall(from.link)
	}
	switch {
	case sess == nil:
		from.fail(state.ErrExpired)
	case q.read.Read == nil:
		m.reader.answerRevalidation(m.now, from, sess, q.revalidation)
	case !q.mayParkFirst:
		m.reader.decide(m.now, sess, q.read, &q.finding)
	case !m.reader.parkFirst(m.now, sess, q.read):
		m.sessions.of(sess).noteCall(from.link)
		m.reader.read(m.now, q.read)
	}
}

// resume has the shards look again at reads that were parked.
func (m *Master) resume(reads []read) {
	for _, r := range reads {
		m.shards.addQuery(sender{token: r.session}, nil, r)
	}
	m.runPhaseUnlessGathering()
}
