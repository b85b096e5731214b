package grpcfence

// A frozen holder must not keep its successor out, so a handler that waits for one in RecvMsg
// or SendMsg has to be interrupted. Those calls cannot be left running, because they use the
// handler's message until they return, and gRPC interrupts them only by ending the stream. It does
// that when the interceptor returns. So the interceptor returns first, and the handler afterwards.

import (
	"context"
	"runtime/debug"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/grpclog"
	"google.golang.org/grpc/status"

	"github.com/tallowmere/bastion/fence"
)

// A result is how a handler ended.
type result struct {
	err      error
	panicked any
}

// runStream returns when handle has, or when it is overtaken during a transfer. It passes
// on a panic of handle, so that the server's interceptors can recover from it.
func runStream(g *fence.Guard, access Access, stream grpc.ServerStream, handle func(grpc.ServerStream) error) error {
	finished, interrupted := make(chan result, 1), make(chan error, 1)
	go runHandler(finished, func() error {
		return guard(stream.Context(), g, access, codes.FailedPrecondition, func(ctx context.Context) error {
			fenced := &fencedStream{ServerStream: stream, ctx: ctx}
			if servedByNetHTTP(ctx) {
				fenced.ServerStream = &copyingStream{ServerStream: stream, guarded: ctx}
			}
			defer fence.AfterOvertaken(ctx, func() {
				if fenced.transfers.Load() > 0 {
					interrupted <- overtaken(ctx, codes.FailedPrecondition)
				}
			})()
			return handle(fenced)
		})
	})
	return awaitResult(finished, interrupted)
}

func awaitResult(finished <-chan result, interrupted <-chan error) error {
	select {
	case r := <-finished:
		if r.panicked != nil {
			panic(r.panicked)
		}
		return r.err
	case err := <-interrupted:
		return err
	}
}

// runHandler logs a panic, because its stack is lost here, and the interceptor may have returned already.
func runHandler(finished chan<- result, handle func() error) {
	r := result{err: status.Error(codes.Internal, "the handler's goroutine exited")}
	defer func() {
		r.panicked = recover()
		if r.panicked != nil {
			grpclog.Errorf("grpcfence: a stream's handler panicked: %v\n%s", r.panicked, debug.Stack())
		}
		finished <- r
	}()
	r.err = handle()
}

// A fencedStream begins no transfer once its request is overtaken.
type fencedStream struct {
	grpc.ServerStream
	ctx       context.Context
	transfers atomic.Int32 // the calls of RecvMsg and SendMsg that are running
}

func (s *fencedStream) Context() context.Context { return s.ctx }
func (s *fencedStream) RecvMsg(m any) error      { return s.transfer(s.ServerStream.RecvMsg, m) }
func (s *fencedStream) SendMsg(m any) error      { return s.transfer(s.ServerStream.SendMsg, m) }

// transfer counts itself before it looks for a successor, so that at least one of the two sees the other.
func (s *fencedStream) transfer(op func(any) error, m any) error {
	s.transfers.Add(1)
	defer s.transfers.Add(-1)
	if cause := fence.Overtaken(s.ctx); cause != nil {
		return refusal(cause)
	}
	if err := s.ctx.Err(); err != nil {
		return status.FromContextError(err).Err()
	}
	err := op(m)
	if cause := fence.Overtaken(s.ctx); cause != nil {
		return refusal(cause)
	}
	return err
}
