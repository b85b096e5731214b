// Package shard takes acknowledgements, renews leases and has reads answered, for some of a master's links.
// It knows nothing of changes or the log. master/workers.go says how shards run beside the coordinator.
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
	// Answer answers a query, or keeps it for later. It must not keep the pointer, nor the query's Call or its Request.
	Answer(now clock.Instant, q *Query)
	// BeginTurn looks again at the calls that wait for their turn, or for news.
	BeginTurn(now clock.Instant)
}

// A Shard serves some of the links, each in the order in which its batches came. One goroutine at a time may use it.
type Shard struct {
	state   *state.View
	renewer Renewer
	reader  Reader
	lookups state.Prefetcher
	checks  []*pb.Sequencer // kept only for its memory

	leaseBatches, callBatches batchQueue
	resumed                   Queue[[]Read]
	isTurnDue                 bool

	// Those are unpacked into these, a step's worth at a time.
	leases  Queue[leaseRequest]
	queries Queue[Query]

	// See TakeResults.
	acknowledged []uint64 // the invalidations in which a cacher has been settled
	renewals     uint64
}

// New returns a shard with nothing to do.
func New(st *state.View, rn Renewer, reader Reader) *Shard {
	return &Shard{state: st, renewer: rn, reader: reader}
}

// Add takes a batch.
func (s *Shard) Add(b Batch) {
	if n := len(b.Acks) + len(b.Tokens); n > 0 {
		s.leaseBatches.push(b, n)
	}
	if len(b.Calls) > 0 || b.EarnsCredit {
		s.callBatches.push(b, len(b.Calls))
	}
}

// Resume has reads that were parked looked at again. It keeps the slice.
func (s *Shard) Resume(reads []Read) { s.resumed.Push(reads) }

// BeginTurn has the next step of queries call the reader's BeginTurn.
func (s *Shard) BeginTurn() { s.isTurnDue = true }

// Waiting returns how many requests of each kind it has yet to unpack.
func (s *Shard) Waiting() (leases, calls int) { return s.leaseBatches.size, s.callBatches.size }

// HeardUntil returns a time before which every KeepAlive that it was given has been answered.
func (s *Shard) HeardUntil(now clock.Instant) clock.Instant {
	for _, r := range s.leases.Peek(s.leases.Len()) {
		now = min(now, r.batch.ArrivedAt)
	}
	waiting := s.leaseBatches.batches.Peek(s.leaseBatches.batches.Len())
	for i := range waiting {
		now = min(now, waiting[i].ArrivedAt)
	}
	return now
}

// TakeResults adds the ids of the invalidations that may have ended, and returns how many sessions have been renewed.
func (s *Shard) TakeResults(acknowledged []uint64) (_ []uint64, renewals uint64) {
	acknowledged, renewals = append(acknowledged, s.acknowledged...), s.renewals
	s.acknowledged = s.acknowledged[:0]
	s.renewals = 0
	return acknowledged, renewals
}

// A Sender is the session in whose name something has come.
type Sender struct {
	Token   uint64
	Session *state.Session // nil if it has ended, or is refused
	Refused bool           // it is an administrator's, and came by a proxy that may carry none (revocation)
}

// HasLeases reports whether StepLeases has anything to do.
func (s *Shard) HasLeases() bool { return s.leases.Len()+s.leaseBatches.size > 0 }

// HasQueries reports whether StepQueries has.
func (s *Shard) HasQueries() bool {
	return s.isTurnDue || s.queries.Len()+s.resumed.Len()+s.callBatches.size > 0
}

// identify finds a sender's session.
func (s *Shard) identify(from *Sender, by *link.Link) {
	from.Session = s.state.Session(from.Token)
	if by.Standalone && from.Session != nil && from.Session.Admin() { // mutant:revocation-identify
		from.Session = nil
		from.Refused = true
	}
}

// unpackQueries takes reads that were parked and new calls in turn. While many of the former wait,
// it takes no new calls: those would only be parked behind them.
func (s *Shard) unpackQueries() {
	for s.queries.Len() < queriesPerStep && s.resumed.Len()+s.callBatches.size > 0 {
		for n := 0; n < queriesPerStep && s.resumed.Len() > 0; {
			for _, r := range s.resumed.Pop() {
				s.queries.Push(Query{Sender: Sender{Token: r.Session}, Read: r})
				n++
			}
		}
		if s.callBatches.size == 0 || s.resumed.Len() > queriesPerStep {
			continue
		}
		b := s.callBatches.pop()
		if b.From.Closed {
			continue
		}
		for _, call := range b.Calls {
			s.queries.Push(Query{Call: call, Read: Read{Caller: link.Caller{Link: b.From}}})
		}
		if b.Received != nil {
			s.queries.Last().ends = b.Received
		}
		if b.EarnsCredit {
			b.From.OfShard.NoteTaken(b.ArrivedAt)
		}
	}
}

// StepQueries answers a few queries. It asks after each whether to leave the rest.
func (s *Shard) StepQueries(now clock.Instant, mustYield func() bool) {
	if s.isTurnDue {
		s.isTurnDue = false
		s.reader.BeginTurn(now)
	}
	s.unpackQueries()
	queries := s.queries.Peek(queriesPerStep)
	openCalls(queries)
	s.prefetchQueries(queries)
	done := 0
	for done < len(queries) && (done == 0 || !mustYield()) {
		q := &queries[done]
		s.identify(&q.Sender, q.Read.Caller.Link)
		s.reader.Answer(now, q)
		q.ends.Release()
		done++
	}
	s.queries.Drop(done)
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

func (s *Shard) prefetchQueries(queries []Query) {
	for i := range queries {
		q := &queries[i]
		prefetch.String(q.Read.GetName())
		if q.Read.GetInterest() != 0 && !q.IsNewInterest() {
			s.lookups.Interest(q.Token, q.Read.Name)
		} else {
			s.lookups.Session(q.Token)
		}
		if check := q.Call.GetRequest().GetCheck(); check != nil {
			s.checks = append(s.checks, check)
		} else if q.Read.Read != nil {
			s.lookups.Node(q.Read.Name)
		}
	}
	s.lookups.Checks(s.state, s.checks)
	s.lookups.Prefetch(s.state)
	clear(s.checks)
	s.checks = s.checks[:0]
}
