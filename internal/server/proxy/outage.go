package proxy

// A proxy with no master may be cut off, and then its clients should leave. Or
// the cell may be down, and then a whole fleet would go from proxy to proxy for
// nothing. It tells which by asking others.

import (
	"context"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	pollEvery      = 20 * time.Millisecond
	peerCheckEvery = 200 * time.Millisecond
	// peersPerCheck must all answer, and have no master. They are drawn afresh each time.
	peersPerCheck = 2
)

func (p *Proxy) watchForOutage() {
	for askAt := clock.Now(); clock.Sleep(p.ctx, pollEvery); {
		p.mu.Lock()
		cutOff, noMaster := p.relay.NeedsPeerCheck(), p.relay.Master() == ""
		p.mu.Unlock()
		if !noMaster {
			askAt = clock.Now().Add(peerCheckEvery)
		}
		if !cutOff && clock.Now() < askAt {
			continue
		}
		withoutMaster, served := p.checkPeers()
		p.step(func() {
			p.relay.SetOutage(withoutMaster == peersPerCheck)
			if cutOff || !served {
				p.relay.SetPeerCheck(served)
			}
		})
		askAt = clock.Now().Add(peerCheckEvery)
	}
}

// checkPeers returns how many other proxies had no master, up to the first that had one.
func (p *Proxy) checkPeers() (withoutMaster int, served bool) {
	p.mu.Lock()
	peers := p.relay.Peers(peersPerCheck)
	p.mu.Unlock()
	self := p.Welcome(&pb.Hello{})
	for _, addr := range peers {
		switch welcome := p.sayHello(addr, self); {
		case welcome == nil || welcome.CellId != self.CellId:
		case !welcome.NoMaster:
			return withoutMaster, true
		default:
			withoutMaster++
		}
	}
	return withoutMaster, false
}

// sayHello returns another proxy's answer to a hello, or nil.
func (p *Proxy) sayHello(addr string, self *pb.Welcome) *pb.Welcome {
	ctx, cancel := context.WithTimeout(p.ctx, time.Second)
	defer cancel()
	nc, welcome, err := wire.Dial(ctx, p.dialer, addr, &pb.Hello{Cell: self.Cell, CellId: self.CellId})
	if err == nil {
		_ = nc.Close() // we have had all that we came for
	}
	return welcome
}
