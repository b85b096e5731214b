package session

import (
	"slices"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// A Watch follows one name.
//
// The cell keeps nothing for it but interest. At every moment a watch either
// has a good cache entry, which the cell must invalidate before a change, or a
// read in flight, which is sent again until it is answered, or waits for a
// revalidation, which leaves it with one of the two. So no change can
// pass it by, across failovers too (P9, F4): that follows from P4.
type Watch struct {
	entry *entry
	tell  func(*Answer, error)
	last  *Answer // told
	call  *Call   // in flight, or nil
	ended bool
}

// Watch tells of the present answer under a name, then of each later one that
// it sees, and last of the error that ends it, if one does.
func (s *Session) Watch(now clock.Instant, name string, tell func(*Answer, error)) *Watch {
	s.advance(now)
	w := &Watch{entry: s.entry(name), tell: tell}
	w.entry.watches = append(w.entry.watches, w)
	if a := s.current(s.now, w.entry, false); a != nil {
		w.see(a)
	} else {
		s.poll(w)
	}
	return w
}

// EndWatch ends a watch for the given cause, unless it has ended.
func (s *Session) EndWatch(w *Watch, cause error) {
	if w.ended {
		return
	}
	w.ended = true
	w.entry.watches = slices.DeleteFunc(w.entry.watches, func(other *Watch) bool { return other == w })
	if w.call != nil {
		s.Cancel(w.call, cause)
	}
	w.tell(nil, cause)
}

func (w *Watch) see(a *Answer) {
	if w.last == nil || w.last.Version != a.Version {
		w.last = a
		w.tell(a, nil)
	}
}

// poll asks for news, or else for leave to cache again.
func (s *Session) poll(w *Watch) {
	e := w.entry
	w.call = s.read(e, &pb.Read{Wait: w.last != nil}, w.last, nil, func(a *Answer, err error) {
		defer s.follow(e)
		if w.call, e.newsBy = nil, 0; err != nil {
			s.EndWatch(w, err)
			return
		}
		w.see(a)
		if !s.covered(w) {
			s.poll(w)
		}
	})
	s.begin(w.call)
}

// covered reports whether the cell must tell us before the name differs from what the watch last told.
func (s *Session) covered(w *Watch) bool {
	return s.cache.good(w.entry) && w.entry.answer.Version == w.last.Version
}

func (s *Session) rewatch(e *entry) {
	for _, w := range e.watches {
		if w.call == nil && !s.covered(w) {
			e.newsBy = s.now.Add(watchWait)
			s.poll(w)
		}
	}
}

func (s *Session) endWatches(err error) {
	for _, e := range s.cache.all {
		for len(e.watches) > 0 {
			s.EndWatch(e.watches[0], err)
		}
	}
}
