package grpcfence

// Under grpc.Server.ServeHTTP, gRPC cannot end a stream whose peer has stopped reading, because the status
// waits behind the last message. The interceptor's return then interrupts no transfer. So there each
// transfer runs in a goroutine, on a copy of the message, and an overtaken handler goes on without it.

import (
	"context"
	"net/http"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/bastion/fence"
)

func servedByNetHTTP(ctx context.Context) bool { return ctx.Value(http.LocalAddrContextKey) != nil }

// A copyingStream knows only how to copy protocol buffers. It passes any other message on as it is.
type copyingStream struct {
	grpc.ServerStream
	guarded context.Context // the one that the Guard gave to the request
}

func (s copyingStream) SendMsg(m any) error {
	message, ok := m.(proto.Message)
	if !ok {
		return s.ServerStream.SendMsg(m)
	}
	sent := proto.Clone(message)
	return s.untilOvertaken(func() error { return s.ServerStream.SendMsg(sent) })
}

func (s copyingStream) RecvMsg(m any) error {
	message, ok := m.(proto.Message)
	if !ok {
		return s.ServerStream.RecvMsg(m)
	}
	received := message.ProtoReflect().New().Interface()
	err := s.untilOvertaken(func() error { return s.ServerStream.RecvMsg(received) })
	if err == nil {
		proto.Reset(message)
		proto.Merge(message, received)
	}
	return err
}

// untilOvertaken leaves op running if a successor comes first, and then fails.
func (s copyingStream) untilOvertaken(op func() error) error {
	finished, interrupted := make(chan result, 1), make(chan error, 1)
	defer fence.AfterOvertaken(s.guarded, func() { interrupted <- fence.Overtaken(s.guarded) })()
	go runHandler(finished, op)
	return awaitResult(finished, interrupted)
}
