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
	go forwardToProxy(ctx, stream, nc)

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
func forwardToProxy(ctx context.Context, stream *frames, nc net.Conn) {
	defer nc.Close()
	var fragments fragmentPacer
	for {
		up, err := stream.Receive()
		if err != nil || up.Frame == nil {
			return
		}
		if fragments.await(ctx, up.Frame) != nil || wire.WriteMessage(nc, up.Frame) != nil {
			return
		}
		caller.BodyOf(ctx).Consumed()
	}
}

// A fragmentPacer makes a frame that comes in fragments cost its caller as much as if it came whole (P11).
// The proxy decodes at once whatever a gateway gives it, so only our own decoding, in the caller's turn, holds it back.
type fragmentPacer struct {
	frame []byte // so far; the proxy hangs up once that is over its limit
}

// await returns when f may go on to the proxy, or if ctx ends first.
func (p *fragmentPacer) await(ctx context.Context, f *pb.ClientFrame) error {
	if len(f.Fragment) == 0 {
		return nil
	}
	body, held := caller.BodyOf(ctx), cap(p.frame)
	p.frame = append(p.frame, f.Fragment...)
	body.Hold(cap(p.frame) - held)
	if !f.LastFragment {
		return nil
	}
	whole := p.frame
	p.frame = nil
	defer body.Hold(-cap(whole))
	return caller.Compute(ctx, func() error {
		_, _ = pb.DecodeClientFrame(whole) // the proxy tells the caller what is wrong with it
		return nil
	})
}
