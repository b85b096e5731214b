package bastion

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// connectorTo has been given these addresses and no others.
func connectorTo(t *testing.T, addrs string, dial func(addr string) net.Conn) *connector {
	k, err := newConnector(addrs, newOptions([]Option{WithPlacement(Pinned), WithDialer(func(_ context.Context, addr string) (net.Conn, error) {
		return dial(addr), nil
	})}))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(k.succeeded)
	return k
}

// timeToConnect returns how long the client takes to get a connection, which then proves to be of use.
func timeToConnect(t *testing.T, k *connector) time.Duration {
	began := time.Now()
	connectUntilAnswered(t, k)
	k.succeeded()
	return time.Since(began)
}

// Four handshakes get 1 s, and the next 1.5 s. The sixth has time enough, and no other server wants its place.
func TestLoneSlowServerIsNotPassedOver(t *testing.T) {
	for _, greeting := range []time.Duration{1600 * time.Millisecond, 2 * time.Second, 2200 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			var dials atomic.Int64
			k := connectorTo(t, "balancer:1", func(addr string) net.Conn {
				dials.Add(1)
				answers := make(chan struct{})
				time.AfterFunc(greeting, func() { close(answers) })
				return frozenUntil(addr, answers)
			})
			if took := timeToConnect(t, k); dials.Load() > 6 || took > greeting+6400*time.Millisecond {
				t.Errorf("with greetings of %v, it took %d dials and %v", greeting, dials.Load(), took)
			}
		})
	}
}
