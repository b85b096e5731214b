package session

import (
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// watchWait is how long after a watch has asked for news a read of its name will
// wait for that, and not ask too. A change seldom takes longer, and one that
// 30,000 watch would otherwise be slowed by their reads of the old value.
const watchWait = 250 * time.Millisecond

// Each miss after a lapse also revalidates this many entries, if they were used this lately.
const (
	revalidateEntries = 16
	revalidateUsed    = time.Minute
)

// Read asks the master for a name that Cached did not have, and keeps the
// answer if it may. If the name is on its way already it waits for that, or a
// slow cell would be asked for ever more copies, and grow slower.
func (s *Session) Read(now clock.Instant, name string, statOnly bool, done func(*Answer, error)) *Call {
	s.advance(now)
	s.stats.Misses++
	e := s.entry(name)
	if e.first != nil || s.awaitWatch(e) {
		c := s.read(e, &pb.Read{StatOnly: statOnly}, e.covering(statOnly), &s.calls.reads, done)
		c.phase, e.behind = joined, append(e.behind, c)
		return c
	}
	defer s.revalidate()
	return s.lead(e, statOnly, done)
}

// awaitWatch reports whether a read should wait for the entry's watch, and if
// so sees that it does not wait long.
func (s *Session) awaitWatch(e *entry) bool {
	if s.now >= e.newsBy {
		return false
	}
	if len(e.behind) == 0 {
		s.cache.awaited = append(s.cache.awaited, e)
		s.cache.awaitedUntil = min(s.cache.awaitedUntil, e.newsBy)
	}
	return true
}

// stopAwaiting sends the reads that have waited long enough for watches.
func (s *Session) stopAwaiting() {
	if s.now < s.cache.awaitedUntil {
		return
	}
	awaited := s.cache.awaited
	s.cache.awaited, s.cache.awaitedUntil = nil, clock.Never
	for _, e := range awaited {
		e.newsBy = 0
		s.follow(e)
	}
}

func (s *Session) lead(e *entry, statOnly bool, done func(*Answer, error)) *Call {
	e.first = s.read(e, &pb.Read{StatOnly: statOnly}, e.covering(statOnly), &s.calls.reads, func(a *Answer, err error) {
		e.first = nil
		done(a, err)
		s.follow(e)
	})
	return s.begin(e.first)
}

// revalidate asks after a few more of the entries that were voided all at once
// (C6), in the frame of a read that must go anyway. A fleet that met each by a
// miss of its own would take several times as long to recover.
func (s *Session) revalidate() {
	c := &s.cache
	for n := 0; min(c.voided, len(c.all)) > 0 && n < revalidateEntries; n++ {
		c.voided = min(c.voided, len(c.all)) - 1
		if e := c.all[c.voided]; e.answer != nil && e.idle() && !c.good(e) && s.now.Sub(e.used) < revalidateUsed {
			s.lead(e, e.answer.statOnly, func(*Answer, error) {})
		}
	}
}

// follow takes up the reads that waited for another. Its answer may be from
// before they began, so they can have it only as a cache hit, or ask for themselves.
func (s *Session) follow(e *entry) {
	behind := e.behind
	e.behind = nil
	for _, c := range behind {
		if c.phase != joined {
			continue // cancelled
		}
		if a := s.current(s.now, s.cache.byName[e.name], c.request.Read.StatOnly); a != nil {
			s.finish(c, &pb.Reply{Answer: a.Answer}, nil)
		} else {
			s.begin(c)
		}
	}
}
