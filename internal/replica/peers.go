package replica

import (
	"context"
	"slices"
	"sync"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/consensus"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/wire"
)

func (r *Replica) newMesh() *wire.Mesh {
	dial := r.cfg.Credentials.ServerDialer(wire.DialerFrom(r.listener.Addr()))
	return &wire.Mesh{
		Caller: wire.Caller{Dial: dial, Cell: r.cfg.Cell, Replica: r.cfg.Name},
		Role:   pb.Hello_PEER, Log: r.cfg.Logger, Listen: r.hearPeer,
	}
}

// toPeer sends to the member's address, so that a copy of it which runs
// elsewhere is never drawn in. But it answers a caller on that caller's own
// connection if we have no other way to it, as when a master joined while we were
// away, or if it is being refused. Safety rests on none of this: the ids in the
// message say whom it is for.
func (r *Replica) toPeer(m *pb.PeerMessage) {
	conn := r.connFor(m)
	callers := r.callers[m.ToRun]
	if len(callers) > 0 && (conn == nil || m.Kind == pb.PeerMessage_REFUSAL || !r.node.IsMember(m.To, m.ToId)) {
		conn = callers[len(callers)-1]
	}
	if conn == nil {
		return
	}
	r.toPeers.Send(conn, m, false)
	if m.Kind == pb.PeerMessage_HEARTBEAT {
		r.repeater.repeat(m, conn)
	}
}

// connFor returns our own connection for a message, or nil if we have none.
func (r *Replica) connFor(m *pb.PeerMessage) *wire.Conn {
	first, second := r.control, r.entries
	if m.Kind == pb.PeerMessage_APPEND || m.Kind == pb.PeerMessage_APPEND_REPLY {
		first, second = second, first
	}
	if conn := first.Conn(m.To); conn != nil {
		return conn
	}
	return second.Conn(m.To)
}

// servePeer takes a peer's messages, and sends it empty ones to show that the connection works.
func (r *Replica) servePeer(conn *wire.Conn, name string) {
	var run uint64 // that of its first message
	defer r.post(r.urgent, func(now clock.Instant) { r.callerLeft(now, conn, name, run) })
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
			r.post(r.urgent, func(clock.Instant) { r.callers[m.FromRun] = append(r.callers[m.FromRun], conn) })
		}
		if m.Kind == pb.PeerMessage_PING {
			r.pong(conn, m)
		} else if !r.fromPeer(name, m) {
			return
		}
	}
}

// pong answers a ping at once, without the loop.
func (r *Replica) pong(conn *wire.Conn, ping *pb.PeerMessage) {
	if pong := consensus.Pong(ping, r.cell.Load()); pong != nil {
		var out wire.Outbox
		out.Send(conn, pong, true)
		out.Flush()
	}
}

func (r *Replica) callerLeft(now clock.Instant, conn *wire.Conn, name string, run uint64) {
	r.callers[run] = slices.DeleteFunc(r.callers[run], func(c *wire.Conn) bool { return c == conn })
	if len(r.callers[run]) == 0 {
		delete(r.callers, run)
		r.node.Disconnected(now, name, run)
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

// hearPeer takes what comes back on our own connection: empty messages,
// pongs, and the answers of a peer that has no connection to us.
func (r *Replica) hearPeer(name string, conn *wire.Conn) {
	for {
		m := &pb.PeerMessage{}
		if conn.ReceiveWithin(wire.Silence, m) != nil || m.From != "" && !r.fromPeer(name, m) {
			return
		}
	}
}
