package replica

// A proxy that cannot reach the master asks a follower for a tunnel to it (see
// relay/router.go). The follower only copies bytes. The proxy and the master make
// their own TLS handshake inside, so a tunnel gives its caller no right that it lacked.
//
// A tunnel leads only to the follower's own master, at the address that the
// follower knows. A master grants none, so tunnels cannot form a loop.

import (
	"io"
	"net"
	"sync"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
)

// maxTunnels bounds the descriptors, two for each, and the buffers that tunnels take.
const maxTunnels = 128

// serveTunnel joins a proxy's connection to the master, until either end fails or is silent for long.
// It refuses by hanging up, and the proxy then tries another follower.
func (r *Replica) serveTunnel(near net.Conn, master string) {
	open := r.tunnels.Add(1)
	defer r.tunnels.Add(-1)
	if open > maxTunnels {
		return
	}
	var to *pb.Address
	r.inputs.ask(func(now clock.Instant) { to = r.node.TunnelTo(now, master) })
	if to == nil {
		return
	}
	far, err := wire.ConnectFrom(r.listener.Addr())(r.ctx, to.Addr)
	if err != nil {
		return
	}
	var both sync.WaitGroup
	both.Go(func() { copyThenClose(far, near) })
	copyThenClose(near, far)
	both.Wait()
}

// copyThenClose closes dst when it is done, which ends the copy in the other direction too.
func copyThenClose(dst, src net.Conn) {
	_, _ = io.Copy(wire.WithIdleTimeout(dst), wire.WithIdleTimeout(src)) // whatever the cause, the proxy dials again
	_ = dst.Close()
}
