package wire

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// Listen takes a TCP port. Pass it to Gate.Listener.
func Listen(addr string) (net.Listener, error) {
	l, err := (&net.ListenConfig{KeepAlive: -1}).Listen(context.Background(), "tcp", addr)
	if err != nil {
		return nil, fmt.Errorf("%w; stop what holds that address, or choose another", err)
	}
	return l, nil
}

// A Service is what answers on a port.
type Service interface {
	// Gate returns what bounds its callers.
	Gate() *Gate
	// Welcome answers a hello, and refuses it by setting Error.
	Welcome(*pb.Hello) *pb.Welcome
	// Serve uses a connection that was welcomed until it fails, and then calls
	// done. It may return sooner, so that an idle connection needs no goroutine.
	Serve(nc net.Conn, hello *pb.Hello, done func())
}

// Serve runs a service until ctx ends. Then it closes the listener and every
// connection, and waits for them.
func Serve(ctx context.Context, l net.Listener, s Service) {
	var wg sync.WaitGroup
	defer wg.Wait()
	defer context.AfterFunc(ctx, func() { _ = l.Close() })()
	for {
		nc, err := l.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			clock.Sleep(ctx, 20*time.Millisecond) // out of descriptors: some will come free
			continue
		}
		wg.Add(1)
		wg.Go(func() { serve(ctx, nc, s, wg.Done) })
	}
}

func serve(ctx context.Context, nc net.Conn, s Service, served func()) {
	stop := context.AfterFunc(ctx, func() { _ = nc.Close() })
	done := func() {
		stop()
		_ = nc.Close()
		served()
	}
	if hello, err := acceptHello(nc, s); err == nil {
		s.Serve(nc, hello, done)
	} else {
		done()
	}
}

// Pipe returns a dialer that reaches a service in this process, until ctx
// ends, whatever the address. Its callers are taken at their word.
func Pipe(ctx context.Context, s Service) Dialer {
	return func(context.Context, string) (net.Conn, error) {
		if ctx.Err() != nil {
			return nil, net.ErrClosed
		}
		near, far := net.Pipe()
		go serve(ctx, far, s, func() {})
		return near, nil
	}
}
