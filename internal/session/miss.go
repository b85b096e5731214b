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

// Read asks the master for a name that Cached did not have, and keeps the
// answer if it may. If the name is on its way already it waits for that, or a
// slow cell would be asked for ever more copies, and grow slower.
func (s *Session) Read(now clock.Instant, name string, statOnly bool, done func(*Answer, error)) *Call {
	s.advance(now)
	s.stats.Misses++
	e := s.entry(name)
	switch {
	case e.presumed(statOnly):
		defer s.revalidate()
		return s.join(e, &s.suspect(e).reads, statOnly, done)
	case e.first != nil || s.awaitWatch(e):
		return s.join(e, &e.behind, statOnly, done)
	}
	return s.lead(e, statOnly, done)
}

// join makes a read that is not sent, but waits among others.
func (s *Session) join(e *entry, others *[]*Call, statOnly bool, done func(*Answer, error)) *Call {
	c := s.read(e, &pb.Read{StatOnly: statOnly}, e.covering(statOnly), &s.calls.reads, done)
	c.phase, *others = joined, append(*others, c)
	return c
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

func (s *Session) follow(e *entry) {
	behind := e.behind
	e.behind = nil
	s.takeUp(e, behind)
}

// takeUp goes on with reads that waited for another call. Its answer may be from
// before they began, so they can have it only as a cache hit, or ask for themselves.
func (s *Session) takeUp(e *entry, reads []*Call) {
	for _, c := range reads {
		if c.phase != joined {
			continue // cancelled, or answered
		}
		if a := s.current(s.now, s.cache.byName[e.name], c.request.Read.StatOnly); a != nil {
			s.finish(c, &pb.Reply{Answer: a.Answer}, nil)
		} else {
			c.doubt = s.cache.doubtOf(e)
			s.begin(c)
		}
	}
}
