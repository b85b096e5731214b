package proxy

import (
	"context"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/wire"
)

// discover learns the cell's name and replicas from whichever address answers.
func (p *Proxy) discover(addrs []string) {
	for attempt := 0; ; attempt++ {
		ctx, cancel := context.WithTimeout(p.ctx, time.Second)
		nc, welcome, err := wire.Dial(ctx, p.links.Caller.Dial, addrs[attempt%len(addrs)], &pb.Hello{})
		cancel()
		if err == nil {
			_ = nc.Close()
			p.step(func() { p.join(welcome.Cell, welcome.Replicas) })
			return
		}
		if attempt == 50 {
			p.links.Log.Warn("cannot reach the cell; still trying", "error", err)
		}
		if !wire.Sleep(p.ctx, 50*time.Millisecond) {
			return
		}
	}
}

// join starts to keep a link to each replica, so that a new master can
// announce itself the moment that it may serve. It is used under p.mu.
func (p *Proxy) join(cell string, replicas []*pb.Address) {
	p.cell, p.links.Caller.Cell = cell, cell
	p.linkTo(replicas)
}

func (p *Proxy) linkTo(replicas []*pb.Address) {
	p.replicas = replicas
	p.links.Connect(p.ctx, replicas)
}

// listen passes on what a replica sends, until the link fails.
func (p *Proxy) listen(replica string, conn *wire.Conn) {
	defer p.step(func() { p.relay.LinkDown(replica) })
	for {
		d := &pb.Downlink{}
		if conn.ReceiveWithin(wire.Silence, d) != nil {
			return
		}
		p.step(func() {
			if p.relay.FromReplica(replica, d); d.Report != nil {
				p.linkTo(p.relay.Replicas())
			}
		})
	}
}
