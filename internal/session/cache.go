package session

import (
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	maxEntries    = 50_000 // well within the cell's limit on interest
	entryOverhead = 256
	// An entry that is out of date and unread for this long is dropped, so
	// that writers stop waiting for a client that no longer cares.
	staleFor     = 10 * time.Second
	sweepEntries = 64 // looked at with each KeepAlive
)

// An Answer is what was read under a name. It never changes.
type Answer struct {
	*pb.Answer
	// Err is set if the name is absent, or a listing was asked of a file.
	// These are answers too, and are cached like any other.
	Err error

	statOnly bool
}

// An entry is the session's interest in one name, and the last answer for it.
type entry struct {
	name     string
	interest uint64
	shown    bool // a read has carried it
	at       int  // in cache.all

	answer *Answer // kept when out of date, to revalidate by version (C6)
	// Every invalidation raises doubt. The answer is good if the doubt, with
	// the cache's own, is what it was when the read was sent (C4).
	doubt, readAt uint64
	changed       bool // there is word that the answer may be out of date, beyond a lapse

	used    clock.Instant
	size    int
	reading int      // calls in flight
	first   *Call    // of the application's, if any is
	behind  []*Call  // those that wait to see if its answer is kept
	queued  *suspect // unless nil, it waits to be revalidated
	watches []*Watch
	poll    *Call         // the read for its watches, if one is under way
	newsBy  clock.Instant // until then a watch's read is likely to be answered at any moment
}

type cache struct {
	byName map[string]*entry
	all    []*entry
	sweep  int    // the next of all to look at
	doubt  uint64 // raised to distrust every entry at once
	voided int    // of all, so many may still need revalidating since then
	room   int    // bytes

	forgets    []*pb.Forget // not yet sent
	forgetting bool         // a batch of them is in flight

	awaited      []*entry // those with reads behind a watch's
	awaitedUntil clock.Instant
}

func newCache(bytes int) cache {
	return cache{byName: map[string]*entry{}, doubt: 1, room: bytes, awaitedUntil: clock.Never}
}

func (c *cache) doubtOf(e *entry) uint64 { return c.doubt + e.doubt }
func (c *cache) good(e *entry) bool      { return e.readAt == c.doubtOf(e) }
func (e *entry) idle() bool              { return e.reading == 0 && len(e.watches) == 0 }

// covering returns the last answer, good or not, if it holds all that is asked for.
func (e *entry) covering(statOnly bool) *Answer {
	if e.answer == nil || e.answer.statOnly && !statOnly {
		return nil
	}
	return e.answer
}

// Cached returns the answer under a name if it is sure to be current, or nil.
// It needs no Flush.
func (s *Session) Cached(now clock.Instant, name string, statOnly bool) *Answer {
	e := s.cache.byName[name]
	a := s.current(now, e, statOnly)
	if a != nil {
		e.used = now
		s.stats.Hits++
	}
	return a
}

func (s *Session) current(now clock.Instant, e *entry, statOnly bool) *Answer {
	if e == nil || now >= s.cacheUntil || !s.cache.good(e) { // P5
		return nil
	}
	return e.covering(statOnly)
}

// Fetch asks the master, and leaves the cache out of it.
func (s *Session) Fetch(now clock.Instant, r *pb.Read, done func(*Answer, error)) *Call {
	return s.Query(now, &pb.Request{Read: r}, func(reply *pb.Reply, err error) {
		done(newAnswer(r, nil, reply, err))
	})
}

// read makes the call that fills an entry. The known answer may be nil.
func (s *Session) read(e *entry, r *pb.Read, known *Answer, w *window, done func(*Answer, error)) *Call {
	r.Name, r.Interest = e.name, e.interest
	r.First, e.shown = !e.shown, true
	if known != nil {
		r.Known = known.Version
	}
	e.reading++
	c := &Call{request: &pb.Request{Read: r}, window: w, patient: r.Wait, doubt: s.cache.doubtOf(e)}
	c.done = func(reply *pb.Reply, err error) {
		e.reading--
		a, err := newAnswer(r, known, reply, err)
		if err == nil && reply.Answer.Cacheable {
			s.keep(e, a, c.doubt)
		}
		done(a, err)
	}
	return c
}

func newAnswer(r *pb.Read, known *Answer, reply *pb.Reply, err error) (*Answer, error) {
	if err != nil {
		return nil, err
	}
	a := &Answer{Answer: reply.Answer, statOnly: r.StatOnly}
	path, _ := name.Parse(r.Name)
	switch {
	case a.Answer == nil || a.Unchanged && known == nil:
		return nil, pb.Errorf(pb.Code_INVALID, "%s: the cell's reply makes no sense", path)
	case a.Unchanged:
		return known, nil
	case a.Version == 0:
		a.Err, a.statOnly = pb.Errorf(pb.Code_NOT_FOUND, "%s does not exist", path), false
	case a.NotDir:
		a.Err = pb.Errorf(pb.Code_NOT_DIR, "%s is not a directory", path)
	}
	return a, nil
}

func (s *Session) entry(name string) *entry {
	e := s.cache.byName[name]
	if e == nil {
		s.calls.lastID++
		e = &entry{name: name, interest: s.calls.lastID, at: len(s.cache.all)}
		s.cache.byName[name], s.cache.all = e, append(s.cache.all, e)
		s.resize(e, 0)
	}
	e.used = s.now
	return e
}

// keep caches an answer, given the entry's doubt from before it was asked for.
func (s *Session) keep(e *entry, a *Answer, doubt uint64) {
	if doubt != s.cache.doubtOf(e) {
		return // an invalidation may have overtaken it (C4)
	}
	if a.statOnly && s.cache.good(e) {
		return // what we have says as much or more
	}
	e.answer, e.readAt, e.changed = a, doubt, false
	s.resize(e, a.SizeVT()+64*len(a.Entries))
	s.evict()
}

func (s *Session) resize(e *entry, answerSize int) {
	s.cache.room += e.size
	e.size = entryOverhead + len(e.name) + answerSize
	s.cache.room -= e.size
}

// evict makes room, each time dropping the least recently used of a few entries.
func (s *Session) evict() {
	c := &s.cache
	for len(c.all) > 0 && (c.room < 0 || len(c.all) > maxEntries) {
		var victim *entry
		for range 5 {
			if e := c.all[s.cfg.Rand.IntN(len(c.all))]; e.idle() && (victim == nil || e.used < victim.used) {
				victim = e
			}
		}
		if victim == nil {
			return
		}
		s.drop(victim)
	}
}

// sweep drops some of the entries that are of no more use.
func (s *Session) sweep() {
	c := &s.cache
	for n := min(len(c.all), max(sweepEntries, len(c.all)/8)); n > 0 && len(c.all) > 0; n-- {
		c.sweep = (c.sweep + 1) % len(c.all)
		if e := c.all[c.sweep]; e.idle() && !c.good(e) && s.now.Sub(e.used) > staleFor {
			s.drop(e)
		}
	}
	s.evict()
}

// drop removes an entry, and only then its interest (L4).
func (s *Session) drop(e *entry) {
	c := &s.cache
	last := len(c.all) - 1
	c.all[e.at] = c.all[last]
	c.all[e.at].at = e.at
	c.all = slices.Delete(c.all, last, last+1)
	delete(c.byName, e.name)
	c.room += e.size
	s.forget(e.name)
}

// invalidate distrusts a name, or all of them, then acknowledges.
func (s *Session) invalidate(inv *pb.Invalidation) {
	s.stats.Invalidations++
	if inv.All {
		s.distrustAll() // A2
	} else if e := s.cache.byName[inv.Name]; e != nil {
		e.doubt, e.changed = e.doubt+1, true
		s.rewatch(e)
	} else {
		s.forget(inv.Name)
	}
	f := s.frame()
	f.Acks = append(f.Acks, &pb.Ack{Epoch: inv.Epoch, Round: inv.Round})
}

// distrustAll voids the cache, and every answer on its way to it (C6).
func (s *Session) distrustAll() {
	s.cache.doubt++
	s.cache.voided = len(s.cache.all)
	for _, e := range s.cache.all {
		if len(e.watches) > 0 && e.answer != nil {
			s.suspect(e) // F4
		}
	}
}
