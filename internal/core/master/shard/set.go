package shard

import (
	"slices"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	// Work is counted in KeepAlives: one for each request, and lookupWork for each name that it reads.
	lookupWork = 8
	// An untracked session's renewal looks up each of its interests.
	untrackedWork = 4 * lookupWork
	// maxShardWork is how much may wait for each shard, at most one batch over.
	maxShardWork = 2048
	maxShards    = 64
)

// Config says how a master divides its sessions' work. The zero value is one shard, which the caller's goroutine runs.
type Config struct {
	Count int
	// Run calls do for each shard below count, in any order or all at once, and returns when all
	// have returned. Work is in proportion to the time that they take.
	Run func(count, work int, do func(shard int))
	// GatherFrom is from how many sessions work is gathered into phases. It is zero, unless a test has too few for the default.
	GatherFrom int
}

// A Set has the shards, and remembers the order in which they were dealt their work.
type Set struct {
	cfg Config
	all []*shard

	keepAliveOrder, queryOrder []uint8 // the shard of each
	work                       int     // that waits, but for KeepAlives
	keepAliveWork              int

	acknowledged []uint64 // kept only for its memory
	touched      int      // see lease.Prefetcher
}

// NewSet returns shards that read the state and the pending names.
func NewSet(cfg Config, st *state.State, pending pendingNames, rn Renewer) Set {
	set := Set{cfg: cfg}
	for range min(max(cfg.Count, 1), maxShards) {
		set.all = append(set.all, &shard{state: st, finder: NewFinder(st, pending), renewer: rn})
	}
	return set
}

// numberOf returns the shard of a session. A token is a hash already.
func (set *Set) numberOf(token uint64) uint8 {
	return uint8(uint64(uint32(token)) * uint64(len(set.all)) >> 32)
}

// AddAck deals an acknowledgement to its shard.
func (set *Set) AddAck(a Ack) {
	s := set.all[set.numberOf(a.Token)]
	s.acks = append(s.acks, a)
	set.work++
}

// AddKeepAlive deals a KeepAlive to its shard.
func (set *Set) AddKeepAlive(k KeepAlive) {
	n := set.numberOf(k.Token)
	set.all[n].keepAlives = append(set.all[n].keepAlives, k)
	set.keepAliveOrder = append(set.keepAliveOrder, n)
	set.keepAliveWork++
	if !k.Batch.Tracked {
		set.keepAliveWork += untrackedWork
	}
}

// AddQuery deals a query to its shard.
func (set *Set) AddQuery(from Sender, request *pb.Request, r Read) {
	n := set.numberOf(from.Token)
	set.all[n].queries = append(set.all[n].queries, Query{Sender: from, Request: request, Read: r})
	set.queryOrder = append(set.queryOrder, n)
	set.work += 1 + lookupWork*len(request.GetRevalidate().GetEntries())
	if !isFirst(request.GetRead()) {
		set.work += lookupWork
	}
}

// AddWork counts some that the coordinator keeps until the next phase, so that IsFull bounds it too.
func (set *Set) AddWork(work int) { set.work += work }

// HasWork reports whether anything but KeepAlives is waiting.
func (set *Set) HasWork() bool { return set.work > 0 }

// IsFull reports whether so much is waiting that it should be done now.
func (set *Set) IsFull() bool {
	return set.work+set.keepAliveWork >= maxShardWork*len(set.all)
}

// Run has the shards do their work, and reports whether there was any. If so the caller must
// take all the results, before it deals them more or changes anything that they have read.
func (set *Set) Run(now clock.Instant, withKeepAlives bool) bool {
	work := set.work
	set.work = 0
	if withKeepAlives {
		work += set.keepAliveWork
		set.keepAliveWork = 0
	}
	switch {
	case work == 0:
	case len(set.all) == 1:
		set.all[0].run(now, withKeepAlives)
	default:
		set.cfg.Run(len(set.all), work, func(n int) { set.all[n].run(now, withKeepAlives) })
	}
	return work > 0
}

// TakeAcknowledged returns the ids of the invalidations that may have ended, in order. They are good until the next call.
func (set *Set) TakeAcknowledged() []uint64 {
	all := set.acknowledged[:0]
	for _, s := range set.all {
		all = append(all, s.acknowledged...)
		s.acknowledged = s.acknowledged[:0]
		s.acks = emptied(s.acks)
	}
	slices.Sort(all)
	set.acknowledged = slices.Compact(all)
	return set.acknowledged
}

// TakeKeepAlives passes them on in the order in which they were dealt.
func (set *Set) TakeKeepAlives(take func(*KeepAlive)) {
	var next [maxShards]int
	for _, n := range set.keepAliveOrder {
		take(&set.all[n].keepAlives[next[n]])
		next[n]++
	}
	for _, s := range set.all {
		s.keepAlives = emptied(s.keepAlives)
	}
	set.keepAliveOrder = set.keepAliveOrder[:0]
}

// TakeQueries does the same for queries.
func (set *Set) TakeQueries(take func(*Query)) {
	for _, s := range set.all { // the sessions are in other cores' caches
		for i := range s.queries {
			if sess := s.queries[i].Session; sess != nil {
				set.touched += len(sess.Principal()) + sess.InterestCount()
			}
		}
	}
	var next [maxShards]int
	for _, n := range set.queryOrder {
		take(&set.all[n].queries[next[n]])
		next[n]++
	}
	for _, s := range set.all {
		s.queries = emptied(s.queries)
	}
	set.queryOrder = set.queryOrder[:0]
}

// emptied returns a slice with no elements, which keeps its room but nothing that it pointed to.
func emptied[T any](s []T) []T { return slices.Delete(s, 0, len(s)) }
