// Package grpcfence puts a gRPC server's methods inside a fence.Guard.
//
// A call is refused with FailedPrecondition if its sequencer is stale,
// InvalidArgument if that is missing or garbled, PermissionDenied if it is of
// the wrong lock or mode, and Unavailable if the Guard cannot tell.
//
// A call is overtaken if a successor comes while its handler is running. It may
// have had all of its effect, a part or none, and never succeeds, whatever the
// handler returns. A unary call then fails with Aborted, to tell it from one that
// was refused. A stream is broken with FailedPrecondition.
package grpcfence

import (
	"context"
	"errors"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/fence"
)

// Key is the metadata key that carries a sequencer. It is a binary one because a path need not be ASCII.
const Key = "bastion-sequencer-bin"

// Attach makes the calls that are made with the returned context carry a sequencer.
func Attach(ctx context.Context, s bastion.Sequencer) context.Context {
	return metadata.AppendToOutgoingContext(ctx, Key, s.String())
}

// Access is what a method asks of its callers.
type Access int

// The kinds of Access.
const (
	Write Access = iota // the exclusive holder's sequencer
	Read                // any holder's
	Open                // none, as for health checks
)

// Methods gives the Access of methods by their full names, such as
// "/store.Store/Get". Any that it leaves out is a Write.
type Methods map[string]Access

// Unary returns an interceptor for a server's unary methods.
func Unary(g *fence.Guard, methods Methods) grpc.UnaryServerInterceptor {
	return func(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (reply any, err error) {
		err = guard(ctx, g, methods[info.FullMethod], codes.Aborted, func(ctx context.Context) (err error) {
			reply, err = handler(ctx, request)
			return err
		})
		return reply, err
	}
}

// Stream returns an interceptor for a server's streaming methods. A stream is
// one request: it is checked when it begins, and broken when a successor comes.
//
// The handler runs in a goroutine of its own. If it is sending or receiving when
// it is overtaken, the interceptor returns without waiting for it, since only the end
// of the stream interrupts that. The successor still waits for the handler.
func Stream(g *fence.Guard, methods Methods) grpc.StreamServerInterceptor {
	return func(server any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
		if methods[info.FullMethod] == Open {
			return handler(server, stream)
		}
		return runStream(g, methods[info.FullMethod], stream, func(s grpc.ServerStream) error { return handler(server, s) })
	}
}

// guard runs handle inside g, and fails with the code ifOvertaken if a successor comes meanwhile.
func guard(ctx context.Context, g *fence.Guard, access Access, ifOvertaken codes.Code, handle func(context.Context) error) error {
	guarded := g.Write
	switch access {
	case Open:
		return handle(ctx)
	case Read:
		guarded = g.Read
	}
	values := metadata.ValueFromIncomingContext(ctx, Key)
	if len(values) != 1 {
		return status.Errorf(codes.InvalidArgument, "send one sequencer, in the metadata %s", Key)
	}
	var handled error // passes as it is, whatever kind it is of
	s, err := bastion.ParseSequencer(values[0])
	if err == nil {
		err = guarded(ctx, s, func(ctx context.Context) error {
			handled = handle(ctx)
			if err := overtaken(ctx, ifOvertaken); err != nil {
				handled = err
			}
			return nil
		})
	}
	if err != nil {
		return refusal(err)
	}
	return handled
}

// overtaken returns nil unless a successor has come since the call of ctx began.
func overtaken(ctx context.Context, code codes.Code) error {
	if cause := fence.Overtaken(ctx); cause != nil {
		return status.Errorf(code, "a later holder overtook the call, which may or may not have taken effect: %v", cause)
	}
	return nil
}

func refusal(err error) error {
	code := codes.Unavailable
	switch {
	case errors.Is(err, bastion.ErrStale):
		code = codes.FailedPrecondition
	case errors.Is(err, bastion.ErrInvalid):
		code = codes.InvalidArgument
	case errors.Is(err, bastion.ErrPermission):
		code = codes.PermissionDenied
	}
	return status.Error(code, err.Error())
}
