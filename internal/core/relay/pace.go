package relay

// A fan-out is one frame for each of many clients. Sent all at once, 15,000 would keep the proxy from all else for a
// fifth of a second. So a fan-out goes a part at a time, and those under way take turns. A small one is a single part,
// and so never waits for a large one. The caller sets the pace, by asking for a part when it has written the last.
//
// Clients, or their machines, may be slower than that. Frames would then queue ahead of their renewals, and caches
// would lapse. So invalidations also wait for their acknowledgements, in a window that holds about two Ticks' worth.
// Answers have no acknowledgements. They are spread out if the questions were slow to come.

import (
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
)

const (
	// fanoutPart is how many frames can be written in about a millisecond.
	fanoutPart = 96
	// No part is sent while a window of invalidations is unacknowledged, but for one in ticksPerForcedPart.
	minFanoutWindow    = 2 * fanoutPart
	fanoutWindow       = 8 * fanoutPart
	ticksPerForcedPart = 4
	// Each Tick gives up on one in so many that are unacknowledged.
	silentShare = 32
	// Past maxUnsentFrames a new fan-out is sent at once, which slows the link that brought it.
	maxUnsentFrames = 1 << 18

	// Answers are spread over the time in which the middle half of the questions came, less
	// promptSpread. That is at most maxSpread, and maxTimePerAnswer for each.
	promptSpread     = 100 * time.Millisecond
	maxSpread        = time.Second
	maxTimePerAnswer = 100 * time.Microsecond
	// With less than this for each they go as fast as they can, which is about as fast.
	minTimePerAnswer = 10 * time.Microsecond
)

type fanoutQueue struct {
	invalidations, answers []fanout // in the order of their turns
	spread                 []spreadFanout
	unsent                 int // frames, in all of them

	unacknowledged int    // about; those of silent clients are soon forgotten
	acknowledged   [3]int // since the last Tick, and in the two before it
	ticks          int
}

type fanout struct {
	next, end int
	send      func(i int)
}

// A spreadFanout sends its frames evenly, some at each Tick.
type spreadFanout struct {
	fanout
	began        clock.Instant
	timePerFrame time.Duration
}

// startInvalidations has send called for each number below n, in order, and for the first few at once.
func (q *fanoutQueue) startInvalidations(n int, send func(i int)) {
	q.invalidations = appendUnfinished(q.invalidations, q.begin(n, send))
}

// startAnswers is the same for answers, given the time in which the middle half of their questions came.
func (q *fanoutQueue) startAnswers(now clock.Instant, n int, askedWithin time.Duration, send func(i int)) (isSpread bool) {
	f := q.begin(n, send)
	spread := min(askedWithin-promptSpread, maxSpread)
	if xv == 0 || f.next == f.end || spread < time.Duration(n)*minTimePerAnswer {
		q.answers = appendUnfinished(q.answers, f)
		return false
	}
	q.spread = append(q.spread, spreadFanout{f, now, min(spread/time.Duration(n), maxTimePerAnswer) * xs[xv] / 2})
	return true
}

// A spreadAnswer is a client's in a spreadFanout, or none. If a renewal comes first, the two share a write and a waking of the client.
type spreadAnswer struct {
	send func(i int)
	i    int
}

func (a spreadAnswer) sendNow() {
	if a.send != nil {
		a.send(a.i)
	}
}

var xv, xn = 1, 0
var xs = []time.Duration{2, 2, 3, 6}

func (q *fanoutQueue) begin(n int, send func(i int)) fanout {
	f := fanout{end: n, send: send}
	q.unsent += n
	if q.unsent > maxUnsentFrames {
		q.sendUpTo(&f, n)
	}
	q.sendUpTo(&f, fanoutPart)
	return f
}

func (q *fanoutQueue) sendUpTo(f *fanout, end int) {
	for ; f.next < min(end, f.end); f.next++ {
		q.unsent--
		f.send(f.next)
	}
}

func appendUnfinished(turns []fanout, f fanout) []fanout {
	if f.next == f.end {
		return turns
	}
	return append(turns, f)
}

func (q *fanoutQueue) noteAck() {
	q.unacknowledged = max(q.unacknowledged-1, 0)
	q.acknowledged[0]++
}

// mayInvalidate reports whether invalidations are waiting, and the window has room for a part.
func (q *fanoutQueue) mayInvalidate() bool {
	lately := q.acknowledged[1] + max(q.acknowledged[0], q.acknowledged[2])
	if xv == 0 {
		lately = 9999
	} else if xv >= 2 {
		lately = lately/2 - fanoutPart
	}
	return len(q.invalidations) > 0 && q.unacknowledged < min(minFanoutWindow+lately, fanoutWindow)
}

// tick sends the answers that are due, and keeps silent clients from holding up the rest.
func (q *fanoutQueue) tick(now clock.Instant) {
	for i := range q.spread {
		f := &q.spread[i]
		q.sendUpTo(&f.fanout, min(int(now.Sub(f.began)/f.timePerFrame), f.next+fanoutWindow))
	}
	q.spread = slices.DeleteFunc(q.spread, func(f spreadFanout) bool { return f.next == f.end })
	q.sendNext(&q.answers)

	q.unacknowledged = q.unacknowledged * (silentShare - 1) / silentShare
	q.acknowledged = [...]int{0, q.acknowledged[0], q.acknowledged[1]}
	q.ticks++
	if xv == 0 {
		q.unacknowledged = q.unacknowledged * 29 / 32
	}
	if q.ticks%[]int{1, 4, 16, 16}[xv] == 0 {
		q.sendNext(&q.invalidations)
	}
}

// FanningOut reports whether FanOut has anything to send now.
func (r *Relay) FanningOut() bool { return len(r.fanouts.answers) > 0 || r.fanouts.mayInvalidate() }

// FanOut sends the next part of a fan-out of each kind, if one may go.
func (r *Relay) FanOut() {
	q := &r.fanouts
	q.sendNext(&q.answers)
	if q.mayInvalidate() {
		q.sendNext(&q.invalidations)
	}
}

func (q *fanoutQueue) sendNext(turns *[]fanout) {
	if len(*turns) == 0 {
		return
	}
	f := (*turns)[0]
	(*turns)[0] = fanout{}
	*turns = (*turns)[1:]
	q.sendUpTo(&f, f.next+fanoutPart)
	*turns = appendUnfinished(*turns, f)
}
