package proxy

import (
	"context"
	"errors"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/relay"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/version"
)

const (
	// linkTimeout allows for the six round trips of a tunnel in TLS, on a slow network.
	linkTimeout = 4 * time.Second
	redialPause = 25 * time.Millisecond
)

// A link is one connection to a replica. It is used under p.mu.
type link struct {
	conn   *wire.Conn // nil while it is being dialled
	cancel context.CancelFunc
}

// network is the router's view of the proxy. It is used under p.mu.
type network struct{ p *Proxy }

func (n network) Dial(id relay.LinkID, to, via *pb.Address) {
	p, caller := n.p, n.p.caller
	if via != nil {
		caller.Dial = p.creds.ServerDialer(p.caller.Tunnel(via, to.Name))
	}
	ctx, cancel := context.WithCancel(p.ctx)
	l := &link{cancel: cancel}
	p.links[id] = l
	p.running.Go(func() {
		defer p.step(func() { p.router.Closed(id) })
		conn, err := p.dial(ctx, caller, to)
		if err != nil {
			clock.Sleep(ctx, redialPause)
			return
		}
		defer conn.Close()
		defer context.AfterFunc(ctx, conn.Hangup)()
		p.step(func() { l.conn = conn })
		p.readLink(id, conn)
	})
}

func (n network) Send(id relay.LinkID, batch *pb.Uplink) {
	n.p.uplinks.Send(n.p.links[id].conn, batch, !batch.IsBulk())
}

func (n network) Hangup(id relay.LinkID) {
	n.p.links[id].cancel()
	delete(n.p.links, id)
}

// dial logs a refusal, which means a mistake, but not mere absence.
func (p *Proxy) dial(ctx context.Context, caller wire.Caller, to *pb.Address) (*wire.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, linkTimeout)
	defer cancel()
	conn, err := caller.InterleavedLink(ctx, to)
	if _, refused := errors.AsType[*pb.Error](err); refused {
		p.logOnce("refused by a replica", to.Name, err.Error())
	}
	return conn, err
}

// logOnce logs trouble with a replica, unless it is the same as the last.
func (p *Proxy) logOnce(what, replica, why string) {
	if last, _ := p.refusals.Swap(replica, why); last != why {
		p.log.Error(what, "replica", replica, "error", why)
	}
}

// readLink passes on what a replica sends, until the link fails.
func (p *Proxy) readLink(id relay.LinkID, conn *wire.Conn) {
	receive := func(d *pb.Downlink) {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.router.Receive(clock.Now(), id, d)
		if s := d.Report.GetStatus(); s.GetEpoch() != 0 && s.IsBelowFloor() {
			p.logOnce("cannot serve from this master", s.Name, "its cell is at too old a version: "+version.BelowFloorAdvice)
		}
		// The relay knows of no members if all its reports so far came from another cell.
		if members := p.relay.Replicas(); d.Report != nil && len(members) > 0 {
			p.linkTo(members)
		}
	}
	conn.OnProgress(func() { receive(&pb.Downlink{Pong: true, Receiving: true}) })
	fragments := &wire.Assembler{Conn: conn}
	_ = p.poller.Receive(conn, wire.LinkIdleTimeout, func(frame []byte) error { // whatever the cause, we dial again
		d, err := decodeDownlink(fragments, frame)
		if err == nil && d != nil {
			receive(d)
		}
		return err
	})
}

// decodeDownlink returns nil for a fragment, unless that makes a batch whole.
func decodeDownlink(fragments *wire.Assembler, frame []byte) (*pb.Downlink, error) {
	d := &pb.Downlink{}
	if err := d.UnmarshalVT(frame); err != nil || len(d.Fragment) == 0 {
		return d, err
	}
	whole, err := fragments.Add(d.Fragment, d.LastFragment)
	if whole == nil {
		return nil, err
	}
	d = &pb.Downlink{}
	return d, d.UnmarshalVT(whole)
}
