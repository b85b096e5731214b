package proxy

import (
	"slices"

	"github.com/tallowmere/bastion/internal/core/relay"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/prefetch"
)

// outbox is the relay's view of the proxy. It is used under p.mu.
type outbox struct{ p *Proxy }

func (o outbox) ToReplica(name string, batch *pb.Uplink) { o.p.router.Send(name, batch) }

func (o outbox) ToClient(id relay.ClientID, f *pb.ServerFrame, urgent bool) {
	p := o.p
	if p.deliverAll != nil {
		p.deliverAll(id, f)
		return
	}
	if deliver := p.locals[id]; deliver != nil {
		deliver(f)
		return
	}
	p.unqueued = append(p.unqueued, clientFrame{to: id, frame: f, urgent: urgent})
	if len(p.unqueued) == prefetch.Batch {
		p.queueFrames()
	}
}

// A clientFrame has yet to be queued on its connection. Those wait so that their connections can be fetched together.
type clientFrame struct {
	to     relay.ClientID
	conn   *wire.Conn
	frame  *pb.ServerFrame
	urgent bool
}

// queueFrames queues what the relay has sent to clients, in order. It is used under p.mu.
func (p *Proxy) queueFrames() {
	frames := p.unqueued
	for i := range frames {
		frames[i].conn = p.clients[frames[i].to]
	}
	for _, f := range frames {
		prefetch.Object(f.conn)
	}
	for _, f := range frames {
		if f.conn == nil {
			continue // it has left since
		}
		if leases := grantedBy(f.frame); leases != nil {
			f.conn.SetLeases(leases)
		}
		switch {
		case f.frame.Renewal != nil:
			p.renewals.Send(f.conn, f.frame, f.urgent)
		case len(f.frame.Replies) > 0 && f.frame.Replies[0].IsRead():
			p.pacer.Send(&p.out, f.conn, f.frame)
		default:
			p.out.Send(f.conn, f.frame, f.urgent)
		}
	}
	p.unqueued = slices.Delete(frames, 0, len(frames))
}

// grantedBy returns the leases in a renewal or in the answer to an Open, or nil.
func grantedBy(f *pb.ServerFrame) *pb.Leases {
	if f.Renewal == nil && len(f.Replies) > 0 {
		return f.Replies[0].GetOpened().GetLeases()
	}
	return f.Renewal.GetLeases()
}
