package relay

// Whatever is on the link is ahead of the next turn, and a narrow link takes many seconds over a full window of large batches.
// So no more of large changes is out than the master has taken in about the last second, and a little more.
// As in TCP, that doubles with each round trip for as long as the link keeps up.
//
// A queue forgets whose turn it was when its flows pause. So the principals that find the window full get places in a line,
// and room goes to the first of them that has a change to send. A turn lasts for largeWindowBytes, or until it has no more.
// One whose turn has not begun keeps its place even with nothing queued: its changes may be shed, or lose their clients, before there is room.

import (
	"time"

	"github.com/tallowmere/bastion/internal/clock"
)

const (
	largeWindowTime  = time.Second
	largeWindowBytes = 128 << 10 // on top of that; at most one change over

	placeKeptFor = time.Minute // after its principal last had a large change waiting
)

// A largeWindow counts the bytes of large changes.
type largeWindow struct {
	out     int // that the master has yet to take
	taken   int // lately, as of takenAt
	takenAt clock.Instant

	line   map[string]*placeInLine // by principal
	joined uint64                  // how many places have been given
	first  *placeInLine            // the only one that may send; if nil, any principal may
}

type placeInLine struct {
	number uint64        // the lowest is first
	sent   int           // its turn is over when this reaches largeWindowBytes
	seenAt clock.Instant // when it last had a large change queued
	isSeen bool          // by the findFirst that is running
}

func (w *largeWindow) latelyTaken(now clock.Instant) int {
	left := min(max(largeWindowTime-now.Sub(w.takenAt), 0), largeWindowTime)
	return int(int64(w.taken) * left.Microseconds() / largeWindowTime.Microseconds())
}

// noteTaken takes the master's credit for some bytes, and for how long the oldest of their batches was out.
func (w *largeWindow) noteTaken(now clock.Instant, age time.Duration, bytes int) {
	if bytes == 0 {
		return
	}
	w.out -= bytes
	if took := min(age, now.Sub(w.takenAt)); took > largeWindowTime {
		bytes = int(time.Duration(bytes) * largeWindowTime / took)
	}
	w.taken = w.latelyTaken(now) + bytes
	w.takenAt = now
}

func (w *largeWindow) isFull(now clock.Instant) bool {
	return w.out >= largeWindowBytes+w.latelyTaken(now)
}

// findFirst brings the line up to date with the queue. It passes over those that are held back for another reason than room.
func (w *largeWindow) findFirst(now clock.Instant, q *callQueue, isHeld func(principal string) bool) {
	w.first = nil
	isFull := w.isFull(now)
	if !isFull && len(w.line) == 0 {
		return
	}
	q.turns.EachFlow(func(principal string, of kind) {
		place := w.line[principal]
		if of != kindLargeChange || place == nil && !isFull {
			return
		}
		if place == nil {
			place = w.join(principal)
		}
		place.seenAt = now
		place.isSeen = true
		if !isHeld(principal) && (w.first == nil || place.number < w.first.number) {
			w.first = place
		}
	})
	for principal, place := range w.line {
		if !place.isSeen && (place.sent > 0 || now.Sub(place.seenAt) > placeKeptFor) {
			delete(w.line, principal)
		}
		place.isSeen = false
	}
}

func (w *largeWindow) join(principal string) *placeInLine {
	if w.line == nil {
		w.line = map[string]*placeInLine{}
	}
	w.joined++
	w.line[principal] = &placeInLine{number: w.joined}
	return w.line[principal]
}

// mustWait reports whether a principal's next large change must.
func (w *largeWindow) mustWait(now clock.Instant, principal string) bool {
	return w.isFull(now) || w.first != nil && w.first != w.line[principal]
}

func (w *largeWindow) noteSent(principal string, bytes int) {
	w.out += bytes
	if place := w.line[principal]; place != nil {
		place.sent += bytes
		if place.sent >= largeWindowBytes {
			delete(w.line, principal)
		}
	}
}
