package relay

// A proxy has only a window of calls at the master, which gives credit for each batch that it has taken and says how
// long that waited there. At the master calls wait in order, so the window is sized to keep that wait at a target.
// The rest waits here, where principals and kinds of call take turns, and where a call can still be refused for certain (P8).
//
// The window counts calls and not batches, so a master with time to spare makes nobody wait for credit, however far off it is.
//
// A light principal has its turn at once, but still waits behind all that a flood has sent. So while one is calling the target is lower.
// That is not enough for one that makes a call at a time: see rests.go.

import (
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	maxBatchCalls = pb.MaxUplinkCalls
	maxBatchBytes = 512 << 10

	// A window is at most fullBatches of the largest size. Many proxies have smaller ones, with about cellCalls in all.
	fullBatches    = 4
	maxWindowBytes = fullBatches * maxBatchBytes
	cellCalls      = 16 << 10
	minWindowCalls = 128
	// However slow the master is, a proxy may have this much out.
	minWindowBytes = 32 << 10

	// An Open is small, but costs the master as much as a write of this size.
	openWork = 1 << 10

	// shortQueueTarget is about the least that keeps entries large enough to be efficient.
	shortQueueTarget = pb.QueueTarget / 4
	// windowStep is what a window gains in each round trip, so that busy proxies come to have equal ones.
	windowStep = 2 << 10

	// Each batch costs both ends a system call. So once fullBatches are out, those that are not full
	// go this many to a round trip, and wait for credit only if it is so late that twice as many are out.
	batchesPerTrip = 8

	// stuckAfter is longer than any round trip at which a cell still serves.
	stuckAfter = 2 * time.Second
)

// A load is the size of some calls.
type load struct {
	calls, bytes int
	work         int // bytes, but at most largeChange for each call: the rest is the link's to carry, and costs the master little
	largeBytes   int // of large changes
}

func loadOf(k *call) load {
	l := load{calls: 1, bytes: k.size, work: min(k.size, largeChange)}
	switch {
	case k.Open != nil:
		l.work = openWork
	case k.class() == classLargeChange:
		l.largeBytes = k.size
	}
	return l
}

func (l *load) add(more load, times int) {
	l.calls += times * more.calls
	l.bytes += times * more.bytes
	l.work += times * more.work
	l.largeBytes += times * more.largeBytes
}

func (l load) fillsBatch() bool { return l.calls >= maxBatchCalls || l.bytes >= maxBatchBytes }

// isWithin reports whether a limit leaves room for another call.
func (l load) isWithin(limit load) bool {
	return l.calls < limit.calls && l.bytes < limit.bytes && l.work < limit.work
}

type sentBatch struct {
	load
	at clock.Instant
}

// A creditWindow paces the batches of reads, or those of other calls. The zero value is wide open.
type creditWindow struct {
	batches []sentBatch // that the master has yet to take, oldest first
	out     load        // of those, and of the one that is being made

	closedBy int // bytes of work less than maxWindowBytes for which the master has time

	quickest time.Duration // that any batch has been out; zero until one has been taken
	isFull   bool          // the latest batch left no room, and no credit has come since
	queued   time.Duration // for which the last call to be sent had waited at the proxy
}

// limit returns how much may be out, at most one call over, in a cell of so many proxies.
func (w *creditWindow) limit(proxies int) load {
	return load{
		calls: min(max(cellCalls/max(proxies, 1), minWindowCalls), fullBatches*maxBatchCalls),
		bytes: maxWindowBytes,
		work:  minWindowBytes + maxWindowBytes - w.closedBy,
	}
}

// age returns for how long the oldest batch has been out.
func (w *creditWindow) age(now clock.Instant) time.Duration {
	if len(w.batches) == 0 {
		return 0
	}
	return max(now.Sub(w.batches[0].at), 0) // a frame may bear an earlier time than the last Tick
}

// isOpen reports whether a batch may be sent.
func (w *creditWindow) isOpen(now clock.Instant, proxies int) bool {
	if n := len(w.batches); n >= fullBatches && !w.batches[n-1].fillsBatch() {
		isDue := now.Sub(w.batches[n-1].at) > max(w.age(now), w.quickest)/batchesPerTrip
		if !isDue || n >= 2*batchesPerTrip {
			return false
		}
	}
	return w.out.isWithin(w.limit(proxies))
}

// taken takes the master's credit for some batches, of which the last waited so long there, or zero if it does not say. It returns their load.
func (w *creditWindow) taken(now clock.Instant, batches int, waited time.Duration, shortQueue bool) (credited load) {
	batches = min(batches, len(w.batches))
	if batches == 0 {
		return credited
	}
	for _, b := range w.batches[:batches] {
		credited.add(b.load, 1)
	}
	trip := max(now.Sub(w.batches[batches-1].at), waited, 1)
	if w.quickest == 0 || trip < w.quickest {
		w.quickest = trip
	}
	if waited > 0 {
		target := pb.QueueTarget
		if shortQueue { // but little is gained by a wait that is far shorter than the rest of the trip
			target = min(max((trip-waited)/2, shortQueueTarget), target)
		}
		isInUse := 2*w.out.work >= maxWindowBytes-w.closedBy
		if waited > target || isInUse || !shortQueue { // or a flood would come back from its rest to a wide window
			w.resize(credited.work, growth(trip-waited+target, trip))
		}
	}
	w.batches = w.batches[:copy(w.batches, w.batches[batches:])]
	w.out.add(credited, -1)
	w.isFull = false
	return credited
}

// growth returns what a window gains for each unit that returns after a trip. Over a round trip that
// changes it by the ratio of the trip that is wanted to this one, as in FAST TCP, but at most doubles it.
func growth(wanted, trip time.Duration) float64 { return min(float64(wanted)/float64(trip), 2) - 1 }

// resize takes credit for some work.
func (w *creditWindow) resize(work int, growth float64) {
	size := maxWindowBytes - w.closedBy
	if growth < 0 {
		size = min(size, w.out.work)
	}
	size += int(float64(work)*growth) + windowStep*work/w.out.work
	w.closedBy = maxWindowBytes - min(max(size, 0), maxWindowBytes)
}

// isStuck reports whether the master has yet to take a batch that was sent long ago.
func (w *creditWindow) isStuck(now clock.Instant) bool { return w.age(now) >= stuckAfter }

// isBacklogged is isStuck, but also counts the time for which calls wait at the proxy while this window is full, or that of large changes.
func (w *creditWindow) isBacklogged(now clock.Instant, isFullOfLarge bool) bool {
	return w.isStuck(now) || (w.isFull || isFullOfLarge) && w.queued >= stuckAfter/2
}
