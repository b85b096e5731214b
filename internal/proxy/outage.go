package proxy

// A proxy with no master may be cut off, and then its clients should leave. Or
// the cell may be down, and then a whole fleet would go from proxy to proxy for
// nothing. It tells which by asking others.

import (
	"context"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/wire"
)

const (
	askEvery = 200 * time.Millisecond
	// witnesses must all answer, and have no master. They are drawn afresh each time.
	witnesses = 2
)

func (p *Proxy) watchForOutage() {
	for clock.Sleep(p.ctx, askEvery) {
		if p.Master() != "" {
			continue
		}
		self := p.Welcome(&pb.Hello{}) // which draws some of the other proxies
		outage := len(self.Proxies) >= witnesses
		for i := 0; outage && i < witnesses; i++ {
			outage = p.isAdrift(self.Proxies[i], self)
		}
		p.step(func() { p.relay.SetOutage(outage) })
	}
}

func (p *Proxy) isAdrift(addr string, self *pb.Welcome) bool {
	ctx, cancel := context.WithTimeout(p.ctx, time.Second)
	defer cancel()
	nc, welcome, err := wire.Dial(ctx, p.links.Caller.Dial, addr, &pb.Hello{Cell: self.Cell, CellId: self.CellId})
	if err == nil {
		_ = nc.Close() // we have had all that we came for
	}
	return welcome.GetAdrift() && welcome.CellId == self.CellId
}
