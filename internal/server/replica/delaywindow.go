package replica

// A snapshot's sender keeps its link's queue short by the delay of its segments, as LEDBAT does. But that alone yields to
// every connection which does not, to nobody's gain. So now and then it lets all that it has sent arrive, and times one small segment.
// That shows the delay without it. If that is long already, the queue is another's, and it leaves the matter to TCP.

import (
	"time"

	"github.com/tallowmere/bastion/internal/pb"
)

const (
	minWindow = 32 << 10
	maxWindow = 32 << 20
	// maxQueueDelay is how much longer a snapshot may keep other messages waiting.
	maxQueueDelay = pb.Heartbeat / 2
	// crowdedDelay is the round trip from which a link's queue is taken to be full without the snapshot.
	crowdedDelay = 3 * maxQueueDelay
	// measureDelayEvery goes by the time of day, so that two snapshots on one link pause together, and neither measures the other.
	measureDelayEvery = 4 * time.Second
)

// A delayWindow bounds the bytes in flight. It grows while they wait in no queue of their own, and shrinks while they do.
type delayWindow struct {
	bytes       int
	base        time.Duration // the round trip without the snapshot
	measureAt   time.Time
	isMeasuring bool // the one segment in flight will give the base
}

func (w *delayWindow) hasRoom(now time.Time, inFlight int) bool {
	switch {
	case w.isMeasuring, !now.Before(w.measureAt):
		return inFlight == 0
	case w.base >= crowdedDelay: // mutant:P10-crowdedDelay
		return inFlight < maxWindow
	}
	return inFlight < w.bytes
}

// nextSegment returns the size of a segment for which it has had room, with so many bytes in flight.
func (w *delayWindow) nextSegment(now time.Time, inFlight int) int {
	w.isMeasuring = inFlight == 0 && !now.Before(w.measureAt)
	if w.isMeasuring {
		return minWindow / 4
	}
	return w.bytes / 4
}

func (w *delayWindow) acknowledge(now, sentAt time.Time, bytes int) {
	took := now.Sub(sentAt)
	switch {
	case w.isMeasuring:
		w.base, w.isMeasuring = took, false
		w.measureAt = now.Truncate(measureDelayEvery).Add(measureDelayEvery)
	case w.base >= crowdedDelay:
	case took-w.base > maxQueueDelay: // mutant:P10-delayWindow
		w.bytes = max(w.bytes-bytes/2, minWindow)
	default:
		w.bytes = min(w.bytes+bytes/2, maxWindow)
	}
}
