package replica

import (
	"context"
	"net"
	"slices"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/consensus"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
)

// A peerNetwork holds the connections to and from the other replicas, and chooses one
// for each message. Only the holder of the consensus stage's lock may send, or change the callers.
type peerNetwork struct {
	// There are three connections to each peer: see consensus.Connection.
	entries, control, probes *wire.Mesh
	repeater                 *repeater

	callers map[uint64][]*wire.Conn // peers' connections to us, by the run that speaks on each
	out     wire.Outbox

	writesAside bool // see flushOutbox
}

// newPeerNetwork returns a network that dials from an address, and has listen read each connection that it makes.
func newPeerNetwork(cfg *Config, from net.Addr, listen func(name string, conn *wire.Conn), caller wire.Caller) *peerNetwork {
	caller.Cell = cfg.Cell
	caller.Replica = cfg.Name
	newMesh := func() *wire.Mesh {
		caller.Dial = cfg.Credentials.ServerDialer(wire.ConnectFrom(from))
		return &wire.Mesh{Caller: caller, Role: pb.Hello_PEER, Log: cfg.Logger, Listen: listen}
	}
	return &peerNetwork{
		entries: newMesh(), control: newMesh(), probes: newMesh(),
		repeater: newRepeater(cfg.ElectionTimeout), callers: map[uint64][]*wire.Conn{},
	}
}

// connect keeps connections to these replicas, and to no others, until ctx ends.
func (p *peerNetwork) connect(ctx context.Context, replicas []*pb.Address) {
	p.entries.Connect(ctx, replicas)
	p.control.Connect(ctx, replicas)
	p.probes.Connect(ctx, replicas)
}

// wait returns when those connections have all closed.
func (p *peerNetwork) wait() {
	p.entries.Wait()
	p.control.Wait()
	p.probes.Wait()
}

func (p *peerNetwork) addCaller(run uint64, conn *wire.Conn) {
	p.callers[run] = append(p.callers[run], conn)
}

// removeCaller reports whether the run has no connection to us left.
func (p *peerNetwork) removeCaller(run uint64, conn *wire.Conn) (wasLast bool) {
	p.callers[run] = slices.DeleteFunc(p.callers[run], func(c *wire.Conn) bool { return c == conn })
	if len(p.callers[run]) > 0 {
		return false
	}
	delete(p.callers, run)
	return true
}

// send sends to the member's address, so that a copy of it which runs
// elsewhere is never drawn in. But it answers a caller on that caller's own
// connection if we have no other way to it, as when a master joined while we were
// away, or if it is being refused. Safety rests on none of this: the ids in the
// message say whom it is for. The loop was last known to be running at passedAt.
func (p *peerNetwork) send(m *pb.PeerMessage, toMember bool, passedAt clock.Instant) {
	for _, which := range consensus.ConnectionsFor(m.Kind) {
		p.sendBy(p.connTo(m.To, which), m, toMember, passedAt)
	}
}

// sendBy takes our own connection, or nil if we have none.
func (p *peerNetwork) sendBy(conn *wire.Conn, m *pb.PeerMessage, toMember bool, passedAt clock.Instant) {
	callers := p.callers[m.ToRun]
	if len(callers) > 0 && (conn == nil || m.Kind == pb.PeerMessage_REFUSAL || !toMember) {
		conn = callers[len(callers)-1]
	}
	if conn == nil {
		return
	}
	p.out.Send(conn, m, false)
	if m.Kind == pb.PeerMessage_HEARTBEAT {
		p.repeater.repeat(m, conn, passedAt)
	}
}

// connTo returns one of our own connections to a peer, or else the other, or nil if we have neither.
// A probe takes no other connection than its own.
func (p *peerNetwork) connTo(name string, which consensus.Connection) *wire.Conn {
	if which == consensus.ProbeConnection {
		return p.probes.Conn(name)
	}
	first, second := p.control, p.entries
	if which == consensus.EntryConnection {
		first, second = second, first
	}
	if conn := first.Conn(name); conn != nil {
		return conn
	}
	return second.Conn(name)
}
