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
	// So few are written too soon to wait for one another.
	unqueuedFrames = 4
	// Past maxUnsentFrames a new fan-out is sent at once, which slows the link that brought it.
	maxUnsentFrames = 1 << 18
	// Whatever the window, news goes within dueTicks, a little under the usual cache lease, if maxAssuredParts in each tick will do.
	dueTicks        = 180
	maxAssuredParts = 6
)

type fanoutQueue struct {
	// The answers to callers who wait are calls like any other: they go first, and need no room in the window.
	calls  fanoutTurns
	news   []*lane // those that have any, in turn
	prompt []*lane // those that had room of their own
	lanes  lanes
	window fanoutWindow

	unsent    int // frames, in all of them
	sentParts int // of news in its turn, since the last Tick
	lateTicks int // for which there has been news to send
}

type fanoutTurns []fanout

type fanout struct {
	next, end int
	send      func(i int)
}

func takeFirst[Q ~[]T, T any](queue *Q) T {
	var zero T
	first := (*queue)[0]
	(*queue)[0] = zero
	*queue = (*queue)[1:]
	return first
}

// startCalls has send called for each number below n, in order, and at once if they are few.
func (q *fanoutQueue) startCalls(n int, send func(i int)) {
	q.sendPart(&q.calls, fanout{end: n, send: send}, q.admit(n, firstFrames))
}

// startNews is startCalls for invalidations and watchers' answers. To returns the client of a number, or nil if it has left.
func (q *fanoutQueue) startNews(n int, to func(i int) *client, send func(i int)) {
	var first *client
	for i := 0; i < n && first == nil; i++ {
		first = to(i)
	}
	if first == nil {
		return
	}
	l := first.lane
	l.wake(q.window.ticks)
	most := firstFrames
	if !q.window.hasRoom() { // or a file that fifty principals watch would have fifty head starts
		most = 0
	}
	q.sendInLane(l, fanout{end: n, send: send}, q.admit(n, most))
	q.noteWaiting(l)
	q.notePrompt(l)
}

// startAnswers is startNews for a batch of answers. Those that must wait do so each in its own lane,
// or one principal's watcher would wait behind all the answers of another that shared its batch (P11).
func (q *fanoutQueue) startAnswers(n int, laneOf func(i int) *lane, send func(i int)) {
	most := firstFrames
	if !q.window.hasRoom() {
		most = 0
	}
	atOnce := q.admit(n, most)
	for next := 0; next < n; {
		l, f := laneOf(next), fanout{next: next, end: next + 1, send: send}
		for f.end < n && laneOf(f.end) == l {
			f.end++
		}
		l.wake(q.window.ticks)
		q.sendInLane(l, f, max(atOnce-next, 0))
		q.noteWaiting(l)
		q.notePrompt(l)
		next = f.end
	}
}

// admit counts a new fan-out's frames, and returns how many go at once.
func (q *fanoutQueue) admit(n, most int) int {
	q.unsent += n
	if n <= fanoutPart || q.unsent > maxUnsentFrames {
		return n
	}
	return most
}

// sendPart returns how many frames it has sent.
func (q *fanoutQueue) sendPart(turns *fanoutTurns, f fanout, most int) int {
	first := f.next
	for end := min(f.next+most, f.end); f.next < end; f.next++ {
		q.unsent--
		q.window.isUnqueued = len(q.news) == 0 && f.next < unqueuedFrames
		f.send(f.next)
	}
	if f.next < f.end {
		*turns = append(*turns, f)
	}
	return f.next - first
}

// sendInLane is sendPart for frames that count in a lane's own window. Those of a fan-out that is never paced do not.
func (q *fanoutQueue) sendInLane(l *lane, f fanout, most int) int {
	outer := q.window.sending // an answer may start another fan-out
	if f.end > fanoutPart {
		q.window.sending = l
	}
	sent := q.sendPart(&l.turns, f, most)
	q.window.sending = outer
	return sent
}

func (q *fanoutQueue) sendCalls() int { return q.sendPart(&q.calls, takeFirst(&q.calls), fanoutPart) }

// sendNews sends a part from the lane whose turn it is, and from the next if that has less.
func (q *fanoutQueue) sendNews() {
	q.sentParts++
	for left := fanoutPart; left > 0 && len(q.news) > 0; {
		l := takeFirst(&q.news)
		l.isWaiting = false
		left -= q.sendFrom(l, left)
		q.noteWaiting(l)
	}
}

// sendPrompt sends a part that needs no room in the shared window.
func (q *fanoutQueue) sendPrompt() {
	l := takeFirst(&q.prompt)
	l.isPrompt = false
	if !l.mayGoAlone() {
		return
	}
	q.sendFrom(l, fanoutPart)
	if len(l.turns) == 0 {
		l.isWaiting = false
		q.news = slices.DeleteFunc(q.news, func(other *lane) bool { return other == l })
	}
	q.notePrompt(l)
}

func (q *fanoutQueue) sendFrom(l *lane, most int) (sent int) {
	l.wake(q.window.ticks)
	for sent < most && len(l.turns) > 0 {
		sent += q.sendInLane(l, takeFirst(&l.turns), most-sent)
	}
	return sent
}

func (q *fanoutQueue) noteWaiting(l *lane) {
	if !l.isWaiting && len(l.turns) > 0 {
		l.isWaiting = true
		q.news = append(q.news, l)
	}
}

func (q *fanoutQueue) notePrompt(l *lane) {
	if l != nil && !l.isPrompt && l.mayGoAlone() {
		l.isPrompt = true
		q.prompt = append(q.prompt, l)
	}
}

// noteReply takes an acknowledgement or a receipt.
func (q *fanoutQueue) noteReply(now clock.Instant, c *client) {
	l := c.timed.lane
	q.window.noteReply(now, c)
	q.notePrompt(l)
}

// tick sees that news moves, however slow or silent the clients. While some reply it sends only the parts that it must if all
// are to go when due, since every proxy's come on top of the window, and a dozen proxies that sent four would swamp a full machine.
func (q *fanoutQueue) tick() {
	q.window.tick(len(q.news) == 0)
	for sent := 0; sent < firstFrames && len(q.calls) > 0; {
		sent += q.sendCalls()
	}
	needed := q.unsent / fanoutPart / max(dueTicks-q.lateTicks, 1)
	if q.window.isBlind() {
		needed = maxAssuredParts
	}
	for q.sentParts < min(max(needed, 1), maxAssuredParts) && len(q.news) > 0 {
		q.sendNews()
	}
	q.sentParts = 0
	q.lateTicks++
	if len(q.news) == 0 {
		q.lateTicks = 0
	}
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
		q.sendCalls()
	case len(q.news) > 0 && q.window.hasRoom():
		q.sendNews()
	case len(q.prompt) > 0:
		q.sendPrompt()
	}
}
