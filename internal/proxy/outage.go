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
	lookEvery = 20 * time.Millisecond
	askEvery  = 200 * time.Millisecond
	// witnesses must all answer, and have no master. They are drawn afresh each time.
	witnesses = 2
)

func (p *Proxy) watchForOutage() {
	for askAt := clock.Now(); clock.Sleep(p.ctx, lookEvery); {
		p.mu.Lock()
		cutOff, masterless := p.relay.NeedsVerdict(), p.relay.Master() == ""
		p.mu.Unlock()
		if !masterless {
			askAt = clock.Now().Add(askEvery)
		}
		if !cutOff && clock.Now() < askAt {
			continue
		}
		adrift, served := p.askWitnesses()
		p.step(func() {
			p.relay.SetOutage(adrift == witnesses)
			if cutOff {
				p.relay.Verdict(served)
			}
		})
		askAt = clock.Now().Add(askEvery)
	}
}

// askWitnesses returns how many other proxies had no master, up to the first that had one.
func (p *Proxy) askWitnesses() (adrift int, served bool) {
	self := p.Welcome(&pb.Hello{}) // which draws some of the other proxies
	for _, addr := range self.Proxies[:min(len(self.Proxies), witnesses)] {
		switch welcome := p.greet(addr, self); {
		case welcome == nil || welcome.CellId != self.CellId:
		case !welcome.Adrift:
			return adrift, true
		default:
			adrift++
		}
	}
	return adrift, false
}

// greet returns another proxy's answer to a hello, or nil.
func (p *Proxy) greet(addr string, self *pb.Welcome) *pb.Welcome {
	ctx, cancel := context.WithTimeout(p.ctx, time.Second)
	defer cancel()
	nc, welcome, err := wire.Dial(ctx, p.dialer, addr, &pb.Hello{Cell: self.Cell, CellId: self.CellId})
	if err == nil {
		_ = nc.Close() // we have had all that we came for
	}
	return welcome
}
