package wire

import (
	"context"
	"net"

	"github.com/tallowmere/bastion/internal/pb"
)

// Link connects a proxy to a replica, and checks who has answered. It tries until ctx ends.
func (c Caller) Link(ctx context.Context, to *pb.Address) (net.Conn, error) {
	return c.call(ctx, to, &pb.Hello{Role: pb.Hello_PROXY})
}

// Tunnel returns a dialer whose connections a follower carries to its master, whatever
// the address. They are as plain TCP connections to the master would be: TLS goes on top.
func (c Caller) Tunnel(follower *pb.Address, master string) Dialer {
	return func(ctx context.Context, _ string) (net.Conn, error) {
		return c.call(ctx, follower, &pb.Hello{Role: pb.Hello_TUNNEL, TunnelTo: master})
	}
}
