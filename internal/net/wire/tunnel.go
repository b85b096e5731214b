package wire

import (
	"context"
	"net"

	"github.com/tallowmere/bastion/internal/pb"
)

// Link connects a proxy to a replica, and checks who has answered. It tries until ctx ends.
func (c Caller) Link(ctx context.Context, to *pb.Address) (net.Conn, error) {
	nc, _, err := c.call(ctx, to, &pb.Hello{Role: pb.Hello_PROXY})
	return nc, err
}

// InterleavedLink is Link for a proxy that takes fragments. It sends them too, unless the replica is too old for that.
func (c Caller) InterleavedLink(ctx context.Context, to *pb.Address) (*Conn, error) {
	nc, welcome, err := c.call(ctx, to, &pb.Hello{Role: pb.Hello_PROXY, TakesFragments: true})
	if err != nil {
		return nil, err
	}
	conn := NewConn(nc, ServerLimits)
	if welcome.TakesFragments {
		conn.Interleave(UplinkFragment)
	}
	return conn, nil
}

// Tunnel returns a dialer whose connections a follower carries to its master, whatever
// the address. They are as plain TCP connections to the master would be: TLS goes on top.
func (c Caller) Tunnel(follower *pb.Address, master string) Dialer {
	return func(ctx context.Context, _ string) (net.Conn, error) {
		nc, _, err := c.call(ctx, follower, &pb.Hello{Role: pb.Hello_TUNNEL, TunnelTo: master})
		return nc, err
	}
}
