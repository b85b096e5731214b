package wire

// TCP keeps one connection from overrunning a link, but not ten thousand that
// each send one large frame: each may send its first ten segments unasked. The
// link then drops packets, and every pong, renewal and invalidation that is
// behind a lost one waits for a timeout that doubles each time.
//
// So all of a proxy's large frames share one window, as if they were one
// connection's. What does not fit waits here, where other frames can pass it.
//
// A connection has one place in the queue, and at its turn all its frames go.
// So however much a client asks for, it delays the others by only one share.

import (
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	pacedFrame = 4 << 10 // a smaller one is not held
	paceWindow = 1 << 20

	// No connection counts for more than this, or for longer. So clients that
	// have vanished or stalled cost little, and ten windows a second always leave.
	paceShare    = paceWindow / 8
	paceLongest  = 100 * time.Millisecond
	paceInterval = 500 * time.Microsecond // between looks at the sockets

	// A client whose round trip is never less than this is left to TCP. The window would starve it.
	distant = 10 * time.Millisecond

	paceBacklog = 8 << 20
)

// A Pacer sends large frames to many connections, no faster than they arrive.
// The zero Pacer is empty. It is not safe for concurrent use.
type Pacer struct {
	turns     []*Conn // those for which frames are held
	held      map[*Conn][]frame
	heldBytes int

	flights  map[*Conn]flight
	flying   int // bytes in all of them
	lookedAt clock.Instant
}

// A flight is what one connection has of the window.
type flight struct {
	bytes int
	since clock.Instant
}

// Send is Outbox.Send for a message that any other may overtake. If it is large, it waits for Release.
func (p *Pacer) Send(out *Outbox, c *Conn, m pb.Message) {
	size := m.SizeVT()
	if size < pacedFrame {
		out.Send(c, m, false)
		return
	}
	if p.held == nil {
		p.held, p.flights = map[*Conn][]frame{}, map[*Conn]flight{}
	}
	if p.held[c] == nil {
		p.turns = append(p.turns, c)
	}
	p.held[c], p.heldBytes = append(p.held[c], frame{m, size}), p.heldBytes+size
}

// Full reports whether the caller should stop asking for more to send. That is what bounds a Pacer.
func (p *Pacer) Full() bool { return p.heldBytes > paceBacklog }

// Release sends what the window has room for. Call it often.
func (p *Pacer) Release(now clock.Instant, out *Outbox) {
	for len(p.turns) > 0 && p.hasRoom(now) {
		c := p.turns[0]
		p.turns[0], p.turns = nil, p.turns[1:]
		for _, f := range p.held[c] {
			p.heldBytes -= f.size
			out.Send(c, f.message, false)
			p.charge(now, c, f.size)
		}
		delete(p.held, c)
	}
}

func (p *Pacer) charge(now clock.Instant, c *Conn, size int) {
	before := p.flights[c].bytes
	after := min(before+size, paceShare)
	p.flights[c], p.flying = flight{after, now}, p.flying+after-before
}

// hasRoom asks the kernel only when the window seems full, so light traffic pays nothing.
func (p *Pacer) hasRoom(now clock.Instant) bool {
	if p.flying >= paceWindow && now.Sub(p.lookedAt) >= paceInterval {
		p.lookedAt = now
		for c, f := range p.flights {
			if now.Sub(f.since) >= paceLongest || !c.underway() {
				p.flying -= f.bytes
				delete(p.flights, c)
			}
		}
	}
	return p.flying < paceWindow
}

// underway reports whether bytes for a nearby peer are on the network, or are about to be.
func (c *Conn) underway() bool {
	c.mu.Lock()
	writing := c.writing
	c.mu.Unlock()
	return c.socket != nil && c.socket.underway(writing)
}
