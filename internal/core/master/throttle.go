package master

// The log is one queue, and a change that finds it busy waits for the syncs ahead of it.
// So a principal that keeps it busy makes every other's changes several times slower,
// however few those are. The throttle lets a principal have in the log at once:
//
//   - any amount, if no other principal is making changes;
//   - sharedBytes, if others are;
//   - lightBytes, while another that keeps within lightBytes is using the log. What
//     it has beyond that goes in bursts, and after each it pauses for as long as the
//     log took over the burst. So the log is clear of it half of the time, at any speed.

import (
	"math"
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/share"
)

const (
	// These are bytes as changes are weighed, so lightBytes is four small changes.
	lightBytes  = 4 * changeOverhead
	sharedBytes = 2 << 20

	// A burst has up to burstBytes, and guaranteedPerSecond for the time since the last. That
	// is about twice the main job's rate, which therefore gets through even a slow log.
	burstBytes          = 256 << 10
	guaranteedPerSecond = 16 << 20

	// A pause is as long as its burst, so that each side has half of the time. After a large
	// burst it is longer, since the stores and the garbage collector have yet to deal with that.
	largeBurst       = 128 << 10
	largePauseFactor = 3
	maxPause         = 200 * time.Millisecond

	// How long after a change its principal counts as making changes, and as using the log.
	activeFor = time.Second
	lightFor  = 10 * time.Millisecond
)

// A throttle divides the log's time among principals.
type throttle struct {
	queues []*principalQueue          // the active ones, oldest first
	byName map[string]*principalQueue // the same

	light         int          // the sum of the queues'
	recentlyLight share.Recent // those whose light change was applied within lightFor
}

// A principalQueue is the changes of a principal that is making some.
type principalQueue struct {
	name        string
	activeUntil clock.Instant
	waiting     []*change // ready for the log, oldest first
	logged      int       // bytes in proposals
	light       int       // changes in proposals that left logged within lightBytes

	burst      int // bytes of the burst that is in the log; 0 again once logged is
	burstBegan clock.Instant
	pauseUntil clock.Instant
}

// add reports whether a change may enter the log now. If not, it keeps the change for release.
func (th *throttle) add(now clock.Instant, ch *change) bool {
	q := th.byName[ch.principal]
	if q == nil {
		q = &principalQueue{name: ch.principal}
		th.byName[q.name], th.queues = q, append(th.queues, q)
	}
	q.activeUntil, ch.queue = now.Add(activeFor), q
	if len(q.waiting) > 0 || q.logged+ch.size > th.allowance(now, q) {
		q.waiting = append(q.waiting, ch)
		return false
	}
	q.logged += ch.size
	ch.light = q.logged <= lightBytes
	if ch.light {
		q.light++
		th.light++
	}
	return true
}

// yields reports whether a principal must leave the log to another.
func (th *throttle) yields(now clock.Instant, q *principalQueue) bool {
	return th.light > q.light || th.recentlyLight.Besides(now, q.name)
}

// allowance returns how much a principal may have in the log, but for a burst.
func (th *throttle) allowance(now clock.Instant, q *principalQueue) int {
	switch {
	case len(th.queues) == 1:
		return math.MaxInt
	case !th.yields(now, q):
		return sharedBytes
	case q.burst > 0 || now < q.pauseUntil:
		return 0
	}
	return lightBytes
}

// release appends to ready the waiting changes whose time has come.
func (th *throttle) release(now clock.Instant, ready []*change) []*change {
	for _, q := range th.queues {
		switch {
		case len(q.waiting) == 0:
		case !th.yields(now, q):
			q.burst = 0
			ready = q.release(th.allowance(now, q), ready)
		case q.logged == 0 && now >= q.pauseUntil:
			guaranteed := min(now.Sub(q.burstBegan), maxPause) * guaranteedPerSecond / time.Second
			ready = q.release(burstBytes+max(int(guaranteed), 0), ready)
			q.burst, q.burstBegan = q.logged, now
		}
	}
	return ready
}

// release appends waiting changes to ready until the principal has so much in the log, at most one change over.
func (q *principalQueue) release(most int, ready []*change) []*change {
	for len(q.waiting) > 0 && q.logged < most {
		ch := q.waiting[0]
		q.waiting[0], q.waiting = nil, q.waiting[1:]
		q.logged += ch.size
		ready = append(ready, ch)
	}
	return ready
}

// applied notes that a change has been through the log.
func (th *throttle) applied(now clock.Instant, ch *change) {
	q := ch.queue
	if q == nil {
		return // it is the master's own
	}
	q.logged -= ch.size
	if ch.light {
		ch.light = false
		q.light--
		th.light--
		th.recentlyLight.Note(q.name, now.Add(lightFor))
	}
	if q.burst > 0 && q.logged == 0 {
		pause := now.Sub(q.burstBegan)
		if q.burst >= largeBurst {
			pause *= largePauseFactor
		}
		q.burst, q.pauseUntil = 0, now.Add(min(pause, maxPause))
	}
}

// prune forgets the principals that have stopped making changes.
func (th *throttle) prune(now clock.Instant) {
	th.queues = slices.DeleteFunc(th.queues, func(q *principalQueue) bool {
		idle := now >= q.activeUntil && len(q.waiting) == 0 && q.logged == 0
		if idle {
			delete(th.byName, q.name)
		}
		return idle
	})
}
