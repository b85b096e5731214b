package proxy

import (
	"slices"
	"strings"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// discover learns which cell this is. The proxy then serves no other for as long
// as it runs (P13), so it waits for an answer from a server that has a master,
// and whose cell the given addresses vote for. Until then it serves only status.
func (p *Proxy) discover(given []string, advertise string) {
	search, quietSince, logged := newCellSearch(given), time.Now(), ""
	search.run(p.ctx, p.dialer, func(g greeting) {
		if g.local != nil {
			p.step(func() { p.takeAnswer(search, g, advertise) })
		}
		if g.err == nil || time.Since(quietSince) <= warnAfter {
			return
		}
		if answers := strings.Join(search.answers(), "; "); answers != logged {
			p.log.Warn("cannot reach the cell; still trying", "error", g.err, "given", answers)
			quietSince, logged = time.Now(), answers
		}
	})
}

// warnAfter is how long a new proxy searches before it logs why, and the least time until it logs a change.
const warnAfter = 2500 * time.Millisecond

// rediscoverEvery is how often a proxy with no master asks at one of the addresses that it was given.
const rediscoverEvery = 250 * time.Millisecond

// rediscover finds the cell again if every member was replaced while the proxy
// was away. It believes only a server of its own cell that has a master (P13).
func (p *Proxy) rediscover(given []string) {
	for attempt := 0; clock.Sleep(p.ctx, rediscoverEvery); attempt++ {
		if p.Master() != "" {
			continue
		}
		self := p.Welcome(&pb.Hello{})
		welcome := p.sayHello(given[attempt%len(given)], self)
		if welcome == nil || welcome.CellId != self.CellId || welcome.NoMaster {
			continue
		}
		p.step(func() {
			if p.relay.Master() == "" && !slices.EqualFunc(p.replicas, welcome.Replicas, sameMember) {
				p.join(self.Cell, self.CellId, welcome.Replicas)
			}
		})
	}
}

func sameMember(a, b *pb.Address) bool { return a.Name == b.Name && a.Addr == b.Addr }

// takeAnswer joins a server's cell, or else chooses what status is to show. It is used under p.mu.
func (p *Proxy) takeAnswer(search *cellSearch, g greeting, advertise string) {
	p.relay.Register(p.registration(advertise, g.local))
	if g.err == nil {
		p.join(g.welcome.Cell, g.welcome.CellId, g.welcome.Replicas)
		return
	}
	before := search.shown
	shown, id := search.toShow()
	if p.cell == "" || id != p.caller.CellID || shown.GetCellId() != before.GetCellId() || shown == nil {
		p.presume(shown.GetCell(), id, shown.GetReplicas())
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
	if !slices.EqualFunc(p.replicas, replicas, func(a, b *pb.Address) bool { return a.Addr == b.Addr }) {
		news := &pb.ServerFrame{Replicas: replicas}
		for _, conn := range p.clients {
			p.out.Send(conn, news, true) // only replies and the end of a session may go in fragments
		}
	}
	p.replicas = replicas
	p.router.Connect(replicas)
}
