package master

// How much a principal may have in the log beside others is a matter of time, and not of bytes: what one cell
// commits in 15 ms takes a slower or busier one 150. So the window follows how long the log takes to drain.
// It is aimed at twice what the log takes when it is nearly empty, and a little more. Even one
// principal can then use over half of the log's capacity, however long the round trips and syncs are.

import (
	"time"

	"github.com/tallowmere/bastion/internal/clock"
)

const (
	// These are bytes as changes are weighed.
	minWindow = 16 << 10
	maxWindow = 2 << 20
	// queueDelay is the "little more". It keeps entries large enough to be cheap where syncs are quick.
	queueDelay = 10 * time.Millisecond

	// A log that is kept full never shows how quick it can be. So in each cycle of rounds the first few have
	// the smallest window. It takes a few, since the replicas are still busy with what went before.
	cycleRounds = 64
	emptyRounds = 3
)

// A logWindow times rounds. One begins when a principal has filled its window and has
// more to write, and ends when all that was then in the log has been applied.
type logWindow struct {
	size      int
	logged    int           // bytes of all principals
	emptyTook time.Duration // the quickest of this cycle's empty rounds

	round      int // in the cycle
	roundLeft  int // bytes; not positive between rounds
	roundBegan clock.Instant
}

// newLogWindow starts wide, and late in a cycle, since a new master first has a backlog to clear.
func newLogWindow() logWindow {
	return logWindow{size: maxWindow / 2, emptyTook: queueDelay, round: cycleRounds * 3 / 4}
}

// limit returns what each principal may have in the log now.
func (w *logWindow) limit() int {
	if w.round < emptyRounds {
		return minWindow
	}
	return w.size
}

// noteWaiting says that some principal has changes waiting. It may only be resting.
func (w *logWindow) noteWaiting(now clock.Instant) {
	if w.roundLeft <= 0 && w.logged >= w.limit() {
		w.roundLeft = w.logged
		w.roundBegan = now
	}
}

// applied notes that so much has been through the log.
func (w *logWindow) applied(now clock.Instant, size int) {
	w.logged -= size
	if w.roundLeft <= 0 {
		return
	}
	w.roundLeft -= size
	if w.roundLeft <= 0 {
		w.endRound(max(now.Sub(w.roundBegan), 1))
	}
}

func (w *logWindow) endRound(took time.Duration) {
	switch {
	case w.round == 0:
		w.emptyTook = took
	case w.round < emptyRounds:
		w.emptyTook = min(w.emptyTook, took)
	default:
		aim := int(time.Duration(w.size) * (2*w.emptyTook + queueDelay) / took)
		w.size = min(max(aim, w.size/2, minWindow), w.size*3/2, maxWindow)
	}
	w.round = (w.round + 1) % cycleRounds
}
