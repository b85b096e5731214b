package session

// When a cell restarts or is slow to change its master, every cache lease lapses and every
// cache is voided (C6), though hardly anything in them has changed. A call for
// each entry, or each read, would keep the cell overloaded. So an entry that is
// not known to have changed is not read again. It joins a queue, with the reads
// and watches that need it, and one call at a time asks after a batch of them (C8).
//
// "Good" from the master is the answer "unchanged and cacheable" to a read, and
// is used by the same rules: it is right for the reads that began before it was
// asked for, and is kept only if nothing has voided the entry since (C4). Whatever
// else becomes of the call, those who waited fall back on reads of their own.

import (
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// Room in a batch goes to entries that nobody is waiting for, if they were used this lately.
const revalidateUsed = time.Minute

// A revalidation is one entry's way through the queue and a batch.
type revalidation struct {
	entry *entry
	reads []*Call // all began before the batch was sent

	// The entry's, at that moment.
	answer     *Answer
	generation uint64
}

// A revalidationQueue has the entries that wait for a batch, each at most once.
type revalidationQueue struct {
	queued   []*revalidation
	inFlight bool // between steps a batch is, unless the queue is empty or waits for a renewal
}

// add queues an entry, unless it is queued. The entry is not idle until endRevalidation.
func (q *revalidationQueue) add(e *entry) *revalidation {
	if e.revalidation == nil {
		e.pendingReads++
		e.revalidation = &revalidation{entry: e}
		q.queued = append(q.queued, e.revalidation)
	}
	return e.revalidation
}

// pop takes the first from the queue. Later reads of its entry must wait for another (P4).
func (q *revalidationQueue) pop() *revalidation {
	v := q.queued[0]
	q.queued[0], q.queued = nil, q.queued[1:]
	v.entry.revalidation = nil
	return v
}

// revalidate sends the next batch, unless one is in flight. During a lapse it waits for the renewal, which
// would overtake it anyway, and may make it needless. So a cell that is late is not sent more for being late.
func (r *reader) revalidate() {
	q := &r.revalidations
	if q.inFlight || len(q.queued) == 0 || r.lease.expectsCacheBack() {
		return
	}
	q.inFlight = true
	batch, request := r.nextBatch()
	if len(batch) == 0 {
		q.inFlight = false
		return
	}
	r.stats.Revalidated += uint64(len(batch))
	r.calls.submit(&Call{request: &pb.Request{Revalidate: request}, window: &r.calls.reads, done: func(reply *pb.Reply, _ error) {
		good := reply.GetRevalidated().GetGood()
		for i, v := range batch {
			r.revalidated(v, i < len(good) && good[i])
			r.endRevalidation(v)
		}
		q.inFlight = false
		r.revalidate()
	}})
}

// revalidateAt returns when a batch that waits for a renewal is to be sent without one, or Never.
func (r *reader) revalidateAt() clock.Instant {
	if q := &r.revalidations; q.inFlight || len(q.queued) == 0 {
		return clock.Never
	}
	return r.lease.cacheAwaitedUntil()
}

// nextBatch takes entries from the queue, and lets go of those that need no revalidation by now.
// It fills what room is left with voided entries that have yet to be missed.
func (r *reader) nextBatch() (batch []*revalidation, request *pb.Revalidate) {
	q, now, request := &r.revalidations, r.lease.now, &pb.Revalidate{}
	for len(batch) < pb.MaxRevalidate {
		if len(q.queued) == 0 && len(batch) > 0 {
			if e := r.cache.nextToRevalidate(now, r.lease.coversCache(now)); e != nil {
				q.add(e)
			}
		}
		if len(q.queued) == 0 {
			break
		}
		v := q.pop()
		e := v.entry
		if e.maybeChanged || r.current(now, e, true) != nil {
			r.endRevalidation(v)
			continue
		}
		v.answer, v.generation = e.answer, r.cache.generation(e)
		batch = append(batch, v)
		request.Entries = append(request.Entries, &pb.Revalidate_Entry{Name: e.name, Version: e.answer.Version, Interest: e.interest})
	}
	return batch, request
}

// revalidated acts on what the master has said of an entry. No answer counts as a bad one.
func (r *reader) revalidated(v *revalidation, good bool) {
	e := v.entry
	if !good {
		e.maybeChanged = e.maybeChanged || r.lease.state == Safe // jeopardy says nothing of the entry
		return
	}
	r.cache.keep(e, v.answer, v.generation, r.calls.lastID) // mutant:C8-revalidated
	for _, c := range v.reads {                             // mutant:C8-revalidated-2
		if (c.request.Read.StatOnly || !v.answer.statOnly) && !v.answer.isPartial() {
			r.finishFromCache(c, v.answer)
		}
	}
}

// endRevalidation has the reads and watches that still need an entry take it from the cache, or ask for themselves.
func (r *reader) endRevalidation(v *revalidation) {
	e := v.entry
	e.pendingReads--
	r.resume(e, v.reads)
	if e.revalidation == nil {
		r.pollIfNeeded(e) // F4 // mutant:F4-endRevalidation
	}
}
