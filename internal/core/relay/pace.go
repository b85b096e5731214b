package relay

// A fan-out is one frame for each of many clients. Sent as fast as sockets take them, they would queue ahead of every other
// call: at clients that share a machine, for this proxy's cores, and on the way back. So a fan-out goes a part at a time,
// within a window that keeps those queues short (fanoutwindow.go). Those under way take turns. A small one is a single
// part, and so never waits for a large one. The caller asks for each part when it has a thread free to write it.

import (
	"slices"

	"github.com/tallowmere/bastion/internal/clock"
)

const (
	// fanoutPart is how many frames can be written in about half a millisecond.
	fanoutPart = 32
	// So many of a fan-out's frames go as it starts, if the window has any room.
	firstFrames = 4 * fanoutPart
	// Past maxUnsentFrames a new fan-out is sent at once, which slows the link that brought it.
	maxUnsentFrames = 1 << 18
	// Once a fan-out has taken overdueTicks, so many frames go in each tick, whatever the window.
	overdueFrames = 6 * fanoutPart
	overdueTicks  = 100
)

type fanoutQueue struct {
	// The answers to callers who wait are calls like any other: they go first, and need no room in the window.
	calls, news fanoutTurns
	window      fanoutWindow
	prompt      fanoutTurns // those of the news that have room of their own

	unsent   int // frames, in all of them
	sentNews int // frames that have had their turn since the last Tick
}

type fanoutTurns []*fanout

type fanout struct {
	next, end int
	send      func(i int)
	startedAt uint64 // the window's tick
	isNews    bool

	own      ownWindow
	isPrompt bool // it is in the queue's prompt
}

func (t *fanoutTurns) pop() *fanout {
	f := (*t)[0]
	(*t)[0] = nil
	*t = (*t)[1:]
	return f
}

// start has send called for each number below n, in order, and at once if they are few. The turns are q's calls or its news.
func (q *fanoutQueue) start(turns *fanoutTurns, n int, send func(i int)) {
	if n <= fanoutPart || q.unsent+n > maxUnsentFrames {
		for i := range n {
			send(i)
		}
		return
	}
	q.unsent += n
	f := &fanout{end: n, send: send, startedAt: q.window.ticks, isNews: turns == &q.news}
	if f.isNews && !q.window.hasRoom() { // or a file that fifty principals watch would have fifty head starts
		// It goes ahead of those that have had a turn, since only its clients' replies can earn it room of its own.
		at := len(q.news)
		if served := slices.IndexFunc(q.news, func(other *fanout) bool { return other.next > 0 }); served >= 0 {
			at = served
		}
		q.news = slices.Insert(q.news, at, f)
		return
	}
	if q.sendPart(f, firstFrames); f.next < f.end {
		*turns = append(*turns, f)
	}
}

// sendPart returns how many frames it has sent.
func (q *fanoutQueue) sendPart(f *fanout, most int) int {
	first, outer := f.next, q.window.sending
	q.window.sending = f
	for end := min(f.next+most, f.end); f.next < end; f.next++ {
		q.unsent--
		f.send(f.next)
	}
	q.window.sending = outer
	if f.next == f.end {
		f.send = nil // a silent client keeps f in memory
	}
	return f.next - first
}

// sendNext is sendPart for the fan-out whose turn it is.
func (q *fanoutQueue) sendNext(turns *fanoutTurns) int {
	f := turns.pop()
	sent := q.sendPart(f, fanoutPart)
	if f.next < f.end {
		*turns = append(*turns, f)
	}
	return sent
}

// noteReply takes an acknowledgement or a receipt.
func (q *fanoutQueue) noteReply(now clock.Instant, c *client) {
	f := c.timed.of
	q.window.noteReply(now, c)
	if f != nil && !f.isPrompt && f.mayGoAlone() {
		f.isPrompt = true
		q.prompt = append(q.prompt, f)
	}
}

func (f *fanout) mayGoAlone() bool { return f.isNews && f.next < f.end && f.own.hasRoomForPart() }

// sendPrompt sends a part that needs no room in the shared window.
func (q *fanoutQueue) sendPrompt() {
	f := q.prompt.pop()
	if f.mayGoAlone() {
		if q.sendPart(f, fanoutPart); f.next == f.end {
			q.news = slices.DeleteFunc(q.news, func(other *fanout) bool { return other == f })
		}
	}
	if f.isPrompt = f.mayGoAlone(); f.isPrompt {
		q.prompt = append(q.prompt, f)
	}
}

// tick sees that news moves, however slow or silent the clients. At first it sends only one part, since every
// proxy's comes on top of the window, and a dozen proxies that sent four would swamp a full machine.
func (q *fanoutQueue) tick() {
	q.window.tick(len(q.news) == 0)
	for sent := 0; sent < firstFrames && len(q.calls) > 0; {
		sent += q.sendNext(&q.calls)
	}
	least := fanoutPart
	if slices.ContainsFunc(q.news, func(f *fanout) bool { return q.window.ticks-f.startedAt > overdueTicks }) {
		least = overdueFrames
	}
	for q.sentNews < least && len(q.news) > 0 {
		q.sentNews += q.sendNext(&q.news)
	}
	q.sentNews = 0
}

// FanningOut reports whether FanOut has anything to send now.
func (r *Relay) FanningOut() bool {
	q := &r.fanouts
	return len(q.calls) > 0 || len(q.prompt) > 0 || len(q.news) > 0 && q.window.hasRoom()
}

// FanOut sends the next part of a fan-out, if one may go.
func (r *Relay) FanOut(now clock.Instant) {
	r.advance(now)
	switch q := &r.fanouts; {
	case len(q.calls) > 0:
		q.sendNext(&q.calls)
	case len(q.news) > 0 && q.window.hasRoom():
		q.sentNews += q.sendNext(&q.news)
	case len(q.prompt) > 0:
		q.sendPrompt()
	}
}
