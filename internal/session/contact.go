package session

import (
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// Silence has two causes. If the proxy is dead or hung, the client should
// leave it at once. If the master is being replaced, it should stay, for a
// fleet that moves is a storm. A ping, which the proxy itself answers, tells
// them apart. A proxy that answers pings but gets no renewal for much longer
// than a failover takes may be cut off, so the client leaves that too.
const (
	pingAfter    = 400 * time.Millisecond
	pingAgain    = 2 * time.Second // after a pong
	pongWithin   = 800 * time.Millisecond
	renewWithin  = 3 * time.Second // at most, and at least half
	maxDoublings = 2               // of the last two, when moving does not help
)

// contact judges whether the connection is worth keeping.
type contact struct {
	up       bool
	moves    int           // since a connection last worked
	patience time.Duration // renewWithin, with this connection's jitter

	// Each is zero when nothing of the kind is awaited.
	quietUntil  clock.Instant // we ping unless we hear something by then
	pingedAt    clock.Instant
	askedSince  clock.Instant // the first KeepAlive not answered
	askedLatest clock.Instant
}

// Connected starts afresh on a new connection, on which the session has said
// hello with its Token.
func (s *Session) Connected(now clock.Instant) {
	s.advance(now)
	s.contact = contact{up: true, moves: s.contact.moves, patience: s.jitter(renewWithin)}
	s.contact.askedRenewal(s.now) // an Open counts as one
	if s.state == Opening {
		s.contact.askedLatest = 0
	}
	s.resend()
	s.keepAlive() // tells the master where we are, and fetches what we missed
}

// Disconnected notes the end of the connection. The session goes on (L4).
func (s *Session) Disconnected() { s.contact.up = false }

// Flush hands over what is to be sent. Urgent frames may overtake others (L5).
func (s *Session) Flush(send func(f *pb.ClientFrame, urgent bool)) {
	if !s.contact.up || s.Finished() {
		s.calls.unsent = nil // Connected sends them all
		return
	}
	f, urgent := s.out, s.out != nil
	size := f.SizeVT()
	for _, c := range s.calls.unsent {
		if c.phase != launched {
			continue
		}
		if size > 0 && size+c.size > frameBytes {
			send(f, urgent)
			f, urgent, size = nil, false, 0
		}
		if f == nil {
			f = &pb.ClientFrame{}
		}
		f.Requests = append(f.Requests, c.request)
		size += c.size
		c.sent = true
		if !c.patient {
			s.contact.expect(s.now)
		}
	}
	if f != nil {
		send(f, urgent)
	}
	s.out, s.calls.unsent = nil, nil
}

// frameBytes is where one frame ends and the next begins.
const frameBytes = 64 << 10

func (c *contact) expect(now clock.Instant) {
	if c.quietUntil == 0 && c.pingedAt == 0 {
		c.quietUntil = now.Add(pingAfter)
	}
}

func (c *contact) askedRenewal(now clock.Instant) {
	c.expect(now)
	if c.askedSince == 0 {
		c.askedSince = now
	}
	c.askedLatest = now
}

func (c *contact) renewed(sentAt clock.Instant) {
	c.moves = 0
	if c.askedSince = 0; sentAt < c.askedLatest {
		c.askedSince = c.askedLatest
	}
}

func (c *contact) pinged(now clock.Instant) { c.quietUntil, c.pingedAt = 0, now }

// heard notes a frame, after which answers may still be owed.
func (c *contact) heard(now clock.Instant, pong, owed bool) {
	c.quietUntil, c.pingedAt = 0, 0
	switch {
	case !owed && c.askedSince == 0:
	case pong:
		c.quietUntil = now.Add(pingAgain)
	default:
		c.quietUntil = now.Add(pingAfter)
	}
}

func (c *contact) pingAt() clock.Instant { return after(c.quietUntil, 0) }

func (c *contact) leaveAt() clock.Instant {
	return min(after(c.pingedAt, pongWithin<<c.moves), after(c.askedSince, c.patience<<c.moves))
}

func (c *contact) leave() { c.up, c.moves = false, min(c.moves+1, maxDoublings) }

// after returns t plus d, or Never if t is not set.
func after(t clock.Instant, d time.Duration) clock.Instant {
	if t == 0 {
		return clock.Never
	}
	return t.Add(d)
}
