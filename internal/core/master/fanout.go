package master

// A fan-out is one frame for each of many sessions: an invalidation for the cachers of a
// name, or an answer for its watchers. One may have 30,000 frames, and a turn must be short.
// So every fan-out goes a part in each turn, and all that are under way share one window.
// A small one is a single part, and so never waits for a large one. Proxies set their own pace.
//
// To put off a frame is always safe. A change waits for its cachers whenever they are
// told, and a renewal tells them if we have not (C5). A watcher is answered afresh.

import (
	"container/heap"
	"slices"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/master/shard"
)

const (
	// windowPerLink is how many frames a turn makes for each proxy.
	windowPerLink = 256
	// More proxies than maxLinksCounted add nothing, for then the master is the limit.
	// Acknowledgements share a queue with KeepAlives there, and must not hold those up.
	maxLinksCounted = 8
	// maxTurnFrames bounds the frames of one turn, however many fan-outs there are.
	maxTurnFrames = 8192
	// minShare is the part of the window that a fan-out has, however many others there are.
	minShare = 256

	// An invalidation of up to sentAtOnce cachers is sent as it begins, while their leases are in the processor's cache.
	sentAtOnce = 32
)

// A fanout is an invalidation that is being sent, or else watchers who are being answered.
type fanout struct {
	invalidation *invalidation
	watchers     []shard.Read
	startAt      clock.Instant
}

// A fanoutQueue has the fan-outs that are not finished.
type fanoutQueue struct {
	running []fanout // in the order of their next turns
	delayed delayedFanouts
}

// addInvalidation starts to send an invalidation that has all its cachers, from the first of them.
func (q *fanoutQueue) addInvalidation(inv *invalidation) {
	if !inv.sending {
		inv.sending = true
		q.running = append(q.running, fanout{invalidation: inv})
	}
	inv.sent = 0
}

// addWatchers has watchers looked at again, no sooner than startAt.
func (q *fanoutQueue) addWatchers(now, startAt clock.Instant, watchers []shard.Read) {
	switch f := (fanout{watchers: watchers, startAt: startAt}); {
	case len(watchers) == 0:
	case startAt > now:
		heap.Push(&q.delayed, f) // mutant:C9-addWatchers
	default:
		q.running = append(q.running, f)
	}
}

// turn gives each fan-out its share of a window. It calls send to have up to so many more cachers
// told, and learns how many were. It returns the watchers to look at again,
// and whether the next turn could do more.
func (q *fanoutQueue) turn(now clock.Instant, window int, send func(inv *invalidation, most int) int) (watchers [][]shard.Read, more bool) {
	for len(q.delayed) > 0 && q.delayed[0].startAt <= now {
		q.running = append(q.running, heap.Pop(&q.delayed).(fanout))
	}
	if len(q.running) == 0 {
		return nil, false
	}
	share := max(window/len(q.running), minShare)
	served, room := 0, maxTurnFrames
	for ; served < len(q.running) && room > 0; served++ {
		f := &q.running[served]
		if inv := f.invalidation; inv != nil {
			room -= send(inv, share)
			inv.sending = inv.sent < len(inv.Cachers)
			more = more || inv.sending
			continue
		}
		n := min(len(f.watchers), share)
		watchers = append(watchers, f.watchers[:n])
		f.watchers = f.watchers[n:]
		room -= n
		more = more || len(f.watchers) > 0
	}
	if served < len(q.running) {
		q.running, more = slices.Concat(q.running[served:], q.running[:served]), true
	}
	q.running = slices.DeleteFunc(q.running, fanout.finished)
	return watchers, more
}

func (f fanout) finished() bool {
	if f.invalidation != nil {
		return !f.invalidation.sending
	}
	return len(f.watchers) == 0
}

// delayedFanouts is a heap, with the earliest start on top.
type delayedFanouts []fanout

func (h delayedFanouts) Len() int           { return len(h) }
func (h delayedFanouts) Less(i, j int) bool { return h[i].startAt < h[j].startAt }
func (h delayedFanouts) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *delayedFanouts) Push(f any)        { *h = append(*h, f.(fanout)) }

func (h *delayedFanouts) Pop() any {
	last := len(*h) - 1
	f := (*h)[last]
	*h = slices.Delete(*h, last, last+1)
	return f
}
