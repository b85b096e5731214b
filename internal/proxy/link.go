package proxy

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/wire"
)

// discover learns which cell this is, and its replicas, from an address that
// answers. The proxy then serves no other cell for as long as it runs (P13), so it
// first tries each address for one that has a master, which a stray replica has not.
func (p *Proxy) discover(addrs []string, advertise string) {
	for attempt := 0; ; attempt++ {
		ctx, cancel := context.WithTimeout(p.ctx, time.Second)
		nc, welcome, err := wire.Dial(ctx, p.links.Caller.Dial, addrs[attempt%len(addrs)], &pb.Hello{})
		cancel()
		if err == nil {
			_ = nc.Close()
			err = errors.New("the replica that answered has no cell yet")
		}
		if nc != nil && welcome.CellId != 0 && (!welcome.Adrift || attempt >= len(addrs)) {
			p.step(func() {
				p.relay.BelongTo(welcome.CellId)
				p.links.Caller.CellID = welcome.CellId
				p.relay.List(p.listing(advertise, nc.LocalAddr()))
				p.join(welcome.Cell, welcome.Replicas)
			})
			return
		}
		if attempt == 50 {
			p.links.Log.Warn("cannot reach the cell; still trying", "error", err)
		}
		if !clock.Sleep(p.ctx, 50*time.Millisecond) {
			return
		}
	}
}

// BelongTo tells an embedded proxy the id of its replica's cell. Until then it serves only status.
func (p *Proxy) BelongTo(cell uint64) { p.step(func() { p.relay.BelongTo(cell) }) }

// join starts to keep a link to each replica, so that a new master can
// announce itself the moment that it may serve. It is used under p.mu.
func (p *Proxy) join(cell string, replicas []*pb.Address) {
	p.cell, p.links.Caller.Cell = cell, cell
	p.linkTo(replicas)
}

// linkTo also tells clients of a change, since a connection can outlast every
// replica that its Welcome named.
func (p *Proxy) linkTo(replicas []*pb.Address) {
	if !slices.EqualFunc(p.replicas, replicas, func(a, b *pb.Address) bool { return a.Addr == b.Addr }) {
		news := &pb.ServerFrame{Replicas: replicas}
		for _, conn := range p.clients {
			p.out.Send(conn, news, false)
		}
	}
	p.replicas = replicas
	p.links.Connect(p.ctx, replicas)
}

// listen passes on what a replica sends, until the link fails.
func (p *Proxy) listen(replica string, conn *wire.Conn) {
	defer p.step(func() { p.relay.LinkDown(replica) })
	_ = p.poller.Receive(conn, wire.Silence, func(frame []byte) error { // whatever the cause, we dial again
		d := &pb.Downlink{}
		if err := d.UnmarshalVT(frame); err != nil {
			return err
		}
		p.mu.Lock()
		defer p.mu.Unlock()
		if p.relay.FromReplica(replica, d); d.Report != nil {
			p.linkTo(p.relay.Replicas())
		}
		return nil
	})
}
