package proxy

import (
	"context"
	"net"
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/wire"
)

// A link is a standing connection to one replica. A proxy keeps one to each,
// so that a new master can announce itself the moment that it may serve.
type link struct {
	addr string
	conn *wire.Conn // nil while it is down
	stop context.CancelFunc
}

// discover learns the cell's name and replicas from whichever address answers.
func (p *Proxy) discover(addrs []string) {
	for attempt := 0; ; attempt++ {
		ctx, cancel := context.WithTimeout(p.ctx, time.Second)
		nc, welcome, err := wire.Dial(ctx, p.dial, addrs[attempt%len(addrs)], &pb.Hello{})
		cancel()
		if err == nil {
			_ = nc.Close()
			p.step(func() {
				p.cell = welcome.Cell
				p.linkTo(welcome.Replicas)
			})
			return
		}
		if attempt == 50 {
			p.log.Warn("cannot reach the cell; still trying", "error", err)
		}
		if !wire.Sleep(p.ctx, 50*time.Millisecond) {
			return
		}
	}
}

// linkTo makes the links those of a new list of replicas. It is used under p.mu.
func (p *Proxy) linkTo(replicas []*pb.Address) {
	p.replicas = replicas
	for name, l := range p.links {
		if !slices.ContainsFunc(replicas, func(r *pb.Address) bool { return r.Name == name && r.Addr == l.addr }) {
			l.stop()
			p.relay.LinkDown(name)
			delete(p.links, name)
		}
	}
	for _, r := range replicas {
		if p.links[r.Name] != nil {
			continue
		}
		ctx, stop := context.WithCancel(p.ctx)
		l := &link{addr: r.Addr, stop: stop}
		p.links[r.Name] = l
		hello := &pb.Hello{Role: pb.Hello_PROXY, Cell: p.cell}
		p.running.Go(func() {
			wire.Redial(ctx, p.dial, r, hello, p.log, func(nc net.Conn) { p.listen(r.Name, l, nc) })
		})
	}
}

// listen passes on what a replica sends, until the link fails or is replaced.
func (p *Proxy) listen(name string, l *link, nc net.Conn) {
	conn := wire.NewConn(nc, wire.ServerLimits)
	defer conn.Close()
	current := func(f func()) {
		p.step(func() {
			if p.links[name] == l {
				f()
			}
		})
	}
	current(func() { l.conn = conn })
	defer current(func() {
		p.relay.LinkDown(name)
		l.conn = nil
	})
	for {
		d := &pb.Downlink{}
		if conn.ReceiveWithin(wire.Silence, d) != nil {
			return
		}
		current(func() {
			if p.relay.FromReplica(name, d); d.Report.GetStatus().GetEpoch() != 0 && p.relay.Master() == name {
				p.linkTo(d.Report.Replicas)
			}
		})
	}
}
