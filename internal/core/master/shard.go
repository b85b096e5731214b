package master

import (
	"slices"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

// A shard does the work that concerns one session alone, for its share of the sessions: it takes their
// acknowledgements, renews their leases, and looks up their reads. phase.go says when.
//
// Shards run beside one another. So each writes only to itself and to the sessionLeases of its own sessions,
// with their places in invalidations. All else is frozen meanwhile, and whatever must change it is left to the coordinator.
type shard struct {
	finder   finder
	renewer  renewer
	state    *state.State
	leases   *paged[sessionLease]
	prefetch leasePrefetcher

	// The coordinator fills these between phases, and finds the results in their places.
	acks       []ack
	keepAlives []keepAlive
	queries    []query

	acknowledged []*invalidation // those in which the acks have settled a cacher
}

// A sender is the session in whose name something has come.
type sender struct {
	token      uint64
	session    *state.Session // its shard finds it; nil if it has ended, or is refused
	standalone bool           // it came by a proxy that may carry no administrator (admin.go)
	refused    bool           // for that reason
}

// An ack is one session's acknowledgement of an invalidation of this epoch.
type ack struct {
	sender
	id uint64
}

// A query is a read or a revalidation.
type query struct {
	sender
	request *pb.Request // nil for a read that was parked
	read    read        // of a revalidation, only its caller

	mayParkFirst bool // see isFirst; nothing else has then been looked up
	needsRoute   bool // its session had no sessionLease yet
	finding      finding
	revalidation revalidation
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
func (s *shard) identify(from *sender) {
	from.session = s.state.Session(from.token)
	if from.standalone && from.session != nil && from.session.Admin() { // mutant:revocation-identify
		from.session = nil
		from.refused = true
	}
}

// leaseOf returns nil if the session is nil, or the coordinator has yet to make room for its lease.
func (s *shard) leaseOf(sess *state.Session) *sessionLease {
	if sess == nil {
		return nil
	}
	return s.leases.find(sess.Slot)
}

func (s *shard) acknowledge(acks []ack) {
	for i := range acks {
		s.prefetch.Sessions(acks[i].token)
	}
	s.prefetch.Prefetch(s.state)
	for i := range acks {
		s.identify(&acks[i].sender)
		s.prefetch.addLease(s.leaseOf(acks[i].session))
	}
	s.prefetch.loadLeases()
	for _, a := range acks {
		if lease := s.leaseOf(a.session); lease != nil {
			s.acknowledged = lease.acknowledge(a.id, s.acknowledged)
		}
	}
}

func (s *shard) renew(now clock.Instant, keepAlives []keepAlive) {
	for i := range keepAlives {
		s.prefetch.Sessions(keepAlives[i].token)
	}
	s.prefetch.Prefetch(s.state)
	for i := range keepAlives {
		s.identify(&keepAlives[i].sender)
		s.prefetch.addLease(s.leaseOf(keepAlives[i].session))
	}
	s.prefetch.loadLeases()
	for i := range keepAlives {
		k := &keepAlives[i]
		if lease := s.leaseOf(k.session); lease != nil && k.isRoutine(lease) {
			s.renewer.renew(now, k, lease)
		}
	}
}

func (s *shard) lookUp(queries []query) {
	for i := range queries {
		q := &queries[i]
		s.prefetch.Sessions(q.token)
		if q.read.Read != nil && !q.isNewInterest() {
			s.prefetch.Names(q.read.Name)
		}
	}
	s.prefetch.Prefetch(s.state)
	for i := range queries {
		q := &queries[i]
		s.identify(&q.sender)
		if q.request != nil && !q.isNewInterest() {
			s.prefetch.addLease(s.leaseOf(q.session))
		}
	}
	s.prefetch.loadLeases()
	for i := range queries {
		if q := &queries[i]; q.session != nil {
			s.lookUpOne(q)
		}
	}
}

func (q *query) isNewInterest() bool { return q.request != nil && isFirst(q.read.Read) }

func (s *shard) lookUpOne(q *query) {
	switch {
	case q.read.Read == nil:
		entries := q.request.Revalidate.Entries
		for _, e := range entries {
			s.prefetch.Names(e.Name)
		}
		s.prefetch.Prefetch(s.state)
		q.revalidation = s.finder.revalidate(q.session, entries)
	case q.isNewInterest() && s.finder.mayParkFirst(q.session, &q.read):
		q.mayParkFirst = true
		return
	default:
		s.finder.find(q.session, &q.read, &q.finding)
		s.finder.prepareReply(&q.read, &q.finding)
	}
	if q.request == nil {
		return
	}
	if lease := s.leaseOf(q.session); lease != nil {
		lease.noteCall(q.read.caller.link)
	} else {
		q.needsRoute = true
	}
}
