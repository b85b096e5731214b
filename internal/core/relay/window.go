package relay

// The master gives credit for each batch that it has taken, and a proxy has only so
// many batches out at once. That keeps the master's queue short, so that it always reads
// on and finds the urgent batches (L5). The rest waits here, where principals take turns.
//
// Turns are not enough for a principal that makes one call at a time. It also waits behind
// all that another has already sent: in the master's loop, in the log, and on the way back.
// So while several principals are calling, batches are small, and only one is out for each that waits.

import (
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	// maxInflight is how many batches for one batchWindow may be out.
	maxInflight   = 4
	maxBatchCalls = pb.MaxUplinkCalls
	maxBatchBytes = 512 << 10

	// While several principals are calling, a batch has this much for each that is waiting.
	sharedBatchBytes = 2 << 10
	// So that a distant or busy master slows nobody to a crawl, each also gets this many bytes for
	// every second since the last batch, and after sharedBatchInterval the next need not wait for credit.
	minBytesPerSecond   = 2 << 20
	sharedBatchInterval = 4 * time.Millisecond
	// But a wait for a full window counts only this much, or as long as the network is known to take.
	// Otherwise the slower a master became, the more it would be sent at once.
	maxFullWait = 2 * sharedBatchInterval

	// stuckAfter is longer than any round trip at which a cell still serves.
	stuckAfter = 2 * time.Second

	// callingFor is how long after its last call a principal counts as calling.
	callingFor = 100 * time.Millisecond
)

// A batchWindow paces the batches of reads, or those of other calls.
type batchWindow struct {
	inflight   int                        // batches that the master has yet to take
	sentAt     clock.Instant              // of the latest
	inflightAt [maxInflight]clock.Instant // when each of those that are out was sent, oldest first
	wasFilled  bool                       // by the latest
	quickest   time.Duration              // that any batch has been out; zero until one has been taken
	queuedAt   clock.Instant              // when the last call to be sent had come to the proxy
	spacing    spacing
}

func (w *batchWindow) sent(now clock.Instant) {
	w.inflightAt[w.inflight], w.sentAt = now, now
	w.inflight++
	w.wasFilled = w.inflight == maxInflight
	if w.wasFilled {
		w.spacing.filledAt = now
	}
}

func (w *batchWindow) taken(now clock.Instant, batches int) {
	batches = min(batches, w.inflight)
	if batches == 0 {
		return
	}
	trip := max(now.Sub(w.inflightAt[batches-1]), 1)
	w.spacing.noteTrip(trip)
	if w.quickest == 0 || trip < w.quickest {
		w.quickest = trip
	}
	copy(w.inflightAt[:], w.inflightAt[batches:])
	w.inflight -= batches
}

// isStuck reports whether the master has yet to take a batch that was sent long ago.
func (w *batchWindow) isStuck(now clock.Instant) bool {
	return w.inflight > 0 && now.Sub(w.inflightAt[0]) >= stuckAfter
}

// isBacklogged is isStuck, but also counts the time for which calls wait at the proxy while the window is full, of batches or of bytes.
func (w *batchWindow) isBacklogged(now clock.Instant, isFullOfBytes bool) bool {
	isFull := w.inflight == maxInflight || isFullOfBytes
	return w.isStuck(now) || isFull && w.sentAt.Sub(w.queuedAt) >= stuckAfter/2
}

// open reports whether a batch may be sent, if so many principals have calls for it. Shared says that several are calling.
func (w *batchWindow) open(now clock.Instant, shared bool, principals int) bool {
	if w.inflight > 0 && max(now.Sub(w.sentAt), 0) < w.spacing.interval(now) && !shared {
		return false
	}
	return w.inflight < maxInflight && (!shared || w.inflight < max(principals, 1) || now.Sub(w.sentAt) >= sharedBatchInterval)
}

// limit returns the size at which the next batch is full, if so many principals have calls for it.
func (w *batchWindow) limit(now clock.Instant, shared bool, principals int, pingDelay time.Duration) int {
	if !shared {
		return maxBatchBytes
	}
	elapsed := min(max(now.Sub(w.sentAt), 0), time.Second) // a frame may bear an earlier time than the last Tick
	if w.wasFilled {
		elapsed = min(elapsed, max(maxFullWait, w.quickest, pingDelay))
	}
	assured := int(elapsed * minBytesPerSecond / time.Second)
	return min(principals*(sharedBatchBytes+assured), maxBatchBytes)
}
