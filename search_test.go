package bastion

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallowmere/bastion/internal/core/session"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/test/knownbug"
)

// answering returns a connection to a server that answers one hello.
func answering(addr string, hasMaster bool) net.Conn {
	near, far := net.Pipe()
	go func() {
		defer far.Close()
		var hello pb.Hello
		if wire.ReadMessage(far, &hello) == nil {
			_ = wire.WriteMessage(far, &pb.Welcome{Cell: "cell", CellId: 1, Addr: addr, NoMaster: !hasMaster, Version: hello.Version})
		}
	}()
	return near
}

func fiveReplicas() (replicas []*pb.Address) {
	for i := range 5 {
		replicas = append(replicas, &pb.Address{Addr: fmt.Sprint("replica:1", i)})
	}
	return replicas
}

// Every proxy hears only replica 0. Of the rest the client can reach one, and its packets to the others are dropped.
func TestOneSearchFindsTheReplicaThatTheProxiesCannotReach(t *testing.T) {
	unreachable := []string{"replica:11", "replica:12", "replica:13", "replica:14"}
	for _, good := range unreachable {
		synctest.Test(t, func(t *testing.T) {
			k, err := newConnector("proxy:11", options{dial: func(ctx context.Context, addr string) (net.Conn, error) {
				switch addr {
				case "replica:10":
					t.Error("it called on the replica that its proxy hears, as a whole fleet would in an outage")
				case good, "proxy:12":
					return answering(addr, addr == good), nil
				}
				<-ctx.Done()
				return nil, ctx.Err()
			}})
			if err != nil {
				t.Fatal(err)
			}
			k.learn(dialResult{welcome: &pb.Welcome{CellId: 1, Proxies: []string{"proxy:12", "proxy:13"}, Replicas: fiveReplicas()}})
			near, _ := net.Pipe()
			s := &searcher{connector: k, from: dialResult{conn: wire.NewConn(near, wire.ClientLimits), addr: "proxy:11", remote: "proxy:11"}}
			s.unreachable = unreachable
			s.do(session.SearchMaster, 1)
			time.Sleep(time.Second) // when the next search may replace it
			found := s.end()
			if found.addr != good {
				t.Fatalf("it found %q, and not %s", found.addr, good)
			}
			found.conn.Close()
		})
	}
}

// Its one address may be a balancer's, or the fault may be in the connection itself.
func TestASearchForANewConnectionTakesTheSameServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k, err := newConnector("proxy:11", options{dial: func(_ context.Context, addr string) (net.Conn, error) { return answering(addr, true), nil }})
		if err != nil {
			t.Fatal(err)
		}
		from, err := k.connect(t.Context(), 0)
		if err != nil {
			t.Fatal(err)
		}
		defer from.conn.Close()
		s := &searcher{connector: k, from: from}
		s.do(session.SearchNewConnection, 1)
		synctest.Wait()
		found := s.end()
		if found.conn == nil {
			t.Fatal("it found nothing")
		}
		found.conn.Close()
	})
}

// A firewall drops what the client sends to any address but its proxy's, which is down or has no master for a while (P10).
func TestAFirewalledClientIsServedSoonAfterAnOutage(t *testing.T) {
	for _, proxyIsUp := range []bool{false, true} {
		var longest time.Duration
		for outage := time.Second; outage < 45*time.Second; outage += 330 * time.Millisecond {
			synctest.Test(t, func(t *testing.T) {
				ends := time.Now().Add(outage)
				k, err := newConnector("proxy:11", newOptions([]Option{WithDialer(func(ctx context.Context, addr string) (net.Conn, error) {
					over := !time.Now().Before(ends)
					switch {
					case addr != "proxy:11":
						<-ctx.Done()
						return nil, ctx.Err()
					case over || proxyIsUp:
						return answering(addr, over), nil
					}
					return nil, errors.New("refused")
				})}))
				if err != nil {
					t.Fatal(err)
				}
				k.learn(dialResult{welcome: &pb.Welcome{CellId: 1, Replicas: fiveReplicas()}})
				for served := false; !served; {
					if l, err := k.connect(t.Context(), 1); err == nil {
						l.conn.Close()
						served = !l.welcome.NoMaster
					}
				}
				longest = max(longest, time.Since(ends))
			})
		}
		t.Logf("with the proxy up %v, it was served at most %v after the outage", proxyIsUp, longest)
		if longest > 3*time.Second {
			t.Error("that leaves too little of P10's 5 s")
		}
	}
}

// A fleet that is short of CPU for its handshakes must not be given more of them.
func TestASlowHandshakeIsNotOverlapped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var last context.Context
		k, err := newConnector("proxy:11,proxy:12", newOptions([]Option{WithDialer(func(ctx context.Context, _ string) (net.Conn, error) {
			if last != nil && last.Err() == nil {
				t.Error("it dialled while a handshake was under way")
			}
			last = ctx
			near, _ := net.Pipe()
			return near, nil
		})}))
		if err != nil {
			t.Fatal(err)
		}
		for range 10 {
			_, _ = k.connect(t.Context(), 1) // every attempt times out
		}
	})
}

// Of five replicas, any three include one of every majority. If only three are named, a cell that serves has them all.
func TestAnIdleClientInALongOutageTriesOnlyEnoughReplicasToMeetAMajority(t *testing.T) {
	all := []string{"replica:10", "replica:11", "replica:12", "replica:13", "replica:14"}
	for named, want := range map[int]int64{0: 1, 3: 1, 4: 2, 5: 3} {
		synctest.Test(t, func(t *testing.T) {
			var dials atomic.Int64
			k, err := newConnector("proxy:11,proxy:12", options{dial: func(_ context.Context, addr string) (net.Conn, error) {
				dials.Add(1)
				return answering(addr, false), nil
			}})
			if err != nil {
				t.Fatal(err)
			}
			k.learn(dialResult{welcome: &pb.Welcome{CellId: 1, Replicas: fiveReplicas()}})
			s := &searcher{connector: k, from: dialResult{addr: "proxy:11"}, unreachable: all[:named]}
			s.do(session.SearchFewReplicas, 1)
			time.Sleep(time.Second)
			s.end()
			if dials.Load() != want {
				t.Errorf("with %d replicas named it dialled %d times, want %d", named, dials.Load(), want)
			}
		})
	}
}

// idleSearchesFindTheOneReplica makes a hundred searches for the one replica of a majority that the client can reach.
// Its dials to the others end as fail says, or if that is nil are accepted and closed.
// A search that tries one at random passes with a chance of 3^-100.
func idleSearchesFindTheOneReplica(t *testing.T, fail func(context.Context) error) (missed error) {
	synctest.Test(t, func(t *testing.T) {
		k, err := newConnector("proxy:11", options{dial: func(ctx context.Context, addr string) (net.Conn, error) {
			if addr == "replica:14" {
				return answering(addr, true), nil
			}
			if err := fail(ctx); err != nil {
				return nil, err
			}
			near, far := net.Pipe()
			return near, far.Close()
		}})
		if err != nil {
			t.Fatal(err)
		}
		k.learn(dialResult{welcome: &pb.Welcome{CellId: 1, Replicas: fiveReplicas()}})
		for range 100 {
			near, _ := net.Pipe()
			s := &searcher{connector: k, from: dialResult{conn: wire.NewConn(near, wire.ClientLimits), addr: "proxy:11"}}
			s.unreachable = []string{"replica:12", "replica:13", "replica:14"}
			s.do(session.SearchFewReplicas, 1)
			time.Sleep(time.Second)
			found := s.end()
			if found.conn == nil {
				missed = errors.New("a search missed the replica, and the next is 4 s later")
				return
			}
			found.conn.Close()
		}
	})
	return missed
}

// Its proxies reach only a minority, and it can itself reach only one of the majority (P10).
func TestAnIdleClientSearchesPastReplicasThatItCannotReach(t *testing.T) {
	for name, fail := range map[string]func(context.Context) error{
		"its packets are dropped": func(ctx context.Context) error {
			<-ctx.Done()
			return ctx.Err()
		},
		"it has no route":    func(context.Context) error { return syscall.EHOSTUNREACH },
		"a firewall refuses": func(context.Context) error { return syscall.ECONNREFUSED },
		"a relay hangs up":   func(context.Context) error { return nil },
	} {
		if err := idleSearchesFindTheOneReplica(t, fail); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// The list by which it is sent there may be seconds old.
func TestAClientDoesNotMoveToAProxyThatHasNoMaster(t *testing.T) {
	for _, hasMaster := range []bool{false, true} {
		k, err := newConnector("replica:10", options{dial: func(_ context.Context, addr string) (net.Conn, error) { return answering(addr, hasMaster), nil }})
		if err != nil {
			t.Fatal(err)
		}
		near, _ := net.Pipe()
		from := wire.NewConn(near, wire.ClientLimits)
		m := k.startMove(t.Context(), &pb.Move{To: "proxy:11"}, nil, from, 1)
		<-m.done
		found := m.end()
		if moved := found.conn != nil; moved != hasMaster {
			t.Errorf("with a master there %v, moved is %v", hasMaster, moved)
		}
		if found.conn != nil {
			found.conn.Close()
		}
		from.Close()
	}
}

// searchPastTwoProxies searches once a second, as a session does whose proxy is cut off, and returns what it has found after five.
// The best other proxy is cut off too, the next has the given fault, and every replica has a master.
func searchPastTwoProxies(t *testing.T, fault wire.Dialer) (addr string) {
	synctest.Test(t, func(t *testing.T) {
		k, err := newConnector("proxy:11", newOptions([]Option{WithDialer(func(ctx context.Context, addr string) (net.Conn, error) {
			time.Sleep(10 * time.Millisecond)
			if addr == "proxy:13" {
				return fault(ctx, addr)
			}
			return answering(addr, addr != "proxy:12"), nil
		})}))
		if err != nil {
			t.Fatal(err)
		}
		k.learn(dialResult{welcome: &pb.Welcome{CellId: 1, Proxies: []string{"proxy:12", "proxy:13"}, Replicas: fiveReplicas()}})
		near, _ := net.Pipe()
		s := &searcher{connector: k, from: dialResult{conn: wire.NewConn(near, wire.ClientLimits), addr: "proxy:11", remote: "proxy:11"}}
		defer s.from.conn.Close()
		for range 5 {
			s.do(session.SearchMaster, 1)
			time.Sleep(time.Second)
		}
		if found := s.end(); found.conn != nil {
			addr = found.addr
			found.conn.Close()
		}
	})
	return addr
}

// A wrong MTU stalls a handshake in TLS just as a hung server does.
func TestKnownIssueSearchesKeepStallingAtTheSameServer(t *testing.T) {
	if searchPastTwoProxies(t, refuse) == "" {
		t.Fatal("it found no replica, though no handshake stalled")
	}
	knownbug.Expect(t, func() error {
		if searchPastTwoProxies(t, hang) == "" {
			return errors.New("five searches in 5 s found none of five replicas that had a master")
		}
		return nil
	})
}
