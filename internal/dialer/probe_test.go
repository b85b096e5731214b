package dialer

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/core/dial"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/test/expect"
)

func TestProbesFindTheOneServerThatRuns(t *testing.T) {
	for range 3 { // a probe has only a second, which a busy machine can lose
		if handshakesToFindOneOfNine(t) <= 5 {
			return
		}
	}
	t.Error("it greeted the hung servers first")
}

// A hung server is one whose kernel accepts connections that nobody takes.
func handshakesToFindOneOfNine(t *testing.T) int64 {
	listen := func() net.Listener {
		l := expect.That(net.Listen("tcp", "127.0.0.1:0")).OK(t)
		t.Cleanup(func() { _ = l.Close() })
		return l
	}
	hung, running := listen(), listen()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	go func() {
		for nc, err := running.Accept(); err == nil; nc, err = running.Accept() {
			if n, _ := nc.Read(make([]byte, 1)); n > 0 {
				cancel()
			}
			_ = nc.Close()
		}
	}()

	var runsAt atomic.Value // the last address to be dialled
	var dials, handshakes atomic.Int64
	connect := func(ctx context.Context, addr string) (net.Conn, error) {
		if !ctx.Value(attemptKey{}).(*attempt).isProbe {
			handshakes.Add(1)
		}
		if dials.Add(1) == 9 {
			runsAt.Store(addr)
		}
		if runsAt.Load() == addr {
			return net.Dial("tcp", running.Addr().String())
		}
		return net.Dial("tcp", hung.Addr().String())
	}
	transport := Transport{Dial: Paced(connect), Hello: func() *pb.Hello { return &pb.Hello{} }}
	d := expect.That(New(dial.Caller{Cell: "a:1,b:1,c:1,d:1,e:1,f:1,g:1,h:1,i:1"}, transport)).OK(t)
	d.Start(ctx)
	_, _ = d.Connect(func(error) {})
	_ = d.Stop()
	expect.Is(t, ctx.Err(), context.Canceled)
	return handshakes.Load()
}
