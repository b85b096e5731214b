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
// Principals take turns too, and one whose clients take their answers slowly holds back only its own reads.

import (
	"time"

	"github.com/tallowmere/bastion/internal/budget"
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
	// Budget bounds the answers that were asked for before the backlog was reached, as a crowd of watchers' are.
	Budget budget.Server

	turns     []string           // the principals for which frames are held
	waiting   map[string][]*Conn // their connections for which they are, oldest first
	held      map[*Conn][]frame
	heldBytes int            // the memory that they take, in which a body counts once for each principal
	heldFor   map[string]int // the same, by principal; none is zero
	bodies    map[bodyKey]*heldBody

	flights       map[*Conn]flight
	inFlightBytes int // bytes in all of them
	lookedAt      clock.Instant
}

// A heldBody is the contents of a file, or the entries of a listing, that held frames share. When one
// file goes to a proxy's every client it takes little memory, and must not keep other reads from being sent.
type heldBody struct{ size, frames int }

type bodyKey struct {
	principal string
	body      any
}

// principal returns whose client is at the other end. It is set before the Conn is used.
func (c *Conn) principal() string { return c.meter.owner.Group }

// bodyOf returns what tells a message's body from all others.
func bodyOf(m pb.Message) any {
	if f, ok := m.(*pb.ServerFrame); ok && len(f.Replies) == 1 {
		switch a := f.Replies[0].Answer; {
		case len(a.GetContents()) > 0:
			return &a.Contents[0]
		case len(a.GetEntries()) > 0:
			return &a.Entries[0]
		case a.GetListing() != nil:
			return a.Listing
		case len(f.Replies[0].Feed.GetPages()) == 1:
			return f.Replies[0].Feed.Pages[0]
		}
	}
	return m
}

// count adds a held frame to heldBytes, or with a sign of -1 takes it away.
func (p *Pacer) count(principal string, f frame, sign int) {
	key, bytes := bodyKey{principal, bodyOf(f.message)}, heldOverhead
	body := p.bodies[key]
	if body == nil {
		body = &heldBody{size: f.size}
		p.bodies[key] = body
		bytes += body.size
	}
	body.frames += sign
	if body.frames == 0 {
		delete(p.bodies, key)
		bytes += body.size
	}
	p.heldBytes += sign * bytes
	p.heldFor[principal] += sign * bytes
	if p.heldFor[principal] == 0 {
		delete(p.heldFor, principal)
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
		out.add(c, frame{m, size}, false)
		return
	}
	if p.heldBytes > p.Budget.HeldAnswers() && p.isBehind(c.principal()) {
		c.check(ErrBacklog)
		return
	}
	if p.held == nil {
		p.waiting, p.held, p.heldFor = map[string][]*Conn{}, map[*Conn][]frame{}, map[string]int{}
		p.bodies, p.flights = map[bodyKey]*heldBody{}, map[*Conn]flight{}
	}
	if p.held[c] == nil {
		p.push(c)
	}
	p.held[c] = append(p.held[c], frame{m, size})
	p.count(c.principal(), frame{m, size}, +1)
}

// Full reports whether more is held than should be.
func (p *Pacer) Full() bool { return p.heldBytes > paceBacklog }

// Behind returns nil unless the Pacer is full. Then it returns a function that reports
// whether the caller should stop asking for more to send to a principal. That is what bounds a Pacer.
func (p *Pacer) Behind() func(principal string) bool {
	if !p.Full() {
		return nil
	}
	return p.isBehind
}

// isBehind reports whether more than an equal part of the backlog is held for a principal.
func (p *Pacer) isBehind(principal string) bool {
	return p.heldFor[principal]*len(p.heldFor) > paceBacklog
}

// Release sends what the window has room for. Call it often.
func (p *Pacer) Release(now clock.Instant, out *Outbox) {
	for len(p.turns) > 0 && p.hasRoom(now) {
		c := p.next()
		for _, f := range p.held[c] {
			p.count(c.principal(), f, -1)
			out.add(c, f, false)
			p.charge(now, c, f.size)
		}
		delete(p.held, c)
	}
}

// push gives a connection a place behind the others of its principal.
func (p *Pacer) push(c *Conn) {
	principal := c.principal()
	if p.waiting[principal] == nil {
		p.turns = append(p.turns, principal)
	}
	p.waiting[principal] = append(p.waiting[principal], c)
}

// next takes the first connection of the principal whose turn it is.
func (p *Pacer) next() *Conn {
	principal := p.turns[0]
	conns := p.waiting[principal]
	c := conns[0]
	conns[0], p.turns = nil, p.turns[1:]
	if len(conns) == 1 {
		delete(p.waiting, principal)
	} else {
		p.waiting[principal], p.turns = conns[1:], append(p.turns, principal)
	}
	return c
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
