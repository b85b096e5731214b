package master

// The log is one queue, and a change that finds it busy waits for the syncs ahead of it.
// So a writer that keeps it busy makes every other's changes several times slower, however
// few those are, and turns alone do not help: the log must be idle for part of the time.
//
// A throttle lets each writer have a window of changes in the log at once. While another writer that has only a few is using the log,
// and is hurried (see share.Demand), a heavy session goes in bursts, and rests after each
// for at least as long as the log took over it. So the log is clear of it half of the time, at any speed.

import (
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/flat"
	"github.com/tallowmere/bastion/internal/core/share"
)

const (
	// burstBulk is the most of large files' contents that a burst has, at most one change over.
	burstBulk = 512 << 10
	// After a burst that is mostly those, the rest is at least so many times as long
	// as the burst, since the stores and the garbage collector have yet to deal with them.
	bulkRestFactor = 3
	// writingFor is how long after a change its writer counts as making changes.
	writingFor = time.Second
)

// throttleLimits are in bytes as changes are weighed, by commandWeight.
type throttleLimits struct {
	light       int // a writer with more than this on its way is heavy, until it has none
	window      int // what a writer may have in the log, at most one change over
	windowAlone int // the same, while no other is making changes

	lightFor   time.Duration // how long after its last change a light writer counts as using the log
	restFactor time.Duration // zero if writers never rest
	maxRest    time.Duration
}

// A throttle divides the log's time among writers, which are named by a K.
type throttle[K comparable] struct {
	limits throttleLimits

	writers flat.Map[K, *writer[K]] // those that have changes here or in the log, or are resting
	heavy   []*writer[K]            // of those, oldest first
	hurried int                     // how many of the others are hurried
	spares  spares[writer[K]]

	writing, recentlyLight share.Recent[K]
}

// A writer is a session or a principal.
type writer[K comparable] struct {
	key       K
	isHeavy   bool
	isHurried bool // and not heavy
	logged    int  // bytes that have been let through, and not yet applied

	// Only a heavy one has these.
	waiting      []*change // oldest first
	waitingBytes int
	burstBegan   clock.Instant // zero unless a burst is in the log
	restFactor   time.Duration // for after that burst
	restUntil    clock.Instant
}

func newThrottle[K comparable](limits throttleLimits) throttle[K] {
	return throttle[K]{limits: limits}
}

// add returns a change's writer, and whether the change may go on now. If not, it is kept for release.
func (th *throttle[K]) add(now clock.Instant, key K, ch *change) (w *writer[K], passed bool) {
	th.writing.Note(key, now.Add(writingFor))
	w = th.writers.Get(key)
	if w == nil {
		w = th.spares.take()
		w.key = key
		th.writers.Set(key, w)
	}
	if !w.isHeavy && w.logged+ch.size > th.limits.light {
		w.isHeavy = true
		th.heavy = append(th.heavy, w)
	}
	th.setHurried(w, !w.isHeavy && (w.isHurried || !ch.isUnhurried))
	if w.isHeavy {
		isFull := len(w.waiting) > 0 || w.logged >= th.window(now)
		if isFull || th.yields(now, w) { // mutant:B3-throttle
			w.waiting = append(w.waiting, ch)
			w.waitingBytes += ch.size
			return w, false
		}
	}
	w.logged += ch.size
	return w, true
}

func (th *throttle[K]) setHurried(w *writer[K], isHurried bool) {
	switch {
	case isHurried && !w.isHurried:
		th.hurried++
	case !isHurried && w.isHurried:
		th.hurried--
	}
	w.isHurried = isHurried
}

func (th *throttle[K]) window(now clock.Instant) int {
	if th.writing.Several(now) {
		return th.limits.window
	}
	return th.limits.windowAlone
}

// yields reports whether a heavy writer must leave time in the log for a light one.
func (th *throttle[K]) yields(now clock.Instant, w *writer[K]) bool {
	if th.limits.restFactor == 0 {
		return false
	}
	return th.hurried > 0 || th.recentlyLight.Besides(now, w.key)
}

// release passes on the waiting changes whose time has come.
func (th *throttle[K]) release(now clock.Instant, pass func(*change)) {
	for _, w := range th.heavy {
		switch {
		case !th.yields(now, w):
			w.burstBegan = 0
			for len(w.waiting) > 0 && w.logged < th.window(now) {
				pass(w.next())
			}
		case len(w.waiting) > 0 && w.logged == 0 && now >= w.restUntil:
			th.releaseBurst(now, w, pass)
		}
	}
	th.heavy = slices.DeleteFunc(th.heavy, func(w *writer[K]) bool {
		isIdle := len(w.waiting) == 0 && w.logged == 0 && now >= w.restUntil
		if isIdle {
			th.writers.Delete(w.key)
		}
		return isIdle
	})
}

func (th *throttle[K]) releaseBurst(now clock.Instant, w *writer[K], pass func(*change)) {
	bulk := 0
	for len(w.waiting) > 0 && w.logged < th.limits.window && bulk < burstBulk {
		ch := w.next()
		bulk += ch.size - changeOverhead
		pass(ch)
	}
	w.burstBegan = now
	w.restFactor = th.limits.restFactor
	if bulk > w.logged/2 {
		w.restFactor = max(w.restFactor, bulkRestFactor)
	}
}

// next lets the oldest waiting change through.
func (w *writer[K]) next() *change {
	ch := w.waiting[0]
	w.waiting[0] = nil
	w.waiting = w.waiting[1:]
	w.waitingBytes -= ch.size
	w.logged += ch.size
	return ch
}

// applied notes that so much of a writer's has been through the log. The writer may be nil.
func (th *throttle[K]) applied(now clock.Instant, w *writer[K], size int) {
	if w == nil {
		return
	}
	w.logged -= size
	switch {
	case w.logged > 0:
	case !w.isHeavy:
		if w.isHurried {
			th.recentlyLight.Note(w.key, now.Add(th.limits.lightFor))
		}
		th.setHurried(w, false)
		th.writers.Delete(w.key)
		th.spares.keep(w)
	case w.burstBegan != 0:
		w.restUntil = now.Add(min(w.restFactor*now.Sub(w.burstBegan), th.limits.maxRest))
		w.burstBegan = 0
	}
}

// backlogged returns the writers that have a whole window waiting, and so gain nothing by sending more.
func (th *throttle[K]) backlogged() (keys []K) {
	for _, w := range th.heavy {
		if w.waitingBytes >= th.limits.window {
			keys = append(keys, w.key)
		}
	}
	return keys
}
