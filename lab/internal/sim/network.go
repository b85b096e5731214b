package sim

import (
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	maxMachines = 32
	dialTimeout = time.Second
	redialPause = 50 * ms
	retransmit  = 100 * ms
)

// The network carries connections, which keep order and lose nothing until they
// break, and the replicas' messages to each other, which are promised nothing.
type network struct {
	*simulation
	latency    time.Duration
	machines   []*machine
	cuts       [maxMachines][maxMachines]int // how many faults block the way from one to another
	peerAt     [maxMachines][maxMachines]time.Duration
	impairment impairment
}

// impairment is how badly the whole network behaves. The zero value is healthy.
type impairment struct {
	probability float64       // the chance that something is late; between replicas, also lost or doubled
	late        time.Duration // by how much at most
}

// An uplink is a machine's way out to the others. The zero value is healthy.
type uplink struct {
	lag       time.Duration // added to every packet
	perPacket time.Duration // for how long each occupies it
	queue     time.Duration // a packet that would wait longer for its turn is dropped, and sent again
	freeAt    time.Duration // when the last packet in the queue will have left
}

// transit returns how long a packet takes on an unimpaired network. An uplink loses nothing
// for good, since all that real servers send to each other goes by TCP.
func (n *network) transit(from, to *machine) time.Duration {
	u := &from.uplink
	switch {
	case from == to:
		return n.delay()
	case u.perPacket == 0:
		return u.lag + n.delay()
	case u.freeAt-n.now > u.queue:
		return n.about(retransmit) + u.queue + u.lag + n.delay()
	}
	u.freeAt = max(u.freeAt, n.now) + u.perPacket
	return u.freeAt - n.now + u.lag + n.delay()
}

func (n *network) blocked(from, to *machine) bool { return n.cuts[from.id][to.id] > 0 }

func (n *network) reachable(a, b *machine) bool { return !n.blocked(a, b) && !n.blocked(b, a) }

func (n *network) delay() time.Duration { return n.about(n.latency) }

func (n *network) lateness() time.Duration {
	if n.chance(n.impairment.probability) {
		return n.upTo(n.impairment.late)
	}
	return 0
}

// datagram carries a message between replicas.
func (n *network) datagram(from, to *machine, arrive func()) {
	if n.blocked(from, to) || n.chance(n.impairment.probability/2) {
		return
	}
	inOrder := &n.peerAt[from.id][to.id]
	*inOrder = max(*inOrder, n.now+n.transit(from, to))
	n.after(*inOrder-n.now+n.lateness(), arrive)
	if n.chance(n.impairment.probability / 2) {
		n.after(n.upTo(4*n.impairment.late), arrive)
	}
}

// An end is one process's side of a connection.
type end struct {
	owner *process
	peer  *end
	// receive and broken are inputs of the owner's.
	receive func(now clock.Instant, frame []byte)
	broken  input
	closed  bool
	unread  int // frames that have arrived, and wait for the owner's turn

	urgentAt, bulkAt time.Duration // when the last of each kind that it sent will arrive
	stuck            [][]byte      // on their way to it, behind a partition; nil is the close
}

// dial calls on another process. It tells done, in neither process, of both
// ends, or of none if the call is refused or times out.
func (p *process) dial(to *process, done func(near, far *end)) {
	roundTrip := p.net.transit(p.machine, to.machine) + p.net.transit(to.machine, p.machine)
	p.later(roundTrip+p.net.lateness(), func() { p.awaitWelcome(to, p.now+dialTimeout, done) })
}

// awaitWelcome ends a dial. The kernel accepts a connection for a process that is
// paused, which answers when it wakes, unless the caller has given up by then.
func (p *process) awaitWelcome(to *process, deadline time.Duration, done func(near, far *end)) {
	const poll = 10 * ms
	switch {
	case !p.net.reachable(p.machine, to.machine), to.paused && p.now+poll >= deadline:
		p.later(deadline-p.now, func() { done(nil, nil) })
	case to.paused:
		p.later(poll, func() { p.awaitWelcome(to, deadline, done) })
	case !to.up:
		p.later(p.about(redialPause), func() { done(nil, nil) })
	default:
		near, far := p.newEnd(), to.newEnd()
		near.peer, far.peer = far, near
		done(near, far)
	}
}

func (p *process) newEnd() *end {
	e := &end{owner: p}
	p.ends = append(slices.DeleteFunc(p.ends, func(e *end) bool { return e.closed }), e)
	return e
}

// send is an effect of the owner's. An urgent frame may overtake others (L5).
func (e *end) send(m pb.Message, urgent bool) { e.sendBytes(pb.Encode(m), urgent) }

func (e *end) sendBytes(frame []byte, urgent bool) {
	_, _ = e.owner.hash.Write(frame) // cannot fail
	e.owner.emit(func() {
		if !e.closed {
			e.transmit(frame, urgent)
		}
	})
}

func (e *end) transmit(frame []byte, urgent bool) {
	n := &e.owner.net
	at := max(e.urgentAt, n.now+n.transit(e.owner.machine, e.peer.owner.machine))
	if urgent {
		at += n.lateness() / 4
		if e.urgentAt = at; at < e.bulkAt {
			n.reach(Overtaking)
		}
	} else {
		at = max(e.bulkAt, at+n.lateness())
		e.bulkAt = at
	}
	n.after(at-n.now, func() {
		if e.peer.stuck = append(e.peer.stuck, frame); len(e.peer.stuck) == 1 {
			e.peer.arrive()
		}
	})
}

func (e *end) arrive() {
	n := &e.owner.net
	if n.blocked(e.peer.owner.machine, e.owner.machine) {
		n.after(n.about(retransmit), e.arrive)
		return
	}
	frames := e.stuck
	e.stuck = nil
	for _, frame := range frames {
		switch {
		case frame == nil:
			e.reset()
		case !e.closed:
			e.unread++
			e.owner.post(func(now clock.Instant) {
				e.unread--
				if !e.closed {
					e.receive(now, frame)
				}
			})
		case e.owner.up && !e.peer.closed:
			e.transmit(nil, true) // a machine that knows of no such connection says so
		}
	}
}

// abandon ends a connection, if there is one, whose handshake has failed.
func (e *end) abandon() {
	if e != nil {
		e.closed, e.peer.closed = true, true
	}
}

// hangUp closes the connection, which the other end learns in time.
func (e *end) hangUp() {
	if !e.closed {
		e.closed = true
		e.transmit(nil, false)
	}
}

// reset tells the owner that the connection is broken. What is on its way is lost.
func (e *end) reset() {
	if e.closed {
		return
	}
	e.owner.post(func(now clock.Instant) {
		if !e.closed {
			e.closed = true
			e.broken(now)
		}
	})
}
