package bastion

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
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

const sixProxies = "proxy:10,proxy:11,proxy:12,proxy:13,proxy:14,proxy:15"

func dropPackets(ctx context.Context, _ string) (net.Conn, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func hang(context.Context, string) (net.Conn, error) {
	near, _ := net.Pipe()
	return near, nil
}

func refuse(context.Context, string) (net.Conn, error) { return nil, errors.New("refused") }

// connectorAmong has been given six proxies and told of five replicas. Only those that are well answer it.
func connectorAmong(t *testing.T, well func(addr string) bool, fault wire.Dialer) *connector {
	k, err := newConnector(sixProxies, newOptions([]Option{WithDialer(func(ctx context.Context, addr string) (net.Conn, error) {
		if well(addr) {
			return answering(addr, true), nil
		}
		return fault(ctx, addr)
	})}))
	if err != nil {
		t.Fatal(err)
	}
	k.learn(dialResult{welcome: &pb.Welcome{CellId: 1, Addr: "proxy:10", Proxies: strings.Split(sixProxies, ",")[:3], Replicas: fiveReplicas()}, addr: "proxy:10"})
	return k
}

func connectUntilAnswered(t *testing.T, k *connector) (addr string) {
	for began := time.Now(); time.Since(began) < 5*time.Minute; {
		if l, err := k.connect(t.Context(), 1); err == nil {
			l.conn.Close()
			return l.addr
		}
	}
	t.Fatal("it never connected")
	return ""
}

// A session of 3 s has about 1.5 s in which to find another server (P10).
func TestClientFindsTheOneServerThatItCanReach(t *testing.T) {
	for i := range 11 {
		good := fmt.Sprint("proxy:1", i)
		if i >= 6 {
			good = fmt.Sprint("replica:1", i-6)
		}
		synctest.Test(t, func(t *testing.T) {
			k, began := connectorAmong(t, func(addr string) bool { return addr == good }, dropPackets), time.Now()
			connectUntilAnswered(t, k)
			if took := time.Since(began); took > 1100*time.Millisecond {
				t.Errorf("it took %v to connect to %s", took, good)
			}

			near, _ := net.Pipe()
			s := &searcher{connector: k, from: dialResult{conn: wire.NewConn(near, wire.ClientLimits), addr: "proxy:19"}}
			defer s.from.conn.Close()
			s.do(session.SearchAnyServer, 1)
			time.Sleep(1100 * time.Millisecond)
			found := s.end()
			if found.addr != good {
				t.Fatalf("a search found %q, and not %s", found.addr, good)
			}
			found.conn.Close()
		})
	}
}

func TestClientPassesHungProxiesAndAHungMinority(t *testing.T) {
	for range 50 {
		synctest.Test(t, func(t *testing.T) {
			k, began := connectorAmong(t, func(addr string) bool { return addr >= "replica:12" }, hang), time.Now()
			connectUntilAnswered(t, k)
			if took := time.Since(began); took > 4100*time.Millisecond {
				t.Fatalf("it took %v", took)
			}
		})
	}
}

func TestClientSoonFindsTheFewServersThatReturnAfterAnOutage(t *testing.T) {
	for outage := time.Second; outage < 45*time.Second; outage += 330 * time.Millisecond {
		synctest.Test(t, func(t *testing.T) {
			ends := time.Now().Add(outage)
			connectUntilAnswered(t, connectorAmong(t, func(addr string) bool { return addr == "replica:13" && time.Now().After(ends) }, dropPackets))
			if late := time.Since(ends); late > 4500*time.Millisecond {
				t.Errorf("it connected %v after an outage of %v", late, outage)
			}
		})
	}
}

// A whole fleet must not land on the replicas because some proxies have been stopped, or one is silent.
func TestClientPrefersAProxyThatAnswers(t *testing.T) {
	for range 50 {
		synctest.Test(t, func(t *testing.T) {
			allButOneStopped := connectorAmong(t, func(addr string) bool { return addr >= "proxy:15" }, refuse)
			oneSilent := connectorAmong(t, func(addr string) bool { return addr != "proxy:10" }, dropPackets)
			for _, k := range []*connector{allButOneStopped, oneSilent} {
				if addr := connectUntilAnswered(t, k); !strings.HasPrefix(addr, "proxy") {
					t.Fatalf("it went to %s", addr)
				}
			}
		})
	}
}

func TestSlowClientConnectsWithOneHandshakeAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var handshake sync.Mutex
		k := connectorAmong(t, func(string) bool { return false }, func(ctx context.Context, addr string) (net.Conn, error) {
			select {
			case <-ctx.Done():
				return nil, ctx.Err()
			case <-time.After(3 * time.Second):
			}
			return &slowConn{Conn: answering(addr, true), ctx: ctx, t: t, handshake: &handshake}, nil
		})
		connectUntilAnswered(t, k)
	})
}

// A slowConn takes 3 s to send a hello.
type slowConn struct {
	net.Conn
	ctx       context.Context
	t         *testing.T
	handshake *sync.Mutex
}

func (c *slowConn) Write(p []byte) (int, error) {
	if !c.handshake.TryLock() {
		c.t.Error("two handshakes overlapped")
		return 0, net.ErrClosed
	}
	defer c.handshake.Unlock()
	select {
	case <-c.ctx.Done():
		return 0, net.ErrClosed
	case <-time.After(3 * time.Second):
		return c.Conn.Write(p)
	}
}

// A countedConn reports when it is closed.
type countedConn struct {
	net.Conn
	close func()
}

func (c countedConn) Close() error { c.close(); return c.Conn.Close() }

func forbid(context.Context, string) (net.Conn, error) {
	near, far := net.Pipe()
	go func() {
		defer far.Close()
		if wire.ReadMessage(far, &pb.Hello{}) == nil {
			_ = wire.WriteMessage(far, &pb.Welcome{Error: pb.Errorf(pb.Code_PERMISSION, "no")})
		}
	}()
	return near, nil
}

func hangUp(context.Context, string) (net.Conn, error) {
	near, far := net.Pipe()
	return near, far.Close()
}

// Each address fails in a way and after a time of its own. synctest finds any goroutine that is left.
func TestFailingRacesLeaveNothingOpenAndEndInTheRefusal(t *testing.T) {
	for seed := range uint64(40) {
		synctest.Test(t, func(t *testing.T) {
			rng, faults, delays := rand.New(rand.NewPCG(seed, 0)), map[string]wire.Dialer{}, map[string]time.Duration{}
			for i := range 6 {
				for _, addr := range []string{fmt.Sprint("proxy:1", i), fmt.Sprint("replica:1", i)} {
					faults[addr] = []wire.Dialer{dropPackets, hang, refuse, hangUp, forbid}[rng.IntN(5)]
					delays[addr] = time.Duration(rng.IntN(8)) * connectStagger
				}
			}
			faults["proxy:13"] = forbid
			var dials, open atomic.Int64
			k := connectorAmong(t, func(string) bool { return false }, func(ctx context.Context, addr string) (net.Conn, error) {
				dials.Add(1)
				time.Sleep(delays[addr])
				nc, err := faults[addr](ctx, addr)
				if err != nil {
					return nil, err
				}
				open.Add(1)
				return countedConn{nc, sync.OnceFunc(func() { open.Add(-1) })}, nil
			})
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			refused := false
			for ctx.Err() == nil {
				_, _ = k.connect(ctx, 1)
				refused = refused || errors.Is(k.finalRefusal(), ErrPermission)
			}
			synctest.Wait()
			if !refused || open.Load() != 0 || dials.Load() > 60*25 {
				t.Fatalf("seed %d: refused: %v; %d connections are open, of %d dials in a minute", seed, refused, open.Load(), dials.Load())
			}
		})
	}
}

// One address takes 2 s to connect to, as through a slow tunnel. Another accepts at once and hangs up, as a balancer with no servers does.
func TestSlowAddressIsReachedBesideOneThatHangsUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := connectorAmong(t, func(string) bool { return false }, func(ctx context.Context, addr string) (net.Conn, error) {
			if addr == "proxy:10" {
				return hangUp(ctx, addr)
			}
			select {
			case <-ctx.Done():
				return nil, ctx.Err()
			case <-time.After(2 * time.Second):
				return answering(addr, true), nil
			}
		})
		connectUntilAnswered(t, k)
	})
}

// frozenUntil returns a connection to a server that answers nothing until thawed is closed. Its kernel takes the hello.
func frozenUntil(addr string, thawed <-chan struct{}) net.Conn {
	near, far := net.Pipe()
	go func() {
		defer far.Close()
		var hello pb.Hello
		if wire.ReadMessage(far, &hello) != nil {
			return
		}
		hungUp := make(chan struct{})
		go func() { _, _ = far.Read([]byte{0}); close(hungUp) }()
		select {
		case <-thawed:
			_ = wire.WriteMessage(far, &pb.Welcome{Cell: "cell", CellId: 1, Addr: addr, Version: hello.Version})
		case <-hungUp:
		}
	}()
	return near
}

// waitAfterOutage freezes the replicas, and lets a majority of them go on after a while. It returns how much later the client has connected.
// The proxies stay frozen too, unless they are given another fault.
func waitAfterOutage(t *testing.T, outage time.Duration, proxies wire.Dialer) (late time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		thawed, ends := make(chan struct{}), time.Now().Add(outage)
		time.AfterFunc(outage, func() { close(thawed) })
		var open, most atomic.Int64
		k := connectorAmong(t, func(string) bool { return false }, func(ctx context.Context, addr string) (net.Conn, error) {
			if proxies != nil && strings.HasPrefix(addr, "proxy") {
				return proxies(ctx, addr)
			}
			most.Store(max(most.Load(), open.Add(1)))
			nc := frozenUntil(addr, map[bool]chan struct{}{true: thawed}[addr >= "replica:12"])
			return countedConn{nc, sync.OnceFunc(func() { open.Add(-1) })}, nil
		})
		connectUntilAnswered(t, k)
		late = time.Since(ends)
		k.succeeded()
		synctest.Wait()
		if open.Load() != 0 || most.Load() > 2 {
			t.Errorf("%d connections are open, and %d were at once", open.Load(), most.Load())
		}
	})
	return late
}

// longestWaitAfterOutages tries outages of up to a minute. It also returns the longest wait without counting the first
// 24 s from an outage's start, in which no handshake gives way unless the session is near its end: see outage_test.go.
func longestWaitAfterOutages(t *testing.T, proxies wire.Dialer) (longest, onceGrown time.Duration) {
	for outage := 5 * time.Second; outage < time.Minute; outage += 170 * time.Millisecond {
		late := waitAfterOutage(t, outage, proxies)
		longest, onceGrown = max(longest, late), max(onceGrown, late-max(0, handshakesGrowFor-outage))
	}
	return longest, onceGrown
}

// handshakesGrowFor is how long a client's servers must be silent before a handshake may take maxDialTimeout.
const handshakesGrowFor = 24 * time.Second

// expectWaitOver marks it as a known issue that a client connects later than limit after an outage.
func expectWaitOver(t *testing.T, limit, longest time.Duration) {
	t.Helper()
	knownbug.Expect(t, func() error {
		if longest > limit {
			return fmt.Errorf("it connected up to %v after an outage, and not within %v", longest, limit)
		}
		return nil
	})
}

// Each of the two hung replicas costs 2 s, where a whole handshake would cost 8.
func TestClientPassesServersThatAreStillHungAfterALongOutage(t *testing.T) {
	if _, longest := longestWaitAfterOutages(t, refuse); longest > 6100*time.Millisecond {
		t.Errorf("it connected up to %v after an outage", longest)
	}
}

// A resetConn leads to a server that was killed with the hello unread.
type resetConn struct{ net.Conn }

func (resetConn) Read([]byte) (int, error) {
	return 0, &net.OpError{Op: "read", Err: syscall.ECONNRESET}
}

func TestKilledServerIsNotTakenForACrowdedOne(t *testing.T) {
	reset := func(_ context.Context, addr string) (net.Conn, error) { return resetConn{frozenUntil(addr, nil)}, nil }
	if _, longest := longestWaitAfterOutages(t, reset); longest > 6100*time.Millisecond {
		t.Errorf("it connected up to %v after an outage", longest)
	}
}

func TestKnownIssueHungReplicasDelayAClientAfterAnOutage(t *testing.T) {
	longest, _ := longestWaitAfterOutages(t, refuse)
	expectWaitOver(t, 3100*time.Millisecond, longest)
}

func TestKnownIssueManyHungProxiesDelayAClientAfterAnOutage(t *testing.T) {
	longest, onceGrown := longestWaitAfterOutages(t, nil)
	if onceGrown > 20*time.Second { // 2 s each, and not 8
		t.Fatalf("it connected up to %v after a long outage", onceGrown)
	}
	expectWaitOver(t, 4700*time.Millisecond, longest)
	expectWaitOver(t, 10*time.Second, longest) // within that, a session would outlast any outage of a grace period
}

func TestKnownIssueHungServersCostLongerBesideOneThatHangsUp(t *testing.T) {
	longest, onceGrown := longestWaitAfterOutages(t, hangUp)
	expectWaitOver(t, 5*time.Second, longest)
	expectWaitOver(t, 5*time.Second, onceGrown)
}

// In a storm, hellos wait for seconds before a server reads them, so it gives no sign of a crowd to a client that leaves early.
func TestNoHandshakeGivesWayAtServersThatAreSilentForSeconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var dials atomic.Int64
		k := connectorAmong(t, func(string) bool { return false }, func(_ context.Context, addr string) (net.Conn, error) {
			dials.Add(1)
			answers := make(chan struct{})
			time.AfterFunc(7*time.Second, func() { close(answers) })
			return frozenUntil(addr, answers), nil
		})
		defer k.succeeded()
		if connectUntilAnswered(t, k); dials.Load() > 9 { // four of 1 s, and then each is half as long again
			t.Errorf("it took %d dials", dials.Load())
		}
	})
}

// Handshakes have grown long, and a hung server has the patient place. The next must still not be given up for being crowded or far away.
func TestCrowdedOrFarServerIsNotTakenToHaveHung(t *testing.T) {
	for roundTrip, answer := range map[time.Duration]time.Duration{0: 1900 * time.Millisecond, 600 * time.Millisecond: 2500 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			var dials atomic.Int64
			k, err := newConnector("balancer:1", newOptions([]Option{WithDialer(func(_ context.Context, addr string) (net.Conn, error) {
				time.Sleep(roundTrip)
				answers := make(chan struct{})
				if dials.Add(1) > 1 {
					time.AfterFunc(answer, func() { close(answers) })
				}
				return frozenUntil(addr, answers), nil
			})}))
			if err != nil {
				t.Fatal(err)
			}
			k.handshakeTimeouts = 20
			defer k.succeeded()
			if connectUntilAnswered(t, k); dials.Load() != 2 {
				t.Errorf("with a round trip of %v, it took %d dials", roundTrip, dials.Load())
			}
		})
	}
}

// Crowded servers hang up on some callers, and keep others waiting for seconds. More handshakes would only make that worse.
func TestNoHandshakeGivesWayWhileServersSeemCrowded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var dials, open atomic.Int64
		k := connectorAmong(t, func(string) bool { return false }, func(ctx context.Context, addr string) (net.Conn, error) {
			if dials.Add(1)%2 == 1 {
				return hangUp(ctx, addr)
			}
			if open.Add(1) > 1 {
				t.Error("two handshakes overlapped")
			}
			return countedConn{frozenUntil(addr, nil), sync.OnceFunc(func() { open.Add(-1) })}, nil
		})
		defer k.succeeded()
		for began := time.Now(); time.Since(began) < time.Minute && !t.Failed(); synctest.Wait() {
			_, _ = k.connect(t.Context(), 1)
		}
	})
}

// A handshake that gave way did not have all its time, so it does not show that the time was too short.
func TestHandshakeThatGivesWayDoesNotCountAsATimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := connectorAmong(t, func(string) bool { return false }, func(_ context.Context, addr string) (net.Conn, error) {
			return frozenUntil(addr, nil), nil
		})
		k.handshakeTimeouts = 20
		defer k.succeeded()
		for range 2 { // one takes the patient place, and the other is given up
			_, _ = k.connect(t.Context(), 1)
		}
		if k.handshakeTimeouts != 20 {
			t.Errorf("it counted %d timeouts", k.handshakeTimeouts-20)
		}
	})
}

// The only sound server needs 3 s to answer. It must get them, beside hung servers and one that answers at once but is of no use.
func TestSlowServerIsReachedBesideHungOnes(t *testing.T) {
	for i := range 100 {
		synctest.Test(t, func(t *testing.T) {
			k := connectorAmong(t, func(addr string) bool { return addr == "replica:10" }, func(_ context.Context, addr string) (net.Conn, error) {
				answers := make(chan struct{})
				if addr != "replica:11" && addr != "replica:12" {
					time.AfterFunc(3*time.Second, func() { close(answers) })
				}
				return frozenUntil(addr, answers), nil
			})
			k.handshakeTimeouts = i % 2 * 20 // half begin with handshakes that have grown in full
			defer k.succeeded()
			for began := time.Now(); connectUntilAnswered(t, k) == "replica:10"; time.Sleep(2 * time.Second) {
				if time.Since(began) > 45*time.Second {
					t.Fatal("it reached no other server within a grace period")
				}
			}
		})
	}
}

// longestStartAtSlowServers has a client connect to five servers, of which two are hung and the others take so long to answer.
func longestStartAtSlowServers(t *testing.T, answer time.Duration, earlierTimeouts int) (longest time.Duration) {
	for range 300 {
		synctest.Test(t, func(t *testing.T) {
			k, err := newConnector("r:10,r:11,r:12,r:13,r:14", newOptions([]Option{WithDialer(func(_ context.Context, addr string) (net.Conn, error) {
				answers := make(chan struct{})
				if addr >= "r:12" {
					time.AfterFunc(answer, func() { close(answers) })
				}
				return frozenUntil(addr, answers), nil
			})}))
			if err != nil {
				t.Fatal(err)
			}
			k.handshakeTimeouts = earlierTimeouts
			defer k.succeeded()
			began := time.Now()
			connectUntilAnswered(t, k)
			longest = max(longest, time.Since(began))
		})
	}
	return longest
}

func TestHungServersDoNotKeepThePatientPlace(t *testing.T) {
	if longest := longestStartAtSlowServers(t, 1200*time.Millisecond, 0); longest > 12*time.Second {
		t.Errorf("it took up to %v", longest)
	}
	// Only the patient handshake can succeed, so the two hung servers must not have it time after time.
	// And when it does succeed it must end the race at once.
	if longest := longestStartAtSlowServers(t, stallAfter+200*time.Millisecond, 20); longest > 23*time.Second {
		t.Errorf("with handshakes that had grown in full, it took up to %v", longest)
	}
}

// A hello that was sent before there was a session names no cell, so its answer may be from any (P13).
func TestHandshakeFromBeforeASessionIsNotUsedForIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		thawed := make(chan struct{})
		k := connectorAmong(t, func(string) bool { return false }, func(_ context.Context, addr string) (net.Conn, error) {
			select {
			case <-thawed:
				return nil, errors.New("refused")
			default:
				return frozenUntil(addr, thawed), nil
			}
		})
		for tries := 0; k.patient.attempt == nil; tries++ {
			if tries == 20 {
				t.Fatal("no handshake goes on by itself")
			}
			_, _ = k.connect(t.Context(), 0)
		}
		close(thawed)
		synctest.Wait()
		if l, err := k.connect(t.Context(), 1); err == nil {
			l.conn.Close()
			t.Error("it took the answer to the earlier hello")
		}
	})
}

// An aliasedConn leads to a known address.
type aliasedConn struct {
	net.Conn
	remote string
}

func (c aliasedConn) RemoteAddr() net.Addr { return &net.UnixAddr{Name: c.remote} }

// The cell lists its replicas by address. Two that were given by name, and have hung, must not have a second turn before the others have had one.
func TestHungServerIsNotTriedByNameAndThenByAddress(t *testing.T) {
	for range 50 {
		synctest.Test(t, func(t *testing.T) {
			k, err := newConnector("name:10,name:11", newOptions([]Option{WithDialer(func(_ context.Context, addr string) (net.Conn, error) {
				if addr >= "replica:12" {
					return answering(addr, true), nil
				}
				return aliasedConn{frozenUntil(addr, nil), strings.Replace(addr, "name", "replica", 1)}, nil
			})}))
			if err != nil {
				t.Fatal(err)
			}
			k.learn(dialResult{welcome: &pb.Welcome{CellId: 1, Replicas: fiveReplicas()}, addr: "name:10"})
			began := time.Now()
			connectUntilAnswered(t, k)
			if took := time.Since(began); took > 2100*time.Millisecond {
				t.Fatalf("it took %v", took)
			}
		})
	}
}
