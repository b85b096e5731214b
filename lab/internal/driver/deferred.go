package driver

// Hits on one name that get the same answer tell the checker no more than the last of them does: see history.Span.
// So a packed session's reads of a watched name are put off, for as long as they are sure to be hits. Only the last
// is made, just before the cache gives up that answer, and it is checked as a call that began when it would have.

import (
	"github.com/tallowmere/bastion/lab/internal/history"
	"github.com/tallowmere/bastion/lab/internal/system"
)

// deferHit reports whether a read that begins now is sure to be a hit, and has been put off.
func (s *session) deferHit(a arrival, now history.Time) bool {
	if !a.stream.Watch || now >= history.Time(s.hitsUntil.Load()) {
		return false
	}
	a.working.deferred.Store(int64(now))
	return true
}

// MakeDeferredHits implements system.HitDeferrer.
func (s *session) MakeDeferredHits(path string, cache system.Cache) {
	for _, stream := range s.group.streams {
		items := s.workingSet(stream)
		for i := range items {
			if item := &items[i]; item.deferred.Load() != 0 && (path == "" || item.path == path) {
				s.makeHit(stream.target(item.path), history.Time(item.deferred.Swap(0)), cache)
			}
		}
	}
}

// makeHit does nothing if the answer has gone, as it can have between the two steps of deferHit.
func (s *session) makeHit(t target, began history.Time, cache system.Cache) {
	call := history.Call{Session: s.id, Start: began}
	if t.dir {
		version, names, isHit := cache.List(t.path, began)
		if call.End = history.Now(); isHit {
			s.recorder.Listing(call, t.path, version, names)
			s.cache.countDeferred(-1)
		}
		return
	}
	f, isHit := cache.Read(t.path, began)
	if call.End = history.Now(); isHit {
		s.found(call, history.Read, t, f)
		s.cache.countDeferred(-1)
	}
}
