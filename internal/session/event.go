package session

import (
	"slices"
	"time"
)

// A watcher that is invalidated sends no read. Its acknowledgement asks for an
// event, which carries no value, and it reads when that comes. An event can be
// lost with a master or a connection, so after this long it reads anyway (P9).
const eventWait = time.Second

// expect reports whether an entry that has been invalidated wants an event.
func (s *Session) expect(e *entry) bool {
	if !slices.ContainsFunc(e.watches, func(w *Watch) bool { return w.call == nil }) {
		return false
	}
	if e.eventBy == 0 {
		e.eventBy = s.now.Add(eventWait)
		if !slices.Contains(s.cache.expecting, e) {
			s.cache.expecting = append(s.cache.expecting, e)
		}
	}
	return true
}

// changed takes an event for an entry, which may be nil.
func (s *Session) changed(e *entry) {
	if e != nil && e.eventBy != 0 {
		e.eventBy = 0
		s.rewatch(e)
	}
}

func (s *Session) giveUpOnEvents() {
	for _, e := range s.cache.expecting {
		if s.now >= e.eventBy {
			s.changed(e)
		}
	}
	s.cache.expecting = slices.DeleteFunc(s.cache.expecting, func(e *entry) bool { return e.eventBy == 0 })
}
