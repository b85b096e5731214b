package relay

// Clients can be late by themselves, or far beyond a TCP relay at which the kernel's round trip ends. Neither is a queue that
// sending less would shorten, and neither may slow other principals (P11). So each principal's fan-outs wait in a lane.
// Lanes take turns at the shared window, and one whose clients reply promptly also earns room of its own.
// A queue that all share makes all replies late, and then no lane earns any.

import "time"

// A lane has one principal's fan-outs of news. An invalidation that is for several principals goes in its first client's.
type lane struct {
	clients   int // that are connected
	turns     fanoutTurns
	isWaiting bool // it is among the queue's news
	isPrompt  bool // and its prompt

	earned float64 // its own window, in frames
	out    int
	usedAt uint64 // the tick of its last frame

	usual usualDelay
}

// mayGoAlone rounds up, since even the promptest replies earn a little less than their frames.
func (l *lane) mayGoAlone() bool { return len(l.turns) > 0 && float64(l.out+fanoutPart/2) <= l.earned }

// wake forgets the silent, and what was earned under another load, unless the lane has lately been used.
func (l *lane) wake(tick uint64) {
	if tick-l.usedAt > silentTicks {
		l.earned = 0
		l.out = 0
	}
	l.usedAt = tick
}

func (l *lane) noteReply(frames int, growth float64) {
	if isInUse := float64(2*(l.out+fanoutPart)) >= l.earned; isInUse || growth < 0 {
		l.earned = max(l.earned+growth*float64(frames), 0)
	}
	l.out = max(l.out-frames, 0)
}

// A usualDelay is how long a principal's clients lately took to reply while no fan-out was in their way.
// It is a mean, since on busy machines the least delay is far below the usual one.
type usualDelay struct {
	mean    time.Duration
	samples int // up to fanoutPart
}

func (u *usualDelay) note(delay time.Duration) {
	u.samples = min(u.samples+1, fanoutPart)
	u.mean += (delay - u.mean) / time.Duration(u.samples)
}

// lanes has those of the principals that are connected.
type lanes map[string]*lane

func (ls lanes) add(c *client) {
	name := c.principal.GetName()
	if ls[name] == nil {
		ls[name] = &lane{}
	}
	c.lane = ls[name]
	c.lane.clients++
}

func (ls lanes) remove(c *client) {
	if c.lane.clients--; c.lane.clients == 0 {
		delete(ls, c.principal.GetName())
	}
}
