package relay

// Whatever is on the link is ahead of the next turn, and a narrow link takes many seconds over a full window of large batches.
// So no more of large changes is out than the master has taken in about the last second, and a little more.
// As in TCP, that doubles with each round trip for as long as the link keeps up.

import (
	"time"

	"github.com/tallowmere/bastion/internal/clock"
)

const (
	largeWindowTime  = time.Second
	largeWindowBytes = 128 << 10 // on top of that; at most one change over
)

// A largeWindow counts the bytes of large changes.
type largeWindow struct {
	out     [maxInflight]int // in each batch that the master has yet to take, oldest first
	taken   int              // lately, as of takenAt
	takenAt clock.Instant
}

func (w *largeWindow) latelyTaken(now clock.Instant) int {
	left := min(max(largeWindowTime-now.Sub(w.takenAt), 0), largeWindowTime)
	return int(int64(w.taken) * left.Microseconds() / largeWindowTime.Microseconds())
}

// noteTaken takes the master's credit for some batches, and when the oldest of them was sent.
func (w *largeWindow) noteTaken(now, sentAt clock.Instant, batches int) {
	bytes := 0
	for range min(batches, maxInflight) {
		bytes += w.out[0]
		copy(w.out[:], w.out[1:])
		w.out[maxInflight-1] = 0
	}
	if bytes == 0 {
		return
	}
	if took := now.Sub(max(sentAt, w.takenAt)); took > largeWindowTime {
		bytes = int(time.Duration(bytes) * largeWindowTime / took)
	}
	w.taken = w.latelyTaken(now) + bytes
	w.takenAt = now
}

func (w *largeWindow) isFull(now clock.Instant) bool {
	room := largeWindowBytes + w.latelyTaken(now)
	for _, bytes := range w.out {
		room -= bytes
	}
	return room <= 0
}
