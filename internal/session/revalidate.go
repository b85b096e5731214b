package session

// When a cell restarts or is overloaded every cache lease lapses, and every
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

	"github.com/tallowmere/bastion/internal/pb"
)

// Room in a batch goes to entries that nobody is waiting for, if they were used this lately.
const revalidateUsed = time.Minute

type revalidation struct {
	queue  []*suspect
	asking bool // between steps it is, unless the queue is empty
}

// A suspect is an entry on its way through one revalidation.
type suspect struct {
	entry *entry
	reads []*Call // all began before it was asked after

	// The entry's, at that moment.
	answer *Answer
	doubt  uint64
}

// presumed reports whether there is an answer that is likely to be still right.
func (e *entry) presumed(statOnly bool) bool { return !e.changed && e.covering(statOnly) != nil }

// suspect queues an entry, unless it is queued.
func (s *Session) suspect(e *entry) *suspect {
	if e.queued == nil {
		e.reading++
		e.queued = &suspect{entry: e}
		s.revalidation.queue = append(s.revalidation.queue, e.queued)
	}
	return e.queued
}

// revalidate asks after the next batch, unless one is in flight.
func (s *Session) revalidate() {
	r := &s.revalidation
	if r.asking || len(r.queue) == 0 {
		return
	}
	r.asking = true
	batch, request := s.nextBatch()
	if r.asking = len(batch) > 0; !r.asking {
		return
	}
	s.begin(&Call{request: &pb.Request{Revalidate: request}, window: &s.calls.reads, done: func(reply *pb.Reply, _ error) {
		good := reply.GetRevalidated().GetGood()
		for i, sus := range batch {
			s.judge(sus, i < len(good) && good[i])
		}
		r.asking = false
		s.revalidate()
	}})
}

// nextBatch takes suspects from the queue, and lets go of those that need no asking after by now.
func (s *Session) nextBatch() (batch []*suspect, request *pb.Revalidate) {
	r, request := &s.revalidation, &pb.Revalidate{}
	for len(batch) < pb.MaxRevalidate && (len(r.queue) > 0 || len(batch) > 0 && s.suspectAnother()) {
		sus, e := r.queue[0], r.queue[0].entry
		if r.queue[0], r.queue, e.queued = nil, r.queue[1:], nil; e.changed || s.current(s.now, e, true) != nil {
			s.dismiss(sus)
			continue
		}
		sus.answer, sus.doubt = e.answer, s.cache.doubtOf(e)
		batch = append(batch, sus)
		request.Entries = append(request.Entries, &pb.Revalidate_Entry{Name: e.name, Version: e.answer.Version, Interest: e.interest})
	}
	return batch, request
}

// suspectAnother queues a voided entry before it is missed, if an answer could be kept.
func (s *Session) suspectAnother() bool {
	c := &s.cache
	for c.voided = min(c.voided, len(c.all)); c.voided > 0 && s.now < s.cacheUntil; {
		c.voided--
		if e := c.all[c.voided]; e.presumed(true) && e.idle() && !c.good(e) && s.now.Sub(e.used) < revalidateUsed {
			s.suspect(e)
			return true
		}
	}
	return false
}

// judge acts on what the master has said of a suspect. No answer counts as a bad one.
func (s *Session) judge(sus *suspect, good bool) {
	defer s.dismiss(sus)
	e := sus.entry
	if !good {
		e.changed = e.changed || s.state == Safe // jeopardy says nothing of the entry
		return
	}
	s.keep(e, sus.answer, sus.doubt)
	for _, c := range sus.reads {
		if c.request.Read.StatOnly || !sus.answer.statOnly {
			s.finish(c, &pb.Reply{Answer: sus.answer.Answer}, nil)
		}
	}
}

// dismiss has the reads and watches that still need an entry take it from the cache, or ask for themselves.
func (s *Session) dismiss(sus *suspect) {
	e := sus.entry
	e.reading--
	s.takeUp(e, sus.reads)
	if e.queued == nil {
		s.rewatch(e) // F4
	}
}
