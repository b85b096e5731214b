package proxy

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
)

// discover learns which cell this is. The proxy then serves no other for as long
// as it runs (P13), so it waits for an answer from a server that has a master,
// which a stray replica of another cell has not. Until then it serves only status.
//
// A given address may lead to any cell. But one that it has learned may since have passed to
// another, and must lead to the cell that it last met at a given address, if that had an id.
func (p *Proxy) discover(given []string, advertise string) {
	var metID uint64
	for attempt := 0; ; attempt++ {
		addrs, wantID := given, metID
		if metID != 0 {
			addrs = p.knownAddrs(given)
		}
		addr := addrs[attempt%len(addrs)]
		if slices.Contains(given, addr) {
			wantID = 0
		}
		id, err := p.tryJoin(addr, advertise, wantID)
		if err == nil {
			return
		}
		metID = cmp.Or(id, metID)
		if attempt == 50 {
			p.log.Warn("cannot reach the cell; still trying", "error", err)
		}
		if !clock.Sleep(p.ctx, 50*time.Millisecond) {
			return
		}
	}
}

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

// knownAddrs returns the given addresses, and those of the replicas that the proxy has heard of.
func (p *Proxy) knownAddrs(given []string) []string {
	p.mu.Lock()
	defer p.mu.Unlock()
	addrs := slices.Clone(given)
	for _, r := range p.replicas {
		if !slices.Contains(addrs, r.Addr) {
			addrs = append(addrs, r.Addr)
		}
	}
	return addrs
}

// tryJoin greets the server at addr, which must be of the cell wantID unless that is zero. It returns
// the id of that server's cell, if it has one, and no error if the proxy now belongs to it.
func (p *Proxy) tryJoin(addr, advertise string, wantID uint64) (uint64, error) {
	ctx, cancel := context.WithTimeout(p.ctx, time.Second)
	defer cancel()
	nc, welcome, err := wire.Dial(ctx, p.dialer, addr, &pb.Hello{})
	if err != nil {
		return 0, err
	}
	_ = nc.Close() // we have had all that we came for
	if wantID != 0 && welcome.CellId != wantID {
		return 0, fmt.Errorf("%s is not a server of this cell", addr)
	}
	p.step(func() {
		p.relay.Register(p.registration(advertise, nc.LocalAddr()))
		if !welcome.NoMaster {
			p.join(welcome.Cell, welcome.CellId, welcome.Replicas)
		} else if p.cell == "" {
			p.join(welcome.Cell, 0, welcome.Replicas)
		}
	})
	if welcome.NoMaster {
		return welcome.CellId, fmt.Errorf("%s is not in touch with a master", addr)
	}
	return welcome.CellId, nil
}

// BelongTo tells an embedded proxy the id of its replica's cell, and the members.
// Until then it serves only status, and may have heard of another cell's members.
func (p *Proxy) BelongTo(id uint64, replicas []*pb.Address) {
	p.step(func() {
		p.relay.BelongTo(id)
		p.linkTo(replicas)
	})
}

// join starts to keep a link to each replica, so that a new master can announce
// itself the moment that it may serve. The id may be zero. It is used under p.mu.
func (p *Proxy) join(cell string, id uint64, replicas []*pb.Address) {
	p.cell, p.caller.Cell, p.caller.CellID = cell, cell, id
	p.relay.BelongTo(id)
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
