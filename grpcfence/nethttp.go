package grpcfence

// Under grpc.Server.ServeHTTP, gRPC cannot end a stream whose peer has stopped reading, because the status
// waits behind the last message. The interceptor's return then interrupts no transfer. So there each
// transfer runs in a goroutine, on a copy of the message, and an overtaken handler goes on without it.

import (
	"context"
	"net/http"
	"reflect"

	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/bastion/fence"
)

func servedByNetHTTP(ctx context.Context) bool { return ctx.Value(http.LocalAddrContextKey) != nil }

// A copyingStream lets gRPC use only messages that the handler cannot see.
type copyingStream struct {
	grpc.ServerStream
	guarded context.Context // the one that the Guard gave to the request
	last    reflect.Value   // that recvOther received
}

func (s *copyingStream) SendMsg(m any) error {
	message, ok := m.(proto.Message)
	if !ok {
		return s.sendOther(m)
	}
	sent := proto.Clone(message)
	return s.untilOvertaken(func() error { return s.ServerStream.SendMsg(sent) })
}

func (s *copyingStream) RecvMsg(m any) error {
	message, ok := m.(proto.Message)
	if !ok {
		return s.recvOther(m)
	}
	received := message.ProtoReflect().New().Interface()
	err := s.untilOvertaken(func() error { return s.ServerStream.RecvMsg(received) })
	if err == nil {
		proto.Reset(message)
		proto.Merge(message, received)
	}
	return err
}

// sendOther sends a message of the server's own codec. Only that can copy it, by encoding it.
func (s *copyingStream) sendOther(m any) error {
	if prepared, ok := m.(*grpc.PreparedMsg); ok {
		copied := *prepared // the next Encode replaces its buffers, and does not write to them
		return s.untilOvertaken(func() error { return s.ServerStream.SendMsg(&copied) })
	}
	if changesCompression(s.Context()) {
		return s.ServerStream.SendMsg(m)
	}
	encoded := &grpc.PreparedMsg{}
	if err := encoded.Encode(s.ServerStream, m); err != nil {
		return s.ServerStream.SendMsg(m) // which fails likewise, and ends the stream
	}
	return s.untilOvertaken(func() error { return s.ServerStream.SendMsg(encoded) })
}

// changesCompression reports whether a PreparedMsg would be compressed wrongly. It goes by the
// peer's choice, and knows nothing of grpc.SetSendCompressor.
func changesCompression(ctx context.Context) bool {
	stream, ok := grpc.ServerTransportStreamFromContext(ctx).(interface {
		RecvCompress() string
		SendCompress() string
	})
	return ok && stream.RecvCompress() != "" && stream.RecvCompress() != encoding.Identity && stream.RecvCompress() != stream.SendCompress()
}

// recvOther receives into a new value, and then overwrites m. That is right if m is zero or holds
// the last message. Anything else in it may be meant for the codec, which is then given m itself.
func (s *copyingStream) recvOther(m any) error {
	target := reflect.ValueOf(m)
	if target.Kind() != reflect.Pointer || target.IsNil() || !target.Elem().IsZero() && !identical(target.Elem(), s.last) {
		return s.ServerStream.RecvMsg(m)
	}
	received := reflect.New(target.Type().Elem())
	err := s.untilOvertaken(func() error { return s.ServerStream.RecvMsg(received.Interface()) })
	if err == nil {
		target.Elem().Set(received.Elem())
		s.last = received.Elem()
	}
	return err
}

// identical reports whether a is a shallow copy of b. It follows no reference,
// because the handler may have given what that refers to to another goroutine.
func identical(a, b reflect.Value) bool {
	if !a.IsValid() || !b.IsValid() || a.Type() != b.Type() {
		return !a.IsValid() && !b.IsValid()
	}
	switch a.Kind() {
	case reflect.Struct:
		return identicalParts(a.NumField(), a.Field, b.Field)
	case reflect.Array:
		return identicalParts(a.Len(), a.Index, b.Index)
	case reflect.Interface:
		return identical(a.Elem(), b.Elem())
	case reflect.Slice:
		return a.UnsafePointer() == b.UnsafePointer() && a.Len() == b.Len()
	case reflect.Map, reflect.Func:
		return a.UnsafePointer() == b.UnsafePointer()
	default:
		return a.Equal(b)
	}
}

func identicalParts(n int, a, b func(int) reflect.Value) bool {
	for i := range n {
		if !identical(a(i), b(i)) {
			return false
		}
	}
	return true
}

// untilOvertaken leaves op running if a successor comes first, and then fails.
func (s *copyingStream) untilOvertaken(op func() error) error {
	finished, interrupted := make(chan result, 1), make(chan error, 1)
	defer fence.AfterOvertaken(s.guarded, func() { interrupted <- fence.Overtaken(s.guarded) })()
	go runHandler(finished, op)
	return awaitResult(finished, interrupted)
}
