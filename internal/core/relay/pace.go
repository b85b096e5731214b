package relay

// A fan-out is one frame for each of many clients. Sent all at once, 15,000 would keep the proxy from all else for a
// fifth of a second. So a fan-out goes a part at a time, and those under way take turns. A small one is a single part,
// and so never waits for a large one. The caller sets the pace, by asking for a part when it has written the last.
// Invalidations also wait for their acknowledgements, or those would pile up unread ahead of other clients' calls.

const (
	// fanoutPart is how many frames can be written in about a millisecond.
	fanoutPart = 96
	// No part is sent while so many invalidations are unacknowledged, but for one at each Tick.
	fanoutWindow = 8 * fanoutPart
	// Past maxUnsentFrames a new fan-out is sent at once, which slows the link that brought it.
	maxUnsentFrames = 1 << 18
)

type fanoutQueue struct {
	turns          []fanout
	unsent         int // frames, in all of them
	unacknowledged int // about; those of silent clients are soon forgotten
}

type fanout struct {
	next, end int
	send      func(i int)
}

// start has send called for each number below n, in order, and for the first few at once.
func (q *fanoutQueue) start(n int, send func(i int)) {
	q.unsent += n
	most := fanoutPart
	if q.unsent > maxUnsentFrames {
		most = n
	}
	q.sendPart(fanout{end: n, send: send}, most)
}

func (q *fanoutQueue) sendPart(f fanout, most int) {
	for end := min(f.next+most, f.end); f.next < end; f.next++ {
		q.unsent--
		f.send(f.next)
	}
	if f.next < f.end {
		q.turns = append(q.turns, f)
	}
}

func (q *fanoutQueue) noteAck() { q.unacknowledged = max(q.unacknowledged-1, 0) }

// tick keeps silent clients from holding up the rest.
func (q *fanoutQueue) tick() {
	q.unacknowledged = q.unacknowledged * 7 / 8
	q.sendNext()
}

// FanningOut reports whether FanOut has anything to send now.
func (r *Relay) FanningOut() bool {
	return len(r.fanouts.turns) > 0 && r.fanouts.unacknowledged < fanoutWindow
}

// FanOut sends the next part of a fan-out, if one may go.
func (r *Relay) FanOut() {
	if r.FanningOut() {
		r.fanouts.sendNext()
	}
}

func (q *fanoutQueue) sendNext() {
	if len(q.turns) == 0 {
		return
	}
	f := q.turns[0]
	q.turns[0] = fanout{}
	q.turns = q.turns[1:]
	q.sendPart(f, fanoutPart)
}
