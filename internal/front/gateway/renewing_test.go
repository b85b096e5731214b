package gateway

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallowmere/bastion/internal/front/gateway/api"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
)

// renewOnce is a proxy that answers one KeepAlive.
func renewOnce(nc net.Conn) {
	defer nc.Close()
	var hello pb.Hello
	var f pb.ClientFrame
	if wire.ReadMessage(nc, &hello) == nil && wire.WriteMessage(nc, &pb.Welcome{Version: hello.Version}) == nil && wire.ReadMessage(nc, &f) == nil {
		_ = wire.WriteMessage(nc, &pb.ServerFrame{Renewal: &pb.Renewal{KeepAlive: f.KeepAlive, Leases: &pb.Leases{Session: int64(time.Minute)}}})
	}
}

// If each had a renewal of its own, a backlog could last a whole lease, and so end the session's grace period (P6).
func TestABacklogOfKeepAlivesSharesARenewal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var asked atomic.Int64
		wakes := make(chan struct{})
		s := service{Config{Timeout: time.Minute, CutOffFor: func() time.Duration { return 0 }, Dial: func(context.Context, string) (net.Conn, error) {
			<-wakes
			asked.Add(1)
			near, far := net.Pipe()
			go renewOnce(far)
			return near, nil
		}}, newRenewalTurns()}
		keepAlive := func(session uint64) {
			if _, err := s.KeepAlive(context.WithValue(t.Context(), callerKey{}, &pb.Principal{}), &api.SessionRequest{Session: session}); err != nil {
				t.Error(err)
			}
		}
		var calls sync.WaitGroup
		for i := range uint64(40) {
			calls.Go(func() { keepAlive(1 + i%2) })
		}
		synctest.Wait()
		close(wakes)
		calls.Wait()
		if asked.Load() != 2 {
			t.Errorf("two sessions were renewed %d times", asked.Load())
		}
		if keepAlive(1); asked.Load() != 3 || len(s.renewing.sessions) != 0 {
			t.Errorf("a later call made it %d times, and %d sessions are remembered", asked.Load(), len(s.renewing.sessions))
		}
	})
}
