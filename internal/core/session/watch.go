package session

import (
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
)

const (
	// maxPollDelay is the longest that a long poll waits for room in its window.
	maxPollDelay = 100 * time.Millisecond
	// maxAbsentPollDelay is the same for a name that is absent. A session that may not read the
	// directory is never allowed to cache that (A1), so such polls can go on for as long as it lives.
	maxAbsentPollDelay = time.Second
)

// A Watch follows one name.
//
// The cell keeps nothing for it but interest. At every moment a watch's entry is
// either valid, and the cell must invalidate it before a change, or has a read
// under way, which is sent again until it is answered, or waits for a
// revalidation, which leaves it with one of the two. So no change can
// pass it by, across failovers too (P9, F4): that follows from P4.
//
// The read that an entry makes for its watches is called its poll. It has at most
// one at a time, however many watches it has. A long poll is one that the master
// may hold until it has news, or can let the entry be cached.
type Watch struct {
	entry  *entry
	notify func(*Answer, error)
	last   *Answer // delivered
	// polled says that the entry's poll was made after the watch began. Only then
	// may the watch be given its answer (P4).
	polled bool
	ended  bool
}

// deliver passes on an answer, unless it is of the version that was last passed on.
func (w *Watch) deliver(a *Answer) {
	if w.last == nil || w.last.Version != a.Version {
		w.last = a
		w.notify(a, nil)
	}
}

// A watchGroup is the watches of one entry, and the poll that they share.
type watchGroup struct {
	watches []*Watch
	poll    *Call // nil unless one is under way
}

func (g *watchGroup) empty() bool { return len(g.watches) == 0 }

func (g *watchGroup) remove(w *Watch) {
	g.watches = slices.DeleteFunc(g.watches, func(other *Watch) bool { return other == w })
}

// beginPoll entitles every watch to the answer of a new poll, and returns the answer that the poll is
// to say it knows. It may be a long poll only if the watches have all been given that version.
func (g *watchGroup) beginPoll() (known *Answer, long bool) {
	known = g.watches[0].last
	long = known != nil
	for _, w := range g.watches {
		w.polled = true
		long = long && w.last != nil && w.last.Version == known.Version
	}
	return known, long
}

// needsPoll reports whether there is no poll, and a watch that could miss a change without one.
// It takes the entry's answer if that is valid, so that the cell must tell us before it changes, or else nil.
func (g *watchGroup) needsPoll(valid *Answer) bool {
	return g.poll == nil && slices.ContainsFunc(g.watches, func(w *Watch) bool {
		covered := w.last != nil && valid != nil && valid.Version == w.last.Version // mutant:F4-needsPoll
		return !covered
	})
}

func (r *reader) watch(name string, notify func(*Answer, error)) *Watch {
	e := r.entry(name)
	g, w := &e.watchers, &Watch{entry: e, notify: notify}
	if g.empty() {
		r.cache.removeUnwatched(e)
	}
	g.watches = append(g.watches, w)
	switch a := r.current(r.lease.now, e, false); {
	case a != nil:
		w.deliver(a)
	case g.poll == nil:
		r.poll(e)
	case g.poll.request.Read.Wait: // the master may hold it for as long as a change takes
		r.abandonPoll(e)
		r.poll(e)
	}
	return w
}

func (r *reader) endWatch(w *Watch, cause error) {
	if w.ended {
		return
	}
	w.ended = true
	g := &w.entry.watchers
	g.remove(w)
	if g.empty() {
		r.cache.addUnwatched(w.entry)
	}
	if g.empty() && g.poll != nil {
		r.abandonPoll(w.entry)
	}
	w.notify(nil, cause)
}

// poll asks for a newer answer, or else for leave to cache again, for all of an entry's watches.
func (r *reader) poll(e *entry) {
	known, long := e.watchers.beginPoll()
	if !known.isWholeListing() && e.answer.isWholeListing() { // so that the cache's stays whole
		long = long && known.Version == e.answer.Version
		known = e.answer
	}
	window := &r.calls.polls
	if long {
		window = &r.calls.longPolls
	}
	var c *Call
	c = r.newRead(e, readKind{wait: long}, known, window, func(a *Answer, err error) {
		g := &e.watchers
		if g.poll != c { // mutant:F4-poll
			return // it was abandoned
		}
		g.poll = nil
		r.notifyWatches(e, a, err)
		if g.needsPoll(r.cache.validAnswer(e)) {
			r.poll(e)
		}
	})
	e.watchers.poll = c
	r.calls.submit(c)
	if long && c.phase == queued {
		r.shortenAt = min(r.shortenAt, r.lease.now.Add(maxPollDelay)) // mutant:C9-poll
	}
}

// pollIfNeeded keeps F4 for an entry that may have ceased to be valid.
func (r *reader) pollIfNeeded(e *entry) {
	if e.watchers.needsPoll(r.cache.validAnswer(e)) {
		r.poll(e)
	}
}

// abandonPoll parts an entry from its poll. One that is in flight stays so, because the
// cell will still answer it: it keeps its place in the window, and keeps the entry from
// being dropped while the master could yet commit its interest again.
func (r *reader) abandonPoll(e *entry) {
	g := &e.watchers
	c := g.poll
	g.poll = nil
	if c.phase == queued {
		r.calls.cancel(c, ErrClosed) // no watch is told of the cause
	}
}

// shortenQueuedPolls turns the long polls that are waiting for room into polls that the master
// answers at once, if that is due. Those that fill the window may be held for as long as their names are
// busy, or changes to them keep coming and failing, and other watches must not go untold meanwhile (P9).
func (r *reader) shortenQueuedPolls() {
	if r.lease.now < r.shortenAt {
		return
	}
	r.shortenAt = clock.Never
	absentDue := r.lease.now >= r.shortenAbsentAt
	if absentDue {
		r.shortenAbsentAt = r.lease.now.Add(maxAbsentPollDelay)
	}
	for _, c := range r.calls.longPolls.queued() {
		if c.request.Read.Known == 0 && !absentDue {
			r.shortenAt = r.shortenAbsentAt
			continue
		}
		c.window.remove(c)
		c.request.Read.Wait, c.mayBlock, c.window = false, false, &r.calls.polls
		r.calls.enqueue(c)
	}
}

// notifyWatches passes on the result of a poll. A watch that began after the poll
// can have its answer only as a cache hit.
func (r *reader) notifyWatches(e *entry, a *Answer, err error) {
	cached := r.current(r.lease.now, e, false)
	for _, w := range append(make([]*Watch, 0, 4), e.watchers.watches...) { // a copy, since some may end
		switch {
		case w.polled && err != nil:
			r.endWatch(w, err)
		case w.polled: // mutant:F4-notifyWatches
			w.deliver(a)
		case cached != nil:
			w.deliver(cached)
		}
	}
}
