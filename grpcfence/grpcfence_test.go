package grpcfence_test

import (
	"context"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"go.uber.org/goleak"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/health"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/reflection"
	reflectionpb "google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/grpc/status"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/bastiontest"
	"github.com/tallowmere/bastion/fence"
	"github.com/tallowmere/bastion/grpcfence"
	"github.com/tallowmere/bastion/internal/test/expect"
)

const lock = "/storage/première"

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// serve guards two stock services: health has unary methods, and reflection a two-way stream.
func serve(t *testing.T, guard *fence.Guard, methods grpcfence.Methods) *grpc.ClientConn {
	server := grpc.NewServer(
		grpc.ChainUnaryInterceptor(grpcfence.Unary(guard, methods)),
		grpc.ChainStreamInterceptor(grpcfence.Stream(guard, methods)),
	)
	healthpb.RegisterHealthServer(server, health.NewServer())
	reflection.Register(server)
	return connect(t, server)
}

func connect(t *testing.T, server *grpc.Server) *grpc.ClientConn {
	ln := expect.That(net.Listen("tcp", "127.0.0.1:0")).OK(t)
	go server.Serve(ln)
	t.Cleanup(server.Stop)
	conn := expect.That(grpc.NewClient(ln.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()))).OK(t)
	t.Cleanup(func() { conn.Close() })
	return conn
}

func check(ctx context.Context, conn *grpc.ClientConn, service string) codes.Code {
	_, err := healthpb.NewHealthClient(conn).Check(ctx, &healthpb.HealthCheckRequest{Service: service})
	return status.Code(err)
}

func TestUnaryCodes(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t)
	ctx, c := cell.Context(), cell.Dial()
	guard := fence.Checked(lock, c)
	as := func(access grpcfence.Access) *grpc.ClientConn {
		return serve(t, guard, grpcfence.Methods{healthpb.Health_Check_FullMethodName: access})
	}
	write, read, open := serve(t, guard, nil), as(grpcfence.Read), as(grpcfence.Open)
	expect.Equal(t, check(ctx, open, ""), codes.OK)
	expect.Equal(t, check(ctx, read, ""), codes.InvalidArgument)
	expect.Equal(t, check(metadata.AppendToOutgoingContext(ctx, grpcfence.Key, "junk"), read, ""), codes.InvalidArgument)

	held := expect.That(c.Acquire(ctx, lock, bastion.CreateIfAbsent())).OK(t)
	holder := grpcfence.Attach(ctx, held.Sequencer())
	expect.Equal(t, check(holder, write, ""), codes.OK)
	expect.Equal(t, check(holder, write, "absent"), codes.NotFound)
	expect.Is(t, held.Release(ctx), nil)
	expect.Equal(t, check(holder, write, ""), codes.FailedPrecondition)

	reader := grpcfence.Attach(ctx, expect.That(c.Acquire(ctx, lock, bastion.Shared())).OK(t).Sequencer())
	expect.Equal(t, check(reader, read, ""), codes.OK)
	expect.Equal(t, check(reader, write, ""), codes.PermissionDenied)
	cell.Stop()
	expect.Equal(t, check(reader, read, ""), codes.Unavailable)
}

func TestSuccessorBreaksAFrozenHoldersStream(t *testing.T) {
	t.Parallel()
	guard := expect.That(fence.Durable(lock, t.TempDir(), nil)).OK(t)
	t.Cleanup(func() { guard.Close() })
	conn := serve(t, guard, nil)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	holder := func(n uint64) context.Context {
		return grpcfence.Attach(ctx, bastion.Sequencer{Path: lock, Number: n})
	}
	stream := expect.That(reflectionpb.NewServerReflectionClient(conn).ServerReflectionInfo(holder(1))).OK(t)
	expect.Is(t, stream.Send(&reflectionpb.ServerReflectionRequest{MessageRequest: &reflectionpb.ServerReflectionRequest_ListServices{}}), nil)
	expect.That(stream.Recv()).OK(t)

	expect.Equal(t, check(holder(2), conn, ""), codes.OK)
	_, err := stream.Recv()
	expect.Equal(t, status.Code(err), codes.FailedPrecondition)
}

// A callStream is the server's side of a stream on which nothing is sent.
type callStream struct {
	grpc.ServerStream
	ctx context.Context
}

func (s callStream) Context() context.Context { return s.ctx }

// Handlers commonly return nil when their context ends, taking it that the client has gone.
func TestOvertakenCallIsNotAcknowledged(t *testing.T) {
	t.Parallel()
	guard := expect.That(fence.Durable(lock, t.TempDir(), nil)).OK(t)
	t.Cleanup(func() { guard.Close() })
	holder := bastion.Sequencer{Path: lock, Number: 1}
	ctx := metadata.NewIncomingContext(t.Context(), metadata.Pairs(grpcfence.Key, holder.String()))
	entered, unary, stream := make(chan struct{}), make(chan error), make(chan error)
	giveUp := func(ctx context.Context) error {
		entered <- struct{}{}
		<-ctx.Done()
		return nil
	}
	go func() {
		handler := func(ctx context.Context, _ any) (any, error) { return &healthpb.HealthCheckResponse{}, giveUp(ctx) }
		_, err := grpcfence.Unary(guard, nil)(ctx, nil, &grpc.UnaryServerInfo{}, handler)
		unary <- err
	}()
	go func() {
		handler := func(_ any, s grpc.ServerStream) error { return giveUp(s.Context()) }
		stream <- grpcfence.Stream(guard, nil)(nil, callStream{ctx: ctx}, &grpc.StreamServerInfo{}, handler)
	}()
	<-entered
	<-entered

	successor := bastion.Sequencer{Path: lock, Number: 2}
	expect.Is(t, guard.Write(t.Context(), successor, func(context.Context) error { return nil }), nil)
	got := []codes.Code{status.Code(<-unary), status.Code(<-stream)}
	expect.Equal(t, got, []codes.Code{codes.Aborted, codes.FailedPrecondition})
}

// An interceptor outside the guard has a time limit, which passes before the successor comes.
func TestOvertakenCallWhoseContextHadEndedIsNotAcknowledged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		guard := expect.That(fence.Durable(lock, t.TempDir(), nil)).OK(t)
		defer guard.Close()
		holder := bastion.Sequencer{Path: lock, Number: 1}
		ctx, cancel := context.WithTimeout(metadata.NewIncomingContext(t.Context(), metadata.Pairs(grpcfence.Key, holder.String())), time.Second)
		defer cancel()
		go func() {
			time.Sleep(2 * time.Second)
			guard.Write(t.Context(), bastion.Sequencer{Path: lock, Number: 2}, func(context.Context) error { return nil })
		}()
		_, err := grpcfence.Unary(guard, nil)(ctx, nil, &grpc.UnaryServerInfo{}, func(context.Context, any) (any, error) {
			time.Sleep(3 * time.Second)
			return &healthpb.HealthCheckResponse{}, nil
		})
		synctest.Wait()
		expect.Equal(t, status.Code(err), codes.Aborted)
	})
}

// A panickingStream stands for a codec, or another interceptor's stream, with a bug.
type panickingStream struct{ callStream }

func (panickingStream) RecvMsg(any) error { panic("a bad message") }

// A panic in any other goroutine would be out of a recovery interceptor's reach, and end the server.
func TestPanicInATransferReachesTheHandler(t *testing.T) {
	t.Parallel()
	guard := expect.That(fence.Durable(lock, t.TempDir(), nil)).OK(t)
	defer guard.Close()
	ctx := metadata.NewIncomingContext(t.Context(), metadata.Pairs(grpcfence.Key, bastion.Sequencer{Path: lock, Number: 1}.String()))
	defer func() { expect.Equal(t, recover(), any("a bad message")) }()
	handler := func(_ any, s grpc.ServerStream) error { return s.RecvMsg(nil) }
	grpcfence.Stream(guard, nil)(nil, panickingStream{callStream{ctx: ctx}}, &grpc.StreamServerInfo{}, handler)
}

// A slowStream stands for a codec that is busy with a message, and then for a peer that is frozen.
type slowStream struct {
	callStream
	proceed <-chan struct{}
	inUse   *atomic.Bool
}

func (s slowStream) RecvMsg(any) error {
	s.inUse.Store(true)
	defer s.inUse.Store(false)
	<-s.proceed
	return nil
}

func (s slowStream) SendMsg(m any) error { return s.RecvMsg(m) }

// The handler owns its message again once a transfer returns, and may hand it to the successor's handler.
func TestTransferDoesNotReturnWhileItsMessageIsInUse(t *testing.T) {
	for _, transfer := range []func(grpc.ServerStream, any) error{grpc.ServerStream.RecvMsg, grpc.ServerStream.SendMsg} {
		for _, cancelFirst := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				guard := expect.That(fence.Durable(lock, t.TempDir(), nil)).OK(t)
				defer guard.Close()
				ctx, cancel := context.WithCancel(incoming(t, 1))
				defer cancel()
				proceed, ended, admitted := make(chan struct{}), make(chan error, 1), make(chan error, 1)
				stream := slowStream{callStream{ctx: ctx}, proceed, new(atomic.Bool)}
				go func() {
					ended <- grpcfence.Stream(guard, nil)(nil, stream, &grpc.StreamServerInfo{}, func(_ any, s grpc.ServerStream) error {
						err := transfer(s, nil)
						if stream.inUse.Load() {
							t.Error("the transfer returned while its message was in use")
						}
						return err
					})
				}()
				synctest.Wait()
				if cancelFirst {
					cancel()
					synctest.Wait()
				}
				go func() {
					admitted <- guard.Write(t.Context(), bastion.Sequencer{Path: lock, Number: 2}, func(context.Context) error { return nil })
				}()
				synctest.Wait()
				if len(admitted) > 0 {
					t.Error("the successor began while the former holder's message was in use")
				}
				if len(ended) == 0 {
					t.Error("the stream was not ended, and so a frozen peer would keep the successor out")
				}
				close(proceed)
				expect.Is(t, <-admitted, nil)
				expect.Equal(t, status.Code(<-ended), codes.FailedPrecondition)
			})
		}
	}
}

func incoming(t *testing.T, number uint64) context.Context {
	return metadata.NewIncomingContext(t.Context(), metadata.Pairs(grpcfence.Key, bastion.Sequencer{Path: lock, Number: number}.String()))
}

func TestHolderThatStopsReceivingDoesNotKeepItsSuccessorOut(t *testing.T) {
	t.Parallel()
	guard := expect.That(fence.Durable(lock, t.TempDir(), nil)).OK(t)
	t.Cleanup(func() { guard.Close() })
	windowIsFull := make(chan struct{})
	server := grpc.NewServer(grpc.StreamInterceptor(grpcfence.Stream(guard, nil)), grpc.UnknownServiceHandler(func(_ any, s grpc.ServerStream) error {
		large := &healthpb.HealthCheckRequest{Service: strings.Repeat("x", 1<<20)}
		err := s.SendMsg(large)
		close(windowIsFull)
		for err == nil {
			err = s.SendMsg(large)
		}
		return err
	}))
	conn := connect(t, server)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	expect.That(conn.NewStream(grpcfence.Attach(t.Context(), bastion.Sequencer{Path: lock, Number: 1}), &grpc.StreamDesc{ServerStreams: true}, "/store/Follow")).OK(t)
	<-windowIsFull
	expect.Is(t, guard.Write(ctx, bastion.Sequencer{Path: lock, Number: 2}, func(context.Context) error { return nil }), nil)
}
