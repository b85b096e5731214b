package replica

import (
	"context"
	"net"
	"sync"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/master"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/wire"
)

// service is the replica's one port, for clients, proxies and peers.
type service struct{ *Replica }

func (s service) Welcome(hello *pb.Hello) *pb.Welcome {
	w := &pb.Welcome{Cell: s.cfg.Cell, CellId: s.cell.Load()}
	w.Error = wire.CheckCell(w, hello)
	switch refusal := authorize(hello); {
	case refusal != nil:
		s.refusals.Log("who", hello.Principal.Name, "error", refusal)
		w.Error = refusal
	case hello.Role == pb.Hello_CLIENT:
		w = s.proxy.Welcome(hello)
	case hello.Cell == "":
		w.Error = pb.Errorf(pb.Code_INVALID, "a server must say which cell it belongs to")
	}
	w.Replica = s.cfg.Name
	return w
}

func (s service) Serve(nc net.Conn, hello *pb.Hello, done func()) {
	if hello.Role == pb.Hello_CLIENT {
		s.proxy.Serve(nc, hello, done)
		return
	}
	defer done()
	switch hello.Role {
	case pb.Hello_PROXY:
		s.serveProxy(wire.NewConn(nc, wire.ServerLimits))
	case pb.Hello_TUNNEL:
		s.serveTunnel(nc, hello.TunnelTo)
	case pb.Hello_PEER:
		s.servePeer(wire.NewConn(nc, wire.ServerLimits), hello.Replica)
	case pb.Hello_ADMIN:
		s.serveAdmin(nc, hello.Principal)
	case pb.Hello_SNAPSHOT:
		s.receiveSnapshot(nc, hello.Replica)
	}
}

func (r *Replica) serveProxy(conn *wire.Conn) {
	defer conn.Close()
	conn.OnProgress(func() { conn.Send(&pb.Downlink{Pong: true}, true) })
	link := master.LinkID(r.lastLink.Add(1))
	r.post(r.urgent, func(now clock.Instant) {
		r.links[link] = conn
		r.node.LinkUp(now, link)
	})
	defer r.post(r.urgent, func(clock.Instant) {
		r.node.LinkDown(link)
		delete(r.links, link)
	})
	for {
		up := &pb.Uplink{}
		if conn.Receive(up) != nil || !r.postUplink(link, up) {
			return
		}
	}
}

func (r *Replica) postUplink(link master.LinkID, up *pb.Uplink) bool {
	take := func(now clock.Instant) { r.node.FromProxy(now, link, up) }
	switch {
	case up.Reads:
		return r.post(r.reads, take)
	case up.IsBulk():
		return r.post(r.calls, take)
	case up.IsAboutLink():
		return r.post(r.urgent, take)
	}
	came := clock.Now()
	return r.post(r.leases, func(now clock.Instant) {
		r.node.Lagged(now, now.Sub(came))
		take(now)
	})
}

// toPeer sends to the member's address, so that a copy of it which runs
// elsewhere is never drawn in. But it answers a caller on that caller's own
// connection if we have no other way to it, as when a master joined while we were
// away, or if it is being refused. Safety rests on none of this: the ids in the
// message say whom it is for.
func (r *Replica) toPeer(m *pb.PeerMessage) {
	conn, caller := r.peers.Conn(m.To), r.callers[m.ToRun]
	if caller != nil && (conn == nil || m.Kind == pb.PeerMessage_REFUSAL || !r.node.IsMember(m.To, m.ToId)) {
		conn = caller
	}
	if conn != nil {
		r.toPeers.Send(conn, m, false)
	}
}

// servePeer takes a peer's messages, and sends it heartbeats.
func (r *Replica) servePeer(conn *wire.Conn, name string) {
	var run uint64 // that of its first message
	defer r.post(r.urgent, func(clock.Instant) {
		if r.callers[run] == conn {
			delete(r.callers, run)
		}
	})
	ctx, stop := context.WithCancel(r.ctx)
	var beating sync.WaitGroup
	defer conn.Close()
	defer beating.Wait()
	defer stop()
	beating.Go(func() {
		for clock.Sleep(ctx, pb.Heartbeat) {
			conn.Send(&pb.PeerMessage{}, true)
		}
	})
	for {
		m := &pb.PeerMessage{}
		if conn.Receive(m) != nil {
			return
		}
		if run == 0 && m.FromRun != 0 {
			run = m.FromRun
			r.post(r.urgent, func(clock.Instant) { r.callers[m.FromRun] = conn })
		}
		if !r.fromPeer(name, m) {
			return
		}
	}
}

// fromPeer reports false if the connection should end. A replica speaks only for itself.
func (r *Replica) fromPeer(name string, m *pb.PeerMessage) bool {
	if m.From != name {
		r.refusals.Log("who", name, "error", "it sent a message in another replica's name")
		return false
	}
	return r.post(r.urgent, func(now clock.Instant) { r.node.FromPeer(now, m) })
}

// hearPeer takes what comes back on our own connection: heartbeats, which are
// empty, and the answers of a peer that has no connection to us.
func (r *Replica) hearPeer(name string, conn *wire.Conn) {
	for {
		m := &pb.PeerMessage{}
		if conn.ReceiveWithin(wire.Silence, m) != nil || m.From != "" && !r.fromPeer(name, m) {
			return
		}
	}
}
