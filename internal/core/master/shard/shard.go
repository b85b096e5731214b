// Package shard does a master's work for each session, on many cores. It knows nothing of changes, the
// log or admission: the coordinator deals it requests, and acts on the results. See master/phase.go.
package shard

import (
	"slices"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/master/lease"
	"github.com/tallowmere/bastion/internal/core/master/link"
	"github.com/tallowmere/bastion/internal/core/state"
)

// A shard does the work that concerns one session alone, for its share of the sessions: it takes their
// acknowledgements, renews their leases, and looks up their reads.
//
// Shards run beside one another. So each writes only to itself and to the lease.Records of its own sessions,
// with their places in invalidations. All else is frozen meanwhile, and whatever must change it is left to the coordinator.
type shard struct {
	finder   Finder
	renewer  Renewer
	state    *state.State
	prefetch lease.Prefetcher

	// The coordinator fills these between phases, and finds the results in their places.
	acks       []Ack
	keepAlives []KeepAlive
	queries    []Query

	acknowledged []uint64 // the invalidations in which the acks have settled a cacher
}

// A Sender is the session in whose name something has come.
type Sender struct {
	Token      uint64
	Session    *state.Session // its shard finds it; nil if it has ended, or is refused
	standalone bool           // it came by a proxy that may carry no administrator (revocation)
	Refused    bool           // for that reason
}

// SenderOf returns the sender of something that has come by a link.
func SenderOf(from *link.Link, token uint64) Sender {
	return Sender{Token: token, standalone: from.Standalone}
}

// An Ack is one session's acknowledgement of an invalidation of this epoch.
type Ack struct {
	Sender
	ID uint64
}

// run does all that the shard has been given. Acknowledgements go first, so that renewals need not repeat their invalidations.
func (s *shard) run(now clock.Instant, withKeepAlives bool) {
	for part := range slices.Chunk(s.acks, state.PrefetchBatch) {
		s.acknowledge(part)
	}
	if withKeepAlives {
		for part := range slices.Chunk(s.keepAlives, state.PrefetchBatch) {
			s.renew(now, part)
		}
	}
	for part := range slices.Chunk(s.queries, state.PrefetchBatch) {
		s.lookUp(part)
	}
	s.finder.forgetReplies()
}

// identify finds a sender's session.
func (s *shard) identify(from *Sender) {
	from.Session = s.state.Session(from.Token)
	if from.standalone && from.Session != nil && from.Session.Admin() { // mutant:revocation-identify
		from.Session = nil
		from.Refused = true
	}
}

// leaseOf returns nil if the session is nil, or the coordinator has yet to make room for its lease.
func (s *shard) leaseOf(sess *state.Session) *lease.Record {
	if sess == nil {
		return nil
	}
	return s.renewer.Sessions.Find(sess)
}

func (s *shard) acknowledge(acks []Ack) {
	for i := range acks {
		s.prefetch.Sessions(acks[i].Token)
	}
	s.prefetch.Prefetch(s.state)
	for i := range acks {
		s.identify(&acks[i].Sender)
		s.prefetch.AddLease(s.leaseOf(acks[i].Session))
	}
	s.prefetch.LoadLeases()
	for _, a := range acks {
		if record := s.leaseOf(a.Session); record != nil {
			s.acknowledged = record.Acknowledge(a.ID, s.acknowledged)
		}
	}
}

func (s *shard) renew(now clock.Instant, keepAlives []KeepAlive) {
	for i := range keepAlives {
		s.prefetch.Sessions(keepAlives[i].Token)
	}
	s.prefetch.Prefetch(s.state)
	for i := range keepAlives {
		s.identify(&keepAlives[i].Sender)
		s.prefetch.AddLease(s.leaseOf(keepAlives[i].Session))
	}
	s.prefetch.LoadLeases()
	for i := range keepAlives {
		k := &keepAlives[i]
		if record := s.leaseOf(k.Session); record != nil && k.isRoutine(record) {
			s.renewer.Renew(now, k, record)
		}
	}
}

func (s *shard) lookUp(queries []Query) {
	for i := range queries {
		q := &queries[i]
		if q.Request.GetRead() != nil {
			q.Invalid = CheckRequest(q.Request) // mutant:S4-lookUp
		}
		s.prefetch.Sessions(q.Token)
		if q.Read.Read != nil && q.Invalid == nil && !q.isNewInterest() {
			s.prefetch.Names(q.Read.Name)
		}
	}
	s.prefetch.Prefetch(s.state)
	for i := range queries {
		q := &queries[i]
		s.identify(&q.Sender)
		if q.Request != nil && !q.isNewInterest() {
			s.prefetch.AddLease(s.leaseOf(q.Session))
		}
	}
	s.prefetch.LoadLeases()
	for i := range queries {
		if q := &queries[i]; q.Session != nil && q.Invalid == nil {
			s.lookUpOne(q)
		}
	}
}

func (q *Query) isNewInterest() bool { return q.Request != nil && isFirst(q.Read.Read) }

func (s *shard) lookUpOne(q *Query) {
	switch {
	case q.Read.Read == nil:
		entries := q.Request.Revalidate.Entries
		for _, e := range entries {
			s.prefetch.Names(e.Name)
		}
		s.prefetch.Prefetch(s.state)
		q.Revalidation = s.finder.revalidate(q.Session, entries)
	case q.isNewInterest() && s.finder.mayParkFirst(q.Session, &q.Read):
		q.MayParkFirst = true
		return
	default:
		s.finder.Find(q.Session, &q.Read, &q.Finding)
		s.finder.prepareReply(&q.Read, &q.Finding)
	}
	if q.Request == nil {
		return
	}
	if record := s.leaseOf(q.Session); record != nil {
		record.NoteCall(q.Read.Caller.Link)
	} else {
		q.NeedsRoute = true
	}
}
