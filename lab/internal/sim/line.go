package sim

import (
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/relay"
	"github.com/tallowmere/bastion/internal/wire"
)

// routerTick is longer than a real proxy's, to keep the simulator fast.
const routerTick = 25 * ms

// A line is one of a proxy's links to a replica.
type line struct {
	id      relay.LinkID
	member  string
	tunnel  bool
	claimed bool // the proxy has put it to use

	to    *replica // nil until it has answered
	conn  *end     // likewise
	heard time.Duration
}

// lines is a proxy's relay.Network.
type lines struct{ *proxy }

func (p lines) Dial(id relay.LinkID, to, via *pb.Address) {
	l := &line{id: id, member: to.Name, tunnel: via != nil}
	p.lines = append(p.lines, l)
	if via == nil {
		p.call(l, to.Name, func(r *replica, near, far *end) { p.open(l, r, near, far) })
		return
	}
	p.call(l, via.Name, func(follower *replica, near, far *end) {
		p.attach(l, near)
		follower.serveTunnel(far, to.Name, func(master *replica) bool {
			l.to = master
			return p.up && master.member == l.member && master.welcomes(p.proxy)
		})
	})
}

// call connects to a member's address, and calls welcomed if that member answers.
func (p lines) call(l *line, member string, welcomed func(r *replica, near, far *end)) {
	fail := func() {
		p.later(p.about(redialPause), func() { p.post(func(clock.Instant) { p.router.Closed(l.id) }) })
	}
	to := p.book()[member]
	if to == nil {
		fail()
		return
	}
	p.dial(&to.process, func(near, far *end) {
		if near == nil || !slices.Contains(p.lines, l) || to.member != member || !to.welcomes(p.proxy) {
			near.abandon()
			fail()
			return
		}
		welcomed(to, near, far)
	})
}

func (p lines) open(l *line, to *replica, near, far *end) {
	l.to = to
	p.attach(l, near)
	to.accept(far)
}

func (p lines) attach(l *line, near *end) {
	l.conn, l.heard = near, p.now
	near.broken = func(clock.Instant) { p.router.Closed(l.id) }
	near.receive = func(_ clock.Instant, frame []byte) {
		l.heard = p.now
		d := &pb.Downlink{}
		must(d.UnmarshalVT(frame))
		p.router.Receive(l.id, d)
		if members := p.relay.Replicas(); d.Report != nil && len(members) > 0 {
			p.router.Connect(members)
		}
	}
}

func (p lines) Send(id relay.LinkID, batch *pb.Uplink) {
	l := p.lines[p.indexOf(id)]
	if batch.Claim != nil {
		l.claimed = true
		p.countTunnels(l)
	}
	p.checkServes(l.to, batch)
	l.conn.send(batch, !batch.IsBulk())
}

func (p lines) countTunnels(claimed *line) {
	if claimed.tunnel {
		p.reach(Tunnelled)
	} else if p.relay.Master() == claimed.member && p.relay.Vitals().Via != "" {
		p.reach(LeftTunnel)
	}
}

func (p lines) Hangup(id relay.LinkID) {
	i := p.indexOf(id)
	if conn := p.lines[i].conn; conn != nil {
		conn.hangUp()
	}
	p.lines = slices.Delete(p.lines, i, i+1)
}

func (p lines) indexOf(id relay.LinkID) int {
	return slices.IndexFunc(p.lines, func(l *line) bool { return l.id == id })
}

// claimed returns the line that the proxy uses to a member, or nil.
func (p *proxy) claimed(member string) *line {
	if i := slices.IndexFunc(p.lines, func(l *line) bool { return l.claimed && l.member == member }); i >= 0 {
		return p.lines[i]
	}
	return nil
}

// tendLines ticks the router. It gives up on the connections that have gone silent, and in time on those whose address has moved.
func (p *proxy) tendLines() {
	p.later(routerTick, p.tendLines)
	if p.paused {
		return
	}
	p.post(func(now clock.Instant) {
		for _, l := range slices.Clone(p.lines) {
			if l.conn != nil && (p.now-l.heard > wire.Silence || l.to != nil && p.book()[l.member] != l.to && p.chance(lineDrift/4)) {
				p.router.Closed(l.id)
			}
		}
		p.router.Tick(now)
	})
}

// serveTunnel carries a proxy's connection to this replica's master, if the
// handshake between those two succeeds. It forwards frames in turn, as a process that may be paused.
func (r *replica) serveTunnel(in *end, name string, handshake func(master *replica) bool) {
	in.receive, in.broken = func(clock.Instant, []byte) {}, func(clock.Instant) {}
	r.post(func(now clock.Instant) {
		master := r.site.addresses[name]
		if r.node.TunnelTo(now, name) == nil || master == nil {
			in.hangUp()
			return
		}
		r.dial(&master.process, func(out, far *end) {
			if out == nil || in.closed || !handshake(master) {
				out.abandon()
				in.hangUp()
				return
			}
			in.forwardTo(out)
			out.forwardTo(in)
			master.accept(far)
		})
	})
}

func (e *end) forwardTo(next *end) {
	e.broken = func(clock.Instant) { next.hangUp() }
	e.receive = func(_ clock.Instant, frame []byte) {
		if !next.closed {
			next.transmit(frame, false)
		}
	}
}
