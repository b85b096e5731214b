package proxy

import (
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/address"
	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/dial"
	"github.com/tallowmere/bastion/internal/dialer"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
)

// discover learns which cell this is. The proxy then serves no other for as long
// as it runs (P13), so it waits for an answer from a server that has a master,
// and whose cell the given addresses mean. Until then it serves only status. It returns nil if the proxy stops first.
func (p *Proxy) discover(cell address.Cell, advertise string) (lookout *dial.Lookout) {
	transport := dialer.Transport{Dial: p.creds.ServerDialer(dialer.Paced(wire.DialerFrom(p.addr))), LookUp: wire.LookUpServers}
	quietSince, logged := time.Now(), ""
	searchForCell(p.ctx, cell, p.creds != nil, transport, func(f finding) {
		p.step(func() { p.takeFinding(f, advertise) })
		lookout = f.lookout
		if f.why != nil && time.Since(quietSince) > warnAfter && f.why.Error() != logged {
			p.log.Warn("cannot reach the cell; still trying", "error", f.why, "given", cell.String())
			quietSince, logged = time.Now(), f.why.Error()
		}
	})
	return lookout
}

// warnAfter is how long a new proxy searches before it logs why, and the least time until it logs a change.
const warnAfter = 2500 * time.Millisecond

// rediscoverEvery is how often a proxy with no master asks at one of the addresses that it was given.
const rediscoverEvery = 250 * time.Millisecond

// rediscover finds the cell again if every member was replaced while the proxy
// was away. It believes only a server of its own cell that has a master (P13).
func (p *Proxy) rediscover(given []string) {
	servedAt, warned := time.Now(), false
	for attempt := 0; clock.Sleep(p.ctx, rediscoverEvery); attempt++ {
		if p.Master() != "" {
			servedAt, warned = time.Now(), false
			continue
		}
		self := p.Welcome(&pb.Hello{})
		welcome := p.sayHello(given[attempt%len(given)], self)
		if welcome == nil || welcome.CellId != self.CellId || welcome.NoMaster {
			continue
		}
		if time.Since(servedAt) > warnAfter {
			p.findDetour(given[attempt%len(given)], welcome)
			if !warned {
				p.log.Warn("the cell has a master, but it cannot be reached where the replicas are published", "members", welcome.Replicas)
			}
			warned = true
		}
		p.step(func() {
			if p.relay.Master() == "" && !slices.EqualFunc(p.replicas, welcome.Replicas, sameMember) {
				p.join(self.Cell, self.CellId, welcome.Replicas)
			}
		})
	}
}

func sameMember(a, b *pb.Address) bool { return a.Name == b.Name && a.Addr == b.Addr }

// takeFinding joins a cell, or else chooses what status is to show. It is used under p.mu.
func (p *Proxy) takeFinding(f finding, advertise string) {
	if f.local != nil {
		p.relay.Register(p.registration(advertise, f.local))
	}
	switch w := f.welcome; {
	case f.mayJoin:
		p.join(w.Cell, w.CellId, w.Replicas)
	case w.GetCell() != p.cell || w.GetCellId() != p.caller.CellID:
		p.presume(w.GetCell(), w.GetCellId(), w.GetReplicas())
	}
}

// BelongTo tells an embedded proxy the id of its replica's cell, and the members.
// Until then it serves only status.
func (p *Proxy) BelongTo(id uint64, replicas []*pb.Address) {
	p.step(func() {
		p.relay.BelongTo(id)
		p.linkTo(replicas)
	})
}

// join starts to keep a link to each replica, so that a new master can announce
// itself the moment that it may serve. It is used under p.mu.
func (p *Proxy) join(cell string, id uint64, replicas []*pb.Address) {
	p.cell, p.caller.Cell, p.caller.CellID = cell, cell, id
	p.relay.BelongTo(id)
	p.linkTo(replicas)
	p.hasJoined.Store(true)
}

// presume is join for a proxy that is to serve only status. The id is zero if there is no telling which cell this is.
func (p *Proxy) presume(cell string, id uint64, replicas []*pb.Address) {
	p.cell, p.caller.Cell, p.caller.CellID = cell, cell, id
	p.relay.Presume(id, replicas)
	p.linkTo(replicas)
}

// linkTo also tells clients of a change, since a connection can outlast every
// replica that its Welcome named.
func (p *Proxy) linkTo(replicas []*pb.Address) {
	if p.replaced != nil {
		return
	}
	if !slices.EqualFunc(p.replicas, replicas, func(a, b *pb.Address) bool { return a.Addr == b.Addr }) {
		news := &pb.ServerFrame{Replicas: replicas}
		for _, conn := range p.clients {
			p.out.Send(conn, news, true) // only replies and the end of a session may go in fragments
		}
	}
	p.replicas = replicas
	p.router.Connect(replicas)
}
