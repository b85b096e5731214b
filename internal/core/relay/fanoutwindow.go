package relay

// A frame and the client's reply pass through the same queues as any call and its answer. So the time between the two, less
// what it usually is, is what a fan-out is costing other calls. The window grows while that is short, and shrinks while
// it is long, as LEDBAT's does (RFC 6817). A fan-out thus takes all the capacity that is spare, wherever the bottleneck is.
//
// Invalidations are acknowledged anyway. Answers are not, so one in every few asks for a receipt, which counts for them all.

import (
	"cmp"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
)

const (
	// targetDelay is about as long as a kernel lets a thread wait for a core. A change that has cachers meets it three times.
	targetDelay = 4 * time.Millisecond
	// minWindow keeps two threads writing.
	minWindow         = 2 * fanoutPart
	answersPerReceipt = 16
	// After silentTicks with no reply, frames no longer take room in the window.
	silentTicks = 10
)

// A fanoutWindow bounds the frames of fan-outs that clients have yet to take. The zero value is the smallest.
type fanoutWindow struct {
	extra float64 // its size, less minWindow
	out   int     // the sum of outByTick

	ticks     uint64
	outByTick [silentTicks]int // by the tick in which they were sent

	uncounted int // answers since the last that asked for a receipt

	usual        usualDelay // of all clients, for a lane that has yet to learn its own
	unheardTicks int        // for which frames have been out, and no client has replied

	// Of the frames that are being sent.
	sending    *lane // in which they count too, if any
	isUnqueued bool  // no fan-out is ahead of them
}

// A timedFrame is the frame whose reply a window awaits from one client.
type timedFrame struct {
	sentAt clock.Instant
	tick   uint64
	frames int // how many it stands for; zero if there is none

	lane        *lane // may be nil
	wasUnqueued bool
}

func (w *fanoutWindow) size() int     { return minWindow + int(w.extra) }
func (w *fanoutWindow) hasRoom() bool { return w.out < w.size() }

// isOut reports whether a timedFrame takes room.
func (w *fanoutWindow) isOut(p timedFrame) bool { return p.frames > 0 && w.ticks-p.tick < silentTicks }

// awaitReply counts frames until a client next replies. It reports false if the client owes a reply already.
func (w *fanoutWindow) awaitReply(now clock.Instant, c *client, frames int) bool {
	if w.isOut(c.timed) {
		return false
	}
	c.timed = timedFrame{sentAt: now, tick: w.ticks, frames: frames, lane: w.sending, wasUnqueued: w.isUnqueued}
	if w.sending != nil {
		w.sending.out += frames
	}
	w.outByTick[w.ticks%silentTicks] += frames
	w.out += frames
	return true
}

// noteAnswer counts an answer, and reports whether it must ask for a receipt.
func (w *fanoutWindow) noteAnswer(now clock.Instant, c *client) (wantsReceipt bool) {
	if !c.givesReceipts {
		return false
	}
	w.uncounted = min(w.uncounted+1, answersPerReceipt)
	if w.uncounted < answersPerReceipt || !w.awaitReply(now, c, answersPerReceipt) {
		return false
	}
	w.uncounted = 0
	return true
}

// noteReply takes an acknowledgement or a receipt. In one round trip the window can double, or halve.
func (w *fanoutWindow) noteReply(now clock.Instant, c *client) {
	p := c.timed
	if p.frames == 0 {
		return
	}
	c.timed = timedFrame{}
	w.unheardTicks = 0
	delay := max(now.Sub(p.sentAt)-c.roundTrip, 0)
	if p.wasUnqueued {
		c.lane.usual.note(delay)
		w.usual.note(delay)
	}
	queued := max(delay-cmp.Or(c.lane.usual, w.usual).mean, 0)
	growth := max(1-float64(queued)/float64(targetDelay), -0.5)
	if isInUse := 2*w.out >= w.size(); isInUse || growth < 0 {
		w.extra = max(w.extra+growth*float64(p.frames), 0)
	}
	if p.lane != nil {
		p.lane.noteReply(p.frames, growth)
	}
	if w.isOut(p) {
		w.outByTick[p.tick%silentTicks] -= p.frames
		w.out -= p.frames
	}
}

// isBlind reports whether no reply has come for so long that the window says nothing of any queue.
func (w *fanoutWindow) isBlind() bool { return w.unheardTicks >= silentTicks }

// tick forgets the silent. While no fan-out waits it also forgets the window's size, for the load may change.
func (w *fanoutWindow) tick(isIdle bool) {
	w.ticks++
	w.unheardTicks++
	if w.out == 0 {
		w.unheardTicks = 0
	}
	oldest := &w.outByTick[w.ticks%silentTicks]
	w.out -= *oldest
	*oldest = 0
	if isIdle {
		w.extra *= 7.0 / 8
	}
}
