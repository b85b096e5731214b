package relay

// Whatever is on the link is ahead of the next turn, and a narrow link takes many seconds over a full window of large batches.
// So no more of large changes is out than the master has taken in about the last second, and a little more.
// As in TCP, that doubles with each round trip for as long as the link keeps up.

import (
	"maps"
	"slices"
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

	// A queue forgets whose turn it was when its flows pause. So the principals that have found the window full wait in a line.
	line      []string
	isWaiting map[string]bool // has the same principals; false only during a sweep
	firstSent int             // the first goes until this reaches largeWindowBytes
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

// mustWait reports whether a principal's next large change must, and if need be gives it a place in the line.
func (w *largeWindow) mustWait(now clock.Instant, principal string) bool {
	isFull := w.isFull(now)
	_, hasPlace := w.isWaiting[principal]
	if isFull && !hasPlace {
		w.line = append(w.line, principal)
	}
	if isFull || hasPlace {
		if w.isWaiting == nil {
			w.isWaiting = map[string]bool{}
		}
		w.isWaiting[principal] = true
	}
	return isFull || len(w.line) > 0 && w.line[0] != principal
}

// noteSent counts a change in the given one of the batches that are out.
func (w *largeWindow) noteSent(batch, bytes int) {
	w.out[batch] += bytes
	if len(w.line) == 0 {
		return
	}
	if w.firstSent += bytes; w.firstSent >= largeWindowBytes {
		delete(w.isWaiting, w.line[0])
		w.line = w.line[1:]
		w.firstSent = 0
	}
}

// sweep drops from the line those about which mustWait is not asked by ask. It reports whether the first was one.
func (w *largeWindow) sweep(ask func()) (hasMoved bool) {
	for _, principal := range w.line {
		w.isWaiting[principal] = false
	}
	ask()
	if hasMoved = len(w.line) > 0 && !w.isWaiting[w.line[0]]; hasMoved {
		w.firstSent = 0
	}
	w.line = slices.DeleteFunc(w.line, func(principal string) bool { return !w.isWaiting[principal] })
	maps.DeleteFunc(w.isWaiting, func(_ string, isWaiting bool) bool { return !isWaiting })
	return hasMoved
}
