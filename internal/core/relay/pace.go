package relay

// A fan-out is one frame for each of many clients. Sent as fast as sockets take them, they would queue ahead of every other
// call: at clients that share a machine, for this proxy's cores, and on the way back. So a fan-out goes a part at a time,
// within a window that keeps those queues short (fanoutwindow.go). Those under way take turns. A small one is a single
// part, and so never waits for a large one. The caller asks for each part when it has a thread free to write it.

import "github.com/tallowmere/bastion/internal/clock"

const (
	// fanoutPart is how many frames can be written in about half a millisecond.
	fanoutPart = 32
	// So many of a fan-out's frames go as it starts, if the window has any room.
	firstFrames = 4 * fanoutPart
	// Past maxUnsentFrames a new fan-out is sent at once, which slows the link that brought it.
	maxUnsentFrames = 1 << 18
)

type fanoutQueue struct {
	// The answers to callers who wait are calls like any other: they go first, and need no room in the window.
	calls, news fanoutTurns
	window      fanoutWindow

	unsent      int  // frames, in all of them
	hasSentNews bool // since the last Tick
}

type fanoutTurns []fanout

type fanout struct {
	next, end int
	send      func(i int)
}

// start has send called for each number below n, in order, and at once if they are few. The turns are q's calls or its news.
func (q *fanoutQueue) start(turns *fanoutTurns, n int, send func(i int)) {
	q.unsent += n
	most := firstFrames
	switch {
	case n <= fanoutPart, q.unsent > maxUnsentFrames:
		most = n
	case turns == &q.news && !q.window.hasRoom(): // or a file that fifty principals watch would have fifty head starts
		most = 0
	}
	q.sendPart(turns, fanout{end: n, send: send}, most)
}

// sendPart returns how many frames it has sent.
func (q *fanoutQueue) sendPart(turns *fanoutTurns, f fanout, most int) int {
	first := f.next
	for end := min(f.next+most, f.end); f.next < end; f.next++ {
		q.unsent--
		f.send(f.next)
	}
	if f.next < f.end {
		*turns = append(*turns, f)
	}
	return f.next - first
}

// sendNext is sendPart for the fan-out whose turn it is.
func (q *fanoutQueue) sendNext(turns *fanoutTurns) int {
	f := (*turns)[0]
	(*turns)[0] = fanout{}
	*turns = (*turns)[1:]
	return q.sendPart(turns, f, fanoutPart)
}

// tick sees that news moves, however slow or silent the clients. It sends only one part, since every proxy's
// comes on top of the window, and a dozen proxies that sent four would swamp a full machine.
func (q *fanoutQueue) tick() {
	q.window.tick(len(q.news) == 0)
	for sent := 0; sent < firstFrames && len(q.calls) > 0; {
		sent += q.sendNext(&q.calls)
	}
	if !q.hasSentNews && len(q.news) > 0 {
		q.sendNext(&q.news)
	}
	q.hasSentNews = false
}

// FanningOut reports whether FanOut has anything to send now.
func (r *Relay) FanningOut() bool {
	q := &r.fanouts
	return len(q.calls) > 0 || len(q.news) > 0 && q.window.hasRoom()
}

// FanOut sends the next part of a fan-out, if one may go.
func (r *Relay) FanOut(now clock.Instant) {
	r.advance(now)
	switch q := &r.fanouts; {
	case len(q.calls) > 0:
		q.sendNext(&q.calls)
	case r.FanningOut():
		q.sendNext(&q.news)
		q.hasSentNews = true
	}
}
