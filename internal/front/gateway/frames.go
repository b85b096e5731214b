package gateway

import (
	"context"
	"fmt"
	"net"

	"connectrpc.com/connect"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/front/caller"
	"github.com/tallowmere/bastion/internal/front/gateway/api"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/version"
)

type frames = connect.BidiStream[api.FromClient, api.FromServer]

var errHungUp = fmt.Errorf("%w: the connection has ended, but not the session; connect again", bastion.ErrUnavailable)

// Frames joins a stream to a connection to the proxy, until either ends.
func (s service) Frames(ctx context.Context, stream *frames) error {
	first, err := stream.Receive()
	if err != nil {
		return err
	}
	hello := first.Hello
	if hello.GetVersion() == 0 || hello.Role != pb.Hello_CLIENT || first.Frame != nil {
		return pb.Errorf(pb.Code_INVALID, "begin with a client's hello alone, with a version of the protocol: this end speaks %v", version.ClientProtocol)
	}
	nc, welcome, err := s.dial(ctx, hello)
	if err != nil {
		return err
	}
	conn := wire.NewConn(nc, wire.ClientLimits)
	defer conn.Close()
	defer context.AfterFunc(ctx, conn.Hangup)()
	go forwardToProxy(stream, nc, caller.BodyOf(ctx))

	for down := (&api.FromServer{Welcome: welcome}); ; {
		if err := stream.Send(down); err != nil {
			return err
		}
		down = &api.FromServer{Frame: &pb.ServerFrame{}}
		if conn.Receive(down.Frame) != nil {
			return errHungUp
		}
	}
}

// forwardToProxy waits for each frame to be taken, so that it is gRPC's flow control
// that holds back a hasty client, and no queue of ours.
func forwardToProxy(stream *frames, nc net.Conn, body *caller.MeteredBody) {
	defer nc.Close()
	for {
		up, err := stream.Receive()
		if err != nil || up.Frame == nil || wire.WriteMessage(nc, up.Frame) != nil {
			return
		}
		body.Consumed()
	}
}
