package session

import (
	"slices"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// A Watch follows one name.
//
// The cell keeps nothing for it but interest. At every moment a watch's entry is
// either good, and the cell must invalidate it before a change, or has a read
// under way, which is sent again until it is answered, or waits for a
// revalidation, which leaves it with one of the two. So no change can
// pass it by, across failovers too (P9, F4): that follows from P4.
//
// The read that an entry makes for its watches is called its poll. It has at most
// one at a time, however many watches it has. A long poll is one that the master
// may hold until it has news, or can let the entry be cached.
type Watch struct {
	entry *entry
	tell  func(*Answer, error)
	last  *Answer // told
	// polled says that the entry's poll was made after the watch began. Only then
	// may the watch be given its answer (P4).
	polled bool
	ended  bool
}

// Watch tells of the present answer under a name, then of each later one that
// it sees, and last of the error that ends it, if one does.
func (s *Session) Watch(now clock.Instant, name string, tell func(*Answer, error)) *Watch {
	s.advance(now)
	e := s.entry(name)
	w := &Watch{entry: e, tell: tell}
	e.watches = append(e.watches, w)
	switch a := s.current(s.now, e, false); {
	case a != nil:
		w.see(a)
	case e.poll == nil:
		s.poll(e)
	case e.poll.request.Read.Wait: // the master may hold it for as long as a change takes
		s.abandonPoll(e)
		s.poll(e)
	}
	return w
}

// EndWatch ends a watch for the given cause, unless it has ended.
func (s *Session) EndWatch(w *Watch, cause error) {
	if w.ended {
		return
	}
	w.ended = true
	e := w.entry
	e.watches = slices.DeleteFunc(e.watches, func(other *Watch) bool { return other == w })
	if len(e.watches) == 0 && e.poll != nil {
		s.abandonPoll(e)
	}
	w.tell(nil, cause)
}

func (w *Watch) see(a *Answer) {
	if w.last == nil || w.last.Version != a.Version {
		w.last = a
		w.tell(a, nil)
	}
}

// poll asks for news, or else for leave to cache again, for all of an entry's watches.
// The master may hold the answer back only if they have all been told of the same version.
func (s *Session) poll(e *entry) {
	known := e.watches[0].last
	wait := known != nil
	for _, w := range e.watches {
		w.polled = true
		wait = wait && w.last != nil && w.last.Version == known.Version
	}
	window := &s.calls.polls
	if wait {
		window = &s.calls.longPolls
	}
	var c *Call
	c = s.read(e, &pb.Read{Wait: wait}, known, window, func(a *Answer, err error) {
		if e.poll != c {
			return // it was abandoned
		}
		e.poll, e.newsBy = nil, 0
		s.tellWatches(e, a, err)
		if s.needsPoll(e) {
			s.poll(e)
		}
		s.follow(e)
	})
	e.poll = c
	s.begin(c)
}

// abandonPoll parts an entry from its poll. One that is in flight stays so, because the
// cell will still answer it: it keeps its place in the window, and keeps the entry from
// being dropped while the master could yet commit its interest again.
func (s *Session) abandonPoll(e *entry) {
	c := e.poll
	e.poll, e.newsBy = nil, 0
	if c.phase == waiting {
		s.Cancel(c, ErrClosed) // no watch is told of the cause
	}
	s.follow(e)
}

// hurryPolls turns the long polls that are waiting for room into polls that the master
// answers at once. Those that fill the window may be held for as long as changes to their
// names keep coming and failing, and other watches must not go untold meanwhile (P9).
func (s *Session) hurryPolls() {
	for _, c := range s.calls.longPolls.queued() {
		c.window.waiting.Remove(c.place)
		c.request.Read.Wait, c.patient, c.window = false, false, &s.calls.polls
		s.start(c)
	}
}

// tellWatches passes on the result of a poll. A watch that began after the poll
// can have its answer only as a cache hit.
func (s *Session) tellWatches(e *entry, a *Answer, err error) {
	cached := s.current(s.now, e, false)
	for _, w := range slices.Clone(e.watches) {
		switch {
		case w.polled && err != nil:
			s.EndWatch(w, err)
		case w.polled:
			w.see(a)
		case cached != nil:
			w.see(cached)
		}
	}
}

// covered reports whether the cell must tell us before the name differs from what the watch last told.
func (s *Session) covered(w *Watch) bool {
	return w.last != nil && s.cache.good(w.entry) && w.entry.answer.Version == w.last.Version
}

// needsPoll reports whether an entry has no poll, and a watch that could miss a change without one.
func (s *Session) needsPoll(e *entry) bool {
	return e.poll == nil && slices.ContainsFunc(e.watches, func(w *Watch) bool { return !s.covered(w) })
}

func (s *Session) rewatch(e *entry) {
	if s.needsPoll(e) {
		e.newsBy = s.now.Add(watchWait)
		s.poll(e)
	}
}

func (s *Session) endWatches(err error) {
	for _, e := range s.cache.all {
		for len(e.watches) > 0 {
			s.EndWatch(e.watches[0], err)
		}
	}
}
