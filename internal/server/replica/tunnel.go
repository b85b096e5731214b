package replica

// A proxy that cannot reach the master asks a follower for a tunnel to it (see
// relay/router.go). The follower only copies bytes. The proxy and the master make
// their own TLS handshake inside, so a tunnel gives its caller no right that it lacked.
//
// A tunnel leads only to the follower's own master, at the address that the
// follower knows. A follower that is cut off from the master asks another for a tunnel in
// its turn, but not for a caller that has done so itself. So tunnels cannot form a loop.

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
)

// maxTunnels bounds the descriptors, two for each, and the buffers that tunnels take.
const maxTunnels = 128

var errNoWayToMaster = errors.New("this replica knows no way to that master")

// serveTunnel joins a proxy's connection to the master, until either end fails or is silent for long.
// It refuses by hanging up, and the proxy then tries another follower.
func (r *Replica) serveTunnel(near net.Conn, hello *pb.Hello) {
	open := r.tunnels.Add(1)
	defer r.tunnels.Add(-1)
	if open > maxTunnels {
		return
	}
	far, err := r.dialMaster(hello)
	if err != nil {
		return
	}
	var both sync.WaitGroup
	both.Go(func() { copyThenClose(far, near) })
	copyThenClose(near, far)
	both.Wait()
}

// dialMaster makes the far half of the tunnel that a caller has asked for.
func (r *Replica) dialMaster(hello *pb.Hello) (net.Conn, error) {
	var to, via *pb.Address
	r.inputs.ask(func(now clock.Instant) {
		to, via = r.node.TunnelTo(now, hello.TunnelTo), r.node.TunnelVia(now, hello.TunnelTo)
	})
	switch {
	case to != nil:
		return wire.ConnectFrom(r.listener.Addr())(r.ctx, to.Addr)
	case via != nil && hello.Replica == "": // a proxy names no replica, even if it is within one
		ctx, cancel := context.WithTimeout(r.ctx, wire.CallTimeout)
		defer cancel()
		return r.peers.control.Caller.Tunnel(via, hello.TunnelTo)(ctx, "")
	}
	return nil, errNoWayToMaster
}

// copyThenClose closes dst when it is done, which ends the copy in the other direction too.
func copyThenClose(dst, src net.Conn) {
	_, _ = io.Copy(wire.WithIdleTimeout(dst), wire.WithIdleTimeout(src)) // whatever the cause, the proxy dials again
	_ = dst.Close()
}
