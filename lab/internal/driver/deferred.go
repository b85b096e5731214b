package driver

// Hits on one name that get the same answer tell the checker no more than the last of them does: see history.Span.
// So a packed session's reads of a watched name are put off, for as long as they are sure to be hits. Only the last
// is made, just before the cache gives up that answer, and it is checked as a call that began when it would have.

import (
	"time"

	"github.com/tallowmere/bastion/internal/prefetch"
	"github.com/tallowmere/bastion/lab/internal/figures"
	"github.com/tallowmere/bastion/lab/internal/history"
	"github.com/tallowmere/bastion/lab/internal/system"
	"github.com/tallowmere/bastion/lab/internal/workload"
)

// deferHits takes from a batch of one watched stream the arrivals that are sure to be hits, and returns the rest.
// Their items are still places in the working set.
func (h *hitter) deferHits(batch []arrival, now history.Time) (rest []arrival) {
	for i := range batch {
		a := &batch[i]
		a.working = &a.session.working[a.stream.firstWorking+a.item]
		prefetch.Object(a.working)
	}
	rest = batch[:0]
	for _, a := range batch {
		if a.session.deferHit(a, now) {
			h.countDeferred(a, now)
		} else {
			rest = append(rest, a)
		}
	}
	return rest
}

// countDeferred times a hit. Those that were due within deferredTogether share the timing of the first.
func (h *hitter) countDeferred(a arrival, now history.Time) {
	const deferredTogether = 250 * time.Microsecond
	h.deferred++
	if n := len(h.done); n > 0 {
		last := &h.done[n-1]
		if apart := a.due.Sub(last.due); last.end == now && last.op == a.stream.Op && apart >= 0 && apart < deferredTogether {
			last.repeats++
			return
		}
	}
	h.done = append(h.done, timing{op: a.stream.Op, due: a.due, began: now, end: now})
}

// deferHit reports whether a read that begins now is sure to be a hit, and has been put off.
func (s *session) deferHit(a arrival, now history.Time) bool {
	if !a.stream.Watch || now >= history.Time(s.hitsUntil.Load()) {
		return false
	}
	a.working.deferred.Store(int64(now))
	return true
}

// hasLapsed reports whether a packed session has no watched name invalid, but no lease for its cache. No read is then a hit.
func (s *session) hasLapsed(now history.Time) bool {
	until := history.Time(s.hitsUntil.Load())
	return until != 0 && now >= until
}

// MakeDeferredHits implements system.HitDeferrer.
func (s *session) MakeDeferredHits(path string, cache system.Cache) {
	for stream, item := range s.items {
		if item.deferred.Load() == 0 && item.kept == nil || path != "" && item.path != path {
			continue
		}
		s.recordKept(stream, item)
		s.makeDeferredHit(stream, item, cache)
	}
}

func (s *session) makeDeferredHit(stream *stream, item *workingItem, cache system.Cache) {
	began := history.Time(item.deferred.Swap(0))
	if began == 0 {
		return
	}
	// The answer can have gone between the two steps of deferHit.
	if _, isHit := s.makeHit(stream.target(item.path), began, cache); isHit {
		s.cache.countDeferred(-1)
	}
}

// A keptHit has been made, and is yet to be summed and recorded.
type keptHit struct {
	began history.Time
	file  system.File
}

// KeepDeferredHits implements system.HitDeferrer. A failover may void a million caches at once, and to
// record all their hits then would hold up the renewals for seconds. Each waits until its name is invalidated, or the session ends.
func (s *session) KeepDeferredHits(cache system.Cache) {
	for stream, item := range s.items {
		if stream.Op == workload.List {
			s.makeDeferredHit(stream, item, cache)
			continue
		}
		began := history.Time(item.deferred.Swap(0))
		if began == 0 {
			continue
		}
		if f, isHit := cache.Read(item.path, began); isHit {
			if item.kept != nil && item.kept.file.Version != f.Version {
				s.recordKept(stream, item)
			}
			item.kept = &keptHit{began, f} // of two with one answer, the later tells all
			s.cache.countDeferred(-1)
		}
	}
}

func (s *session) recordKept(stream *stream, item *workingItem) {
	if k := item.kept; k != nil {
		item.kept = nil
		s.found(history.Call{Session: s.id, Start: k.began, End: history.Now()}, history.Read, stream.target(item.path), k.file)
	}
}

// items yields the working sets.
func (s *session) items(yield func(*stream, *workingItem) bool) {
	for _, stream := range s.group.streams {
		items := s.workingSet(stream)
		for i := range items {
			if !yield(stream, &items[i]) {
				return
			}
		}
	}
}

// readWithinEvent reports whether the read that follows a packed session's event was a hit, and so needs no goroutine.
func (w *watch) readWithinEvent() bool {
	packed, ok := w.session.conn.(system.PackedSession)
	if !ok {
		return false
	}
	version, isHit := w.session.makeHit(w.target, history.Now(), packed.Cache())
	if isHit {
		w.unread = false
		w.sightings = append(w.sightings, figures.Sighting{At: history.Now(), Version: version})
	}
	return isHit
}

// makeHit records a read if the cache can answer it, and returns its version.
func (s *session) makeHit(t target, began history.Time, cache system.Cache) (version uint64, isHit bool) {
	call := history.Call{Session: s.id, Start: began}
	if t.dir {
		l, isHit := cache.List(t.path, began)
		if !isHit {
			return 0, false
		}
		call.End = history.Now()
		s.recordListing(call, t.path, l)
		return l.Version(), true
	}
	f, isHit := cache.Read(t.path, began)
	if call.End = history.Now(); isHit {
		s.found(call, history.Read, t, f)
	}
	return f.Version, isHit
}

// A recordedListing is the last that a session has recorded within a step.
type recordedListing struct {
	listing system.Listing
	value   history.Value
}

// recordListing goes through a listing's names only the first time. The hit that is made before its invalidation finds the very same.
func (s *session) recordListing(call history.Call, dir string, l system.Listing) {
	if s.listed != nil && s.listed.listing == l {
		s.recorder.RepeatListing(call, dir, s.listed.value)
		return
	}
	s.listed = &recordedListing{l, s.recorder.Listing(call, dir, l.Version(), l.Names())}
}
