package bastion

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/session"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/test/knownbug"
)

// answeringInTwo leads to a server that sends its first byte after one wait, and the rest after another.
// So does a handshake in TLS, where each wait is a round trip.
func answeringInTwo(addr string, first, second time.Duration) net.Conn {
	near, far := net.Pipe()
	go func() {
		defer far.Close()
		var hello pb.Hello
		if wire.ReadMessage(far, &hello) == nil {
			_ = wire.WriteMessage(haltingConn{far, first, second}, &pb.Welcome{Cell: "cell", CellId: 1, Addr: addr, Version: hello.Version})
		}
	}()
	return near
}

// A haltingConn waits before the first byte of a write, and again before the second.
type haltingConn struct {
	net.Conn
	first, second time.Duration
}

func (c haltingConn) Write(p []byte) (int, error) {
	writeAfter := func(wait time.Duration, p []byte) error {
		_ = c.SetReadDeadline(time.Now().Add(wait))
		_, _ = c.Read([]byte{0}) // which ends early if the client hangs up
		_, err := c.Conn.Write(p)
		return err
	}
	return len(p), errors.Join(writeAfter(c.first, p[:1]), writeAfter(c.second, p[1:]))
}

// farConnector has had one connection, to servers that are all so far away.
func farConnector(t *testing.T, roundTrip time.Duration) (k *connector, firstTook time.Duration) {
	k = connectorTo(t, "proxy:10,proxy:11", func(addr string) net.Conn { return answeringInTwo(addr, roundTrip, roundTrip) })
	return k, timeToConnect(t, k)
}

func TestFarClientRemembersHowLongAHandshakeTakes(t *testing.T) {
	for roundTrip := 550 * time.Millisecond; roundTrip < time.Second; roundTrip += 100 * time.Millisecond {
		synctest.Test(t, func(t *testing.T) {
			k, _ := farConnector(t, roundTrip)
			if took := timeToConnect(t, k); took > 2*roundTrip+reconnectJitter {
				t.Errorf("with a round trip of %v, the second connection took %v", roundTrip, took)
			}
		})
	}
}

func TestFarClientFollowsADrain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k, _ := farConnector(t, 800*time.Millisecond)
		near, _ := net.Pipe()
		from := wire.NewConn(near, wire.ClientLimits)
		defer from.Close()
		m := k.startMove(t.Context(), &pb.Move{Draining: true}, nil, from, 1)
		<-m.done
		if m.end().conn == nil {
			t.Fatal("it found nowhere to go")
		}
		m.found.conn.Close()
	})
}

// connectorThatWasNear has had one prompt handshake. Every later one waits for its server twice.
func connectorThatWasNear(t *testing.T, first, second time.Duration) *connector {
	var dials atomic.Int64
	k := connectorTo(t, "balancer:1", func(addr string) net.Conn {
		if dials.Add(1) == 1 {
			return answering(addr, true)
		}
		return answeringInTwo(addr, first, second)
	})
	timeToConnect(t, k)
	return k
}

// Even after a slow handshake has succeeded, the client knows that the delay is the servers'.
func TestNearClientPassesEachStarvedServerInASecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := connectorThatWasNear(t, 900*time.Millisecond, 900*time.Millisecond)
		timeToConnect(t, k)
		for range hungServers {
			began := time.Now()
			if _, err := k.connect(t.Context(), 1); err == nil || time.Since(began) > dialTimeout+reconnectJitter {
				t.Fatalf("a handshake ended after %v: %v", time.Since(began), err)
			}
		}
	})
}

// The client takes itself to be far away, as when its only handshake was at a server that was frozen for a while.
func TestDistanceGivesNoTimeToAServerThatIsHungOrWasPrompt(t *testing.T) {
	for first, limit := range map[time.Duration]time.Duration{time.Hour: time.Second, time.Millisecond: time.Second, 900 * time.Millisecond: 2700 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			k := connectorTo(t, "proxy:10", func(addr string) net.Conn { return answeringInTwo(addr, first, time.Hour) })
			k.roundTrip = 7 * time.Second
			began := time.Now()
			if _, err := k.connect(t.Context(), 0); err == nil || time.Since(began) != limit {
				t.Errorf("a server that first speaks after %v was left after %v: %v", first, time.Since(began), err)
			}
		})
	}
}

func TestKnownIssueSomeFarClientsThrowAwayFourHandshakes(t *testing.T) {
	took := map[string]time.Duration{}
	synctest.Test(t, func(t *testing.T) {
		_, took["is new"] = farConnector(t, 600*time.Millisecond)
		took["was once near"] = timeToConnect(t, connectorThatWasNear(t, 600*time.Millisecond, 600*time.Millisecond))
		k, _ := farConnector(t, 1100*time.Millisecond)
		took["is very far"] = timeToConnect(t, k)
	})
	for client, took := range took {
		knownbug.Expect(t, func() error {
			if took > 5*time.Second {
				return fmt.Errorf("a client that %s took %v to connect", client, took)
			}
			return nil
		})
	}
}

// The first address of a round is the first to connect, and the others are then thought to have had their turn.
func TestKnownIssueVeryFarClientNeverPassesItsHungProxies(t *testing.T) {
	var err error
	synctest.Test(t, func(t *testing.T) {
		k := connectorAmong(t, func(string) bool { return false }, func(ctx context.Context, addr string) (net.Conn, error) {
			clock.Sleep(ctx, 2100*time.Millisecond)
			if strings.HasPrefix(addr, "proxy") {
				return hang(ctx, addr)
			}
			return answering(addr, true), nil
		})
		defer k.succeeded()
		for began := time.Now(); time.Since(began) < 2*time.Minute; {
			var l dialResult
			if l, err = k.connect(t.Context(), 1); err == nil {
				l.conn.Close()
				return
			}
		}
	})
	knownbug.Expect(t, func() error { return err })
}

func TestKnownIssueFarClientsSearchFindsNothing(t *testing.T) {
	var found dialResult
	synctest.Test(t, func(t *testing.T) {
		k, _ := farConnector(t, 600*time.Millisecond)
		near, _ := net.Pipe()
		s := &searcher{connector: k, from: dialResult{conn: wire.NewConn(near, wire.ClientLimits), addr: "proxy:10"}}
		defer s.from.conn.Close()
		s.do(session.SearchAnyServer, 1)
		time.Sleep(5 * time.Second)
		if found = s.end(); found.conn != nil {
			found.conn.Close()
		}
	})
	knownbug.Expect(t, func() error {
		if found.conn == nil {
			return errors.New("it found no server")
		}
		return nil
	})
}
