package session

import (
	"slices"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// A reader answers reads and watches. It owns the cache, and makes the calls that
// fill it: as few as it can, since reads of one name wait for one another, or for a
// revalidation (revalidate.go). They never wait for a watch, whose read the master may hold.
type reader struct {
	lease *lease // only read
	calls *callTable

	stats         Stats
	cache         cache
	revalidations revalidationQueue
	doorkeeper    doorkeeper

	shortenAt       clock.Instant // when the long polls that wait for room have waited long enough
	shortenAbsentAt clock.Instant // those for absent names wait until then at least
}

func newReader(l *lease, calls *callTable, c cache) reader {
	return reader{lease: l, calls: calls, cache: c, doorkeeper: newDoorkeeper(), shortenAt: clock.Never}
}

// cached returns the answer under a name if that is a hit, or nil.
func (r *reader) cached(now clock.Instant, name string, statOnly bool) *Answer {
	e := r.cache.byName.get(name)
	return r.hit(now, e, r.current(now, e, statOnly))
}

// hit counts the use of an entry's answer and returns it, unless that is nil or only a part of a listing.
func (r *reader) hit(now clock.Instant, e *entry, a *Answer) *Answer {
	if a == nil || a.isPartial() { // mutant:changes-cached
		return nil
	}
	e.lastUsed = now
	r.stats.Hits++
	if e.onProbation {
		e.onProbation = false
		r.doorkeeper.earn(1)
	}
	return a
}

// current returns an entry's answer if it is sure to be current, or nil. The entry may be nil.
func (r *reader) current(now clock.Instant, e *entry, statOnly bool) *Answer {
	if e == nil || !r.lease.coversCache(now) || !r.cache.valid(e) { // P5 // mutant:L2-current
		return nil
	}
	return e.lastAnswer(statOnly)
}

// entry returns the entry for a name that is being used, and makes one if need be.
func (r *reader) entry(name string) *entry {
	e := r.cache.byName.get(name)
	if e == nil {
		e = r.cache.add(name, r.calls.nextID())
	}
	e.lastUsed = r.lease.now
	return e
}

// read handles a miss.
func (r *reader) read(name string, statOnly bool, done func(*Answer, error)) *Call {
	r.stats.Misses++
	isNew := r.cache.byName.get(name) == nil
	if isNew && !r.admit(name, statOnly) {
		return r.fetch(&pb.Read{Name: name, StatOnly: statOnly}, done)
	}
	e := r.entry(name)
	e.isRead = true
	e.onProbation = e.onProbation || isNew
	switch {
	case e.canRevalidate(statOnly) && !e.answer.isPartial():
		c := r.join(e, &r.revalidations.add(e).reads, statOnly, done)
		r.revalidate()
		return c
	case e.hasSharedRead:
		return r.join(e, &e.waiters, statOnly, done)
	}
	return r.startSharedRead(e, statOnly, done)
}

// fetch sends a read whose answer is not kept.
func (r *reader) fetch(read *pb.Read, done func(*Answer, error)) *Call {
	c := &Call{request: &pb.Request{Read: read}, window: &r.calls.reads}
	c.done = func(reply *pb.Reply, err error) { done(c.answer(reply, err)) }
	c.askPacked(false)
	return r.calls.submit(c)
}

// A readKind has the fields of a pb.Read that its entry does not decide.
type readKind struct{ statOnly, wait bool }

// newRead makes, but does not submit, a call that fills an entry. The known answer may be nil.
func (r *reader) newRead(e *entry, kind readKind, known *Answer, w *window, done func(*Answer, error)) *Call {
	whole := new(struct { // one allocation
		call    Call
		request pb.Request
		read    pb.Read
	})
	c, read := &whole.call, &whole.read
	whole.request.Read = read
	read.StatOnly, read.Wait = kind.statOnly, kind.wait
	read.Name, read.Interest = e.name, e.interest
	read.First, e.interestSent = !e.interestSent, true
	if known != nil {
		read.Known = known.Version
	}
	e.pendingReads++
	*c = Call{request: &whole.request, window: w, mayBlock: read.Wait, generation: r.cache.generation(e), known: known}
	c.askPacked(w != &r.calls.reads)
	c.done = func(reply *pb.Reply, err error) {
		e.pendingReads--
		e.dropUnlisted(c)
		a, err := c.answer(reply, err)
		switch {
		case err != nil:
		case a.Children != nil:
			r.storeListing(e, c, a, reply.Answer.Cacheable)
		case reply.Answer.Cacheable:
			r.cache.keep(e, a, c.generation, r.calls.lastID) // mutant:C4-newRead
		default:
			r.cache.remember(e, a, r.calls.lastID) // mutant:C9-newRead
		}
		done(a, err)
	}
	return c
}

// startSharedRead sends a read for which later reads of the entry will wait.
func (r *reader) startSharedRead(e *entry, statOnly bool, done func(*Answer, error)) *Call {
	e.hasSharedRead = true
	return r.calls.submit(r.newRead(e, readKind{statOnly: statOnly}, e.lastAnswer(statOnly), &r.calls.reads, func(a *Answer, err error) {
		e.hasSharedRead = false
		done(a, err)
		r.resumeWaiters(e)
	}))
}

// join makes a read that is not sent, but waits among others.
func (r *reader) join(e *entry, others *[]*Call, statOnly bool, done func(*Answer, error)) *Call {
	c := r.newRead(e, readKind{statOnly: statOnly}, e.lastAnswer(statOnly), &r.calls.reads, done)
	c.phase, *others = joined, append(*others, c)
	return c
}

func (r *reader) resumeWaiters(e *entry) {
	waiters := e.waiters
	e.waiters = nil
	r.resume(e, waiters)
}

// resume goes on with reads that waited for another call. Its answer may be from
// before they began, so they can have it only as a cache hit, or ask for themselves.
func (r *reader) resume(e *entry, reads []*Call) {
	for _, c := range reads {
		if c.phase != joined {
			continue // cancelled, or answered
		}
		if a := r.current(r.lease.now, r.cache.byName.get(e.name), c.request.Read.StatOnly); a != nil && !a.isPartial() {
			r.finishFromCache(c, a)
		} else {
			c.generation = r.cache.generation(e)
			c.knowListing(e.lastAnswer(c.request.Read.StatOnly))
			r.calls.submit(c)
		}
	}
}

// finishFromCache gives a read that was never sent an answer that the cache has.
func (r *reader) finishFromCache(c *Call, a *Answer) {
	c.knowListing(a)
	c.known = a
	r.calls.finish(c, &pb.Reply{Answer: &pb.Answer{Version: a.Version, Unchanged: true, Cacheable: a.Cacheable}}, nil)
}

// invalidate applies an invalidation from the master, after which it may be acknowledged.
func (r *reader) invalidate(inv *pb.Invalidation) {
	r.stats.Invalidations++
	if inv.All {
		r.invalidateAll() // A2 // mutant:A2-invalidate
	} else if e := r.cache.byName.get(inv.Name); e != nil {
		r.cache.invalidate(e)
		r.pollIfNeeded(e)
	} else {
		r.cache.forgets.add(inv.Name, r.calls.lastID)
	}
}

// invalidateAll voids the cache, and every answer on its way to it (C6).
func (r *reader) invalidateAll() {
	if len(r.cache.all) > 0 {
		r.stats.Voided++
	}
	r.cache.invalidateAll()
	for _, e := range r.cache.all {
		e.noticeUntil = 0 // mutant:C12-invalidateAll
		if !e.watchers.empty() && e.answer != nil {
			r.revalidations.add(e) // F4 // mutant:F4-invalidateAll
		}
	}
}

// maintain does the work that is due with each KeepAlive.
func (r *reader) maintain() {
	r.calls.inFlight.shrink()
	r.giveBackIfDue()
	r.cache.sweep(r.lease.now, r.calls.lastID)
}

// stop ends every watch for the given cause, and empties the cache.
func (r *reader) stop(cause error) {
	for _, e := range slices.Clone(r.cache.all) { // a copy, since a call that ends may evict entries
		for !e.watchers.empty() {
			r.endWatch(e.watchers.watches[0], cause)
		}
	}
	r.cache = newCache(0, r.cache.rand) // mutant:L4-stop
}
