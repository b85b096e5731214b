package dialer

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/core/dial"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/test/expect"
)

// dialFor has so many clients dial six servers for half a second.
func dialFor(t *testing.T, clients int, connect wire.Dialer) {
	ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
	defer cancel()
	var running sync.WaitGroup
	for range clients {
		transport := Transport{Dial: Paced(connect), Hello: func() *pb.Hello { return &pb.Hello{} }}
		d := expect.That(New(dial.Caller{Cell: "a:1,b:1,c:1,d:1,e:1,f:1"}, transport)).OK(t)
		d.Start(ctx)
		running.Go(func() {
			_, _ = d.Connect(func(error) {})
			_ = d.Stop()
		})
	}
	running.Wait()
}

func TestAProcessHasFewMoreSocketsThanClients(t *testing.T) {
	const clients = 2 * maxSpareSockets
	var exceeded atomic.Bool
	dialFor(t, clients, func(ctx context.Context, _ string) (net.Conn, error) {
		if spareSockets.Load() > 2*maxSpareSockets { // threads may pass the check together
			exceeded.Store(true)
		}
		<-ctx.Done()
		return nil, ctx.Err()
	})
	if exceeded.Load() || spareSockets.Load() != 0 {
		t.Errorf("the bound was exceeded: %v; %d are still counted", exceeded.Load(), spareSockets.Load())
	}
}

func TestAClientWithNoDescriptorDoesNotGoRoundItsServers(t *testing.T) {
	var dials atomic.Int64
	began := time.Now()
	dialFor(t, 1, func(context.Context, string) (net.Conn, error) {
		dials.Add(1)
		return nil, &net.OpError{Op: "dial", Err: syscall.EMFILE}
	})
	if took := time.Since(began); dials.Load() > 2+int64(took/(100*time.Millisecond)) {
		t.Errorf("it dialled %d times in %v", dials.Load(), took)
	}
}
