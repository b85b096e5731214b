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
	maxFlightBytes = paceWindow / 8
	maxFlightTime  = 100 * time.Millisecond
	paceInterval   = 500 * time.Microsecond // between looks at the sockets

	// A client whose round trip is never less than this is left to TCP. The window would starve it.
	distantRTT = 10 * time.Millisecond

	paceBacklog  = 8 << 20
	heldOverhead = 256 // the memory of a held frame, apart from its body
)

// A Pacer sends large frames to many connections, no faster than they arrive.
// The zero Pacer is empty. It is not safe for concurrent use.
type Pacer struct {
	turns     []*Conn // those for which frames are held
	held      map[*Conn][]frame
	heldBytes int // the memory that they take, in which a body counts once
	bodies    map[any]*heldBody

	flights       map[*Conn]flight
	inFlightBytes int // bytes in all of them
	lookedAt      clock.Instant
}

// A heldBody is the contents of a file, or the entries of a listing, that held frames share. When one
// file goes to a proxy's every client it takes little memory, and must not keep other reads from being sent.
type heldBody struct{ size, frames int }

// bodyOf returns what tells a message's body from all others.
func bodyOf(m pb.Message) any {
	if f, ok := m.(*pb.ServerFrame); ok && len(f.Replies) == 1 {
		switch a := f.Replies[0].Answer; {
		case len(a.GetContents()) > 0:
			return &a.Contents[0]
		case len(a.GetEntries()) > 0:
			return &a.Entries[0]
		}
	}
	return m
}

// count adds a held frame to heldBytes, or with a sign of -1 takes it away.
func (p *Pacer) count(f frame, sign int) {
	key := bodyOf(f.message)
	body := p.bodies[key]
	if body == nil {
		body = &heldBody{size: f.size}
		p.bodies[key] = body
		p.heldBytes += body.size
	}
	body.frames += sign
	p.heldBytes += sign * heldOverhead
	if body.frames == 0 {
		delete(p.bodies, key)
		p.heldBytes -= body.size
	}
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
		p.held, p.bodies, p.flights = map[*Conn][]frame{}, map[any]*heldBody{}, map[*Conn]flight{}
	}
	if p.held[c] == nil {
		p.turns = append(p.turns, c)
	}
	p.held[c] = append(p.held[c], frame{m, size})
	p.count(frame{m, size}, +1)
}

// Full reports whether the caller should stop asking for more to send. That is what bounds a Pacer.
func (p *Pacer) Full() bool { return p.heldBytes > paceBacklog }

// Release sends what the window has room for. Call it often.
func (p *Pacer) Release(now clock.Instant, out *Outbox) {
	for len(p.turns) > 0 && p.hasRoom(now) {
		c := p.turns[0]
		p.turns[0], p.turns = nil, p.turns[1:]
		for _, f := range p.held[c] {
			p.count(f, -1)
			out.Send(c, f.message, false)
			p.charge(now, c, f.size)
		}
		delete(p.held, c)
	}
}

func (p *Pacer) charge(now clock.Instant, c *Conn, size int) {
	before := p.flights[c].bytes
	after := min(before+size, maxFlightBytes)
	p.flights[c], p.inFlightBytes = flight{after, now}, p.inFlightBytes+after-before
}

// hasRoom asks the kernel only when the window seems full, so light traffic pays nothing.
func (p *Pacer) hasRoom(now clock.Instant) bool {
	if p.inFlightBytes >= paceWindow && now.Sub(p.lookedAt) >= paceInterval {
		p.lookedAt = now
		for c, f := range p.flights {
			if now.Sub(f.since) >= maxFlightTime || !c.inFlight() {
				p.inFlightBytes -= f.bytes
				delete(p.flights, c)
			}
		}
	}
	return p.inFlightBytes < paceWindow
}

// inFlight reports whether bytes for a nearby peer are on the network, or are about to be.
func (c *Conn) inFlight() bool {
	c.mu.Lock()
	writing := c.writing
	c.mu.Unlock()
	return c.socket != nil && c.socket.inFlight(writing)
}
