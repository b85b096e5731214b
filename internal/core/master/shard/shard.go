// Package shard takes acknowledgements, renews leases and has reads answered, on many cores. It knows
// nothing of changes or the log. master/meeting.go says how it runs beside the coordinator.
package shard

import (
	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/master/link"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/prefetch"
)

// One step does so many requests: enough that their cache misses overlap, and few enough that the coordinator can wait for it.
const (
	leasesPerStep  = 64
	queriesPerStep = 16
)

// A Reader answers one shard's queries.
type Reader interface {
	// Answer answers a query, or keeps it for later. It must not keep the pointer.
	Answer(now clock.Instant, q *Query)
	// BeginTurn looks again at the calls that wait for their turn, or for news.
	BeginTurn(now clock.Instant)
	// Prefetch asks for what Answer will need of a name, beside the state: see package prefetch.
	Prefetch(name string)
}

// A shard serves some of the links, each in the order in which its batches came.
type shard struct {
	state   *state.State
	renewer Renewer
	reader  Reader
	lookups state.Prefetcher
	checks  []*pb.Sequencer // kept only for its memory

	// The coordinator adds to these.
	leaseBatches, callBatches batchQueue
	resumed                   fifo[[]Read]
	isTurnDue                 bool

	// They are unpacked into these, a step's worth at a time.
	leases  fifo[leaseRequest]
	queries fifo[Query]

	// The coordinator takes these.
	acknowledged []uint64 // the invalidations in which a cacher has been settled
	renewals     uint64
}

// A Sender is the session in whose name something has come.
type Sender struct {
	Token   uint64
	Session *state.Session // nil if it has ended, or is refused
	Refused bool           // it is an administrator's, and came by a proxy that may carry none (revocation)
}

func (s *shard) hasWork() bool { return s.hasLeaseWork() || s.hasQueries() || s.isTurnDue }

func (s *shard) hasLeaseWork() bool { return s.leases.len()+s.leaseBatches.size > 0 }
func (s *shard) hasQueries() bool   { return s.queries.len()+s.resumed.len()+s.callBatches.size > 0 }

// step does a little of its work. Leases go before all else (L5).
func (s *shard) step(now clock.Instant) {
	if s.hasLeaseWork() {
		s.stepLeases(now)
		return
	}
	if s.isTurnDue {
		s.isTurnDue = false
		s.reader.BeginTurn(now)
	}
	if s.hasQueries() {
		s.stepQueries(now)
	}
}

// identify finds a sender's session.
func (s *shard) identify(from *Sender, by *link.Link) {
	from.Session = s.state.Session(from.Token)
	if by.Standalone && from.Session != nil && from.Session.Admin() { // mutant:revocation-identify
		from.Session = nil
		from.Refused = true
	}
}

// unpackQueries takes reads that were parked and new calls in turn. While many of the former wait,
// it takes no new calls: those would only be parked behind them.
func (s *shard) unpackQueries() {
	for s.queries.len() < queriesPerStep && s.resumed.len()+s.callBatches.size > 0 {
		for n := 0; n < queriesPerStep && s.resumed.len() > 0; {
			for _, r := range s.resumed.pop() {
				s.queries.push(Query{Sender: Sender{Token: r.Session}, Read: r})
				n++
			}
		}
		if s.callBatches.size == 0 || s.resumed.len() > queriesPerStep {
			continue
		}
		b := s.callBatches.pop()
		if b.From.Closed {
			continue
		}
		for _, call := range b.Calls {
			s.queries.push(Query{Call: call, Read: Read{Caller: link.Caller{Link: b.From}}})
		}
		if b.EarnsCredit {
			b.From.OfShard.Taken++
		}
	}
}

func (s *shard) stepQueries(now clock.Instant) {
	s.unpackQueries()
	queries := s.queries.peek(queriesPerStep)
	openCalls(queries)
	s.prefetchQueries(queries)
	for i := range queries {
		q := &queries[i]
		s.identify(&q.Sender, q.Read.Caller.Link)
		s.reader.Answer(now, q)
	}
	s.queries.drop(len(queries))
}

// openCalls completes the queries that have just come. Another core has decoded them, so it takes a pass for each level.
func openCalls(queries []Query) {
	for i := range queries {
		prefetch.Object(queries[i].Call)
	}
	for i := range queries {
		prefetch.Object(queries[i].Call.GetRequest())
	}
	for i := range queries {
		prefetch.Object(queries[i].Call.GetRequest().GetRead())
		prefetch.Object(queries[i].Read.Read)
	}
	for i := range queries {
		if q := &queries[i]; q.Call != nil {
			q.Token = q.Call.Session
			q.Read = newRead(q.Read.Caller.Link, q.Call)
		}
	}
}

func (s *shard) prefetchQueries(queries []Query) {
	for i := range queries {
		q := &queries[i]
		s.lookups.Sessions(q.Token)
		prefetch.String(q.Read.GetName())
		if check := q.Call.GetRequest().GetCheck(); check != nil {
			s.checks = append(s.checks, check)
		} else if q.Read.Read != nil && !q.IsNewInterest() {
			s.lookups.Names(q.Read.Name)
		}
	}
	s.lookups.Prefetch(&s.state.View)
	for i := range queries {
		if q := &queries[i]; q.Read.Read != nil && !q.IsNewInterest() {
			s.reader.Prefetch(q.Read.Name)
		}
	}
	s.state.Locks.PrefetchChecks(s.checks)
	clear(s.checks)
	s.checks = s.checks[:0]
}
