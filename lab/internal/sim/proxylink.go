package sim

import (
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/relay"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
)

// routerTick is longer than a real proxy's, to keep the simulator fast.
const routerTick = 25 * ms

// A proxyLink is one of a proxy's links to a replica.
type proxyLink struct {
	id      relay.LinkID
	member  string
	tunnel  bool
	claimed bool // the proxy has put it to use

	to    *replica // nil until it has answered
	conn  *end     // likewise
	heard time.Duration
}

// proxyLinks is a proxy's relay.Network.
type proxyLinks struct{ *proxy }

func (p proxyLinks) Dial(id relay.LinkID, to, via *pb.Address) {
	l := &proxyLink{id: id, member: to.Name, tunnel: via != nil}
	p.links = append(p.links, l)
	if via == nil {
		p.call(l, to.Name, func(r *replica, near, far *end) { p.open(l, r, near, far) })
		return
	}
	p.call(l, via.Name, func(follower *replica, near, far *end) {
		p.attach(l, near)
		follower.serveTunnel(far, to.Name, true, func(master *replica) bool {
			l.to = master
			return p.up && master.member == l.member && master.welcomes(p.proxy)
		})
	})
}

// call connects to a member's address, and calls welcomed if that member answers.
func (p proxyLinks) call(l *proxyLink, member string, welcomed func(r *replica, near, far *end)) {
	fail := func() {
		p.later(p.about(redialPause), func() { p.post(func(clock.Instant) { p.router.Closed(l.id) }) })
	}
	to := p.addressBook()[member]
	if to == nil {
		fail()
		return
	}
	p.dial(&to.process, func(near, far *end) {
		if near == nil || !slices.Contains(p.links, l) || to.member != member || !to.welcomes(p.proxy) {
			near.abandon()
			fail()
			return
		}
		welcomed(to, near, far)
	})
}

func (p proxyLinks) open(l *proxyLink, to *replica, near, far *end) {
	l.to = to
	p.attach(l, near)
	to.accept(far)
}

func (p proxyLinks) attach(l *proxyLink, near *end) {
	l.conn, l.heard = near, p.now
	near.broken = func(clock.Instant) { p.router.Closed(l.id) }
	near.receive = func(now clock.Instant, frame []byte) {
		l.heard = p.now
		d := &pb.Downlink{}
		must(d.UnmarshalVT(frame))
		p.router.Receive(now, l.id, d)
		p.checkPast(0)
		if members := p.relay.Replicas(); d.Report != nil && len(members) > 0 {
			p.linkTo(members)
		}
	}
}

func (p proxyLinks) Send(id relay.LinkID, batch *pb.Uplink) {
	l := p.links[p.indexOf(id)]
	if batch.Claim != nil {
		l.claimed = true
		p.countTunnels(l)
	}
	p.checkServes(l.to, batch)
	l.conn.send(batch, !batch.IsBulk())
}

func (p proxyLinks) countTunnels(claimed *proxyLink) {
	if claimed.tunnel {
		p.reach(Tunnelled)
	} else if p.relay.Master() == claimed.member && p.relay.Stats().Via != "" {
		p.reach(LeftTunnel)
	}
}

func (p proxyLinks) Hangup(id relay.LinkID) {
	i := p.indexOf(id)
	if conn := p.links[i].conn; conn != nil {
		conn.hangUp()
	}
	p.links = slices.Delete(p.links, i, i+1)
}

func (p proxyLinks) indexOf(id relay.LinkID) int {
	return slices.IndexFunc(p.links, func(l *proxyLink) bool { return l.id == id })
}

// claimed returns the line that the proxy uses to a member, or nil.
func (p *proxy) claimed(member string) *proxyLink {
	if i := slices.IndexFunc(p.links, func(l *proxyLink) bool { return l.claimed && l.member == member }); i >= 0 {
		return p.links[i]
	}
	return nil
}

// tickLinks ticks the router. It gives up on the connections that have gone silent, and in time on those whose address has moved.
func (p *proxy) tickLinks() {
	p.later(routerTick, p.tickLinks)
	if p.paused {
		return
	}
	p.post(func(now clock.Instant) {
		for _, l := range slices.Clone(p.links) {
			if l.conn != nil && (p.now-l.heard > wire.LinkIdleTimeout || l.to != nil && p.addressBook()[l.member] != l.to && p.chance(redialChance/4)) {
				p.router.Closed(l.id)
			}
		}
		p.relay.Tick(now) // or an idle one would take itself for frozen
		p.router.Tick(now)
	})
}

// serveTunnel carries a proxy's connection to this replica's master, if the
// handshake between those two succeeds. It forwards frames in turn, as a process that may be paused.
// If it is cut off from the master, and the caller is the proxy itself, it goes through another follower.
func (r *replica) serveTunnel(in *end, name string, fromProxy bool, handshake func(master *replica) bool) {
	in.receive, in.broken = func(clock.Instant, []byte) {}, func(clock.Instant) {}
	r.post(func(now clock.Instant) {
		master := r.location.addresses[name]
		if via := r.node.TunnelVia(now, name); via != nil && fromProxy && r.location.addresses[via.Name] != nil {
			r.extendTunnel(in, r.location.addresses[via.Name], name, handshake)
			return
		}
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

func (r *replica) extendTunnel(in *end, via *replica, name string, handshake func(master *replica) bool) {
	r.dial(&via.process, func(out, far *end) {
		if out == nil || in.closed {
			out.abandon()
			in.hangUp()
			return
		}
		in.forwardTo(out)
		out.forwardTo(in)
		via.serveTunnel(far, name, false, handshake)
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
