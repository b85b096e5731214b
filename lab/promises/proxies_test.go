//go:build linux

package promises

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
)

var (
	small   = setup{lease: roomy.lease, grace: roomy.grace, size: 1}
	roaming = bastion.WithPlacement(bastion.Spread)
	pinned  = bastion.WithPlacement(bastion.Pinned)
)

// A writerGroup is clients that each write a file of their own, over and over. Every
// write is guarded by the last, so one that is lost or done twice fails the test.
type writerGroup struct{ writes []atomic.Int64 }

func (c *cell) writerGroup(ctx context.Context, n int, addr string, opts ...bastion.Option) *writerGroup {
	w := &writerGroup{writes: make([]atomic.Int64, n)}
	clients := make([]*bastion.Client, n)
	for i := range clients {
		clients[i] = c.dialAt(addr, opts...)
	}
	ctx, stop := context.WithCancel(ctx)
	var writing sync.WaitGroup
	c.t.Cleanup(writing.Wait)
	c.t.Cleanup(stop)
	for i, client := range clients {
		writing.Go(func() {
			var generation uint64
			for err := error(nil); err == nil; w.writes[i].Add(1) {
				generation, err = client.Write(ctx, fmt.Sprint("/", client.ID()), nil, bastion.IfGeneration(generation))
				if err != nil && ctx.Err() == nil {
					c.t.Errorf("a write failed: %v", err)
				}
				time.Sleep(50 * time.Millisecond)
			}
		})
	}
	return w
}

// awaitProgress waits until every client has begun and finished another write.
func (w *writerGroup) awaitProgress(t *testing.T) {
	t.Helper()
	for i := range w.writes {
		mark := w.writes[i].Load()
		eventually(t, "every client writes", func() bool { return w.writes[i].Load() > mark+1 })
	}
}

// shares waits until those proxies alone are listed, with about equal shares of n clients.
func (c *cell) shares(n int, proxies ...*process) {
	c.t.Helper()
	eventually(c.t, fmt.Sprintf("%s share %d clients", addrs(proxies...), n), func() bool {
		listed, total := status(c.replicas...).Proxies, 0
		for _, p := range listed {
			if off := p.Clients - n/len(proxies); max(off, -off) > 3 || !slices.ContainsFunc(proxies, func(q *process) bool { return q.addr == p.Addr }) {
				return false
			}
			total += p.Clients
		}
		return total == n && len(listed) == len(proxies)
	})
}

func TestClientsOfOneReplicaSpreadOverProxiesAsTheyComeAndGo(t *testing.T) {
	ctx, c := parallel(t), startCell(t, small)
	w := c.writerGroup(ctx, 24, c.replicas[0].addr, roaming)
	first, second := c.addProxy(), c.addProxy()
	c.shares(24, first, second)

	kill(first)
	c.shares(24, second)
	first.start()
	c.shares(24, first, second)

	second.pause()
	c.shares(24, first)
	w.awaitProgress(t)
}

func TestIdleClientsLeaveAHungProxy(t *testing.T) {
	_, c := parallel(t), startCell(t, small)
	hung, other := c.addProxy(), c.addProxy()
	c.shares(0, hung, other)
	for range 2 { // too few for any to be asked to move
		c.dialAt(hung.addr, roaming)
	}
	hung.pause()
	c.shares(2, other)
}

func TestProxyServesItsClientsUntilTheyHaveMoved(t *testing.T) {
	ctx, c := parallel(t), startCell(t, small)
	leaving, staying := c.addProxy(), c.addProxy()
	c.shares(0, leaving, staying)

	// This client's way out opens only once the proxy is seen to be draining.
	var signalled atomic.Bool
	seen, asked := make(chan struct{}), make(chan struct{})
	ask := sync.OnceFunc(func() { close(asked) })
	slow := c.dialAt(leaving.addr, roaming, bastion.WithDialer(func(ctx context.Context, addr string) (net.Conn, error) {
		if addr != leaving.addr {
			if !signalled.Load() {
				return nil, errors.New("no route")
			}
			ask()
			select {
			case <-seen:
			case <-ctx.Done():
			}
		}
		return new(net.Dialer).DialContext(ctx, "tcp", addr)
	}))
	w := c.writerGroup(ctx, 10, addrs(leaving, staying), pinned)

	signalled.Store(true)
	leaving.signal(syscall.SIGTERM)
	<-asked
	got(slow.Write(ctx, "/last", nil)).ok(t)
	equal(t, "the number of reconnections", slow.Stats().Reconnects, 0)
	response := got(http.Get("http://" + leaving.http + "/readyz")).ok(t)
	must(t, response.Body.Close())
	equal(t, "the status of /readyz", response.StatusCode, http.StatusServiceUnavailable)
	close(seen)

	eventually(t, "the proxy exits", func() bool { return !leaving.running() })
	equal(t, "its exit status", leaving.cmd.ProcessState.ExitCode(), 0)
	c.shares(11, staying)
	w.awaitProgress(t)
}

func TestClientsStayIfTheyCannotOrMayNotMove(t *testing.T) {
	ctx, c := parallel(t), startCell(t, small)
	door := c.replicas[0]
	c.shares(0, c.addProxy())
	var tried, strayed atomic.Bool
	walled := func(noted *atomic.Bool) bastion.Option {
		return bastion.WithDialer(func(ctx context.Context, addr string) (net.Conn, error) {
			if addr == door.addr {
				return new(net.Dialer).DialContext(ctx, "tcp", addr)
			}
			noted.Store(true)
			<-ctx.Done()
			return nil, errors.New("no answer")
		})
	}
	clients := []*bastion.Client{c.dialAt(door.addr, pinned, walled(&strayed)), c.dialAt(door.addr, roaming, walled(&tried))}
	eventually(t, "the free client tries the proxy", tried.Load)
	for _, client := range clients {
		got(client.Write(ctx, "/f", nil)).ok(t)
		equal(t, "the number of reconnections", client.Stats().Reconnects, 0)
	}
	kill(door)
	door.start()
	for _, client := range clients {
		got(client.Write(ctx, "/f", nil)).ok(t)
	}
	equal(t, "whether the pinned client dialed another address", strayed.Load(), false)
}

// A lastAttempt is the context of a client's latest attempt to connect to one address.
type lastAttempt struct {
	atomic.Pointer[context.Context]
}

// excuses reports whether the client may turn to a last resort in the next attempt: this one began at least
// 100 ms earlier, and had not succeeded. Each has a goroutine of its own, so this one's may have yet to run.
func (l *lastAttempt) excuses(next context.Context) bool {
	timedOut := func(attempt context.Context) bool { return errors.Is(context.Cause(attempt), context.DeadlineExceeded) }
	nextEnds, _ := next.Deadline()
	for ; ; time.Sleep(time.Millisecond) {
		over := next.Err() != nil
		if last := l.Load(); last != nil {
			lastEnds, _ := (*last).Deadline()
			unanswered := (*last).Err() == nil || timedOut(*last) || over && !timedOut(next) // in which case it has only just won
			if unanswered && nextEnds.Sub(lastEnds) >= 100*time.Millisecond {
				return true
			}
		}
		if over {
			return false
		}
	}
}

func TestHiddenProxyDrainsThroughTheBalancer(t *testing.T) {
	ctx, c := parallel(t), startCell(t, small)
	leaving, staying := c.addProxy("--advertise", "none"), c.addProxy("--advertise", "none")
	const balancer = "balancer:1"
	var behind atomic.Pointer[process]
	behind.Store(leaving)
	var writerGroups []*writerGroup
	for range 10 {
		var last lastAttempt // at the balancer
		writerGroups = append(writerGroups, c.writerGroup(ctx, 1, balancer, roaming, bastion.WithDialer(func(attempt context.Context, addr string) (net.Conn, error) {
			if addr == balancer {
				last.Store(&attempt)
			} else if addr != c.replicas[0].addr || !last.excuses(attempt) {
				t.Errorf("a client went round the balancer, to %s", addr)
			}
			conn, err := new(net.Dialer).DialContext(attempt, "tcp", behind.Load().addr)
			if os.IsTimeout(err) {
				<-attempt.Done() // the socket's deadline can fire before the context's
			}
			return conn, err
		})))
	}
	eventually(t, "the cell knows how uneven they are", func() bool {
		return slices.ContainsFunc(status(c.replicas...).Proxies, func(p bastion.ProxyStatus) bool { return p.Clients == 10 && p.State == "hidden" })
	})
	behind.Store(staying)
	leaving.terminate()
	c.shares(10, staying)
	for _, w := range writerGroups {
		w.awaitProgress(t)
	}
}

func TestProxyKnowsAnOutageFromBeingCutOff(t *testing.T) {
	ctx, c := parallel(t), startCell(t, small)
	asked, other, last := c.addProxy(), c.addProxy(), c.addProxy()
	c.shares(0, asked, other, last)
	nc, _, err := wire.Dial(ctx, wire.DialerFrom(nil), asked.addr, &pb.Hello{})
	if err != nil {
		t.Fatal(err)
	}
	defer nc.Close()
	says := func(outage bool) func() bool {
		return func() bool {
			var pong pb.ServerFrame
			return wire.WriteMessage(nc, &pb.ClientFrame{Ping: true}) == nil && wire.ReadMessage(nc, &pong) == nil && pong.NoMaster && pong.Outage == outage
		}
	}
	eventually(t, "the proxy has heard of the others", func() bool { return len(status(asked).Proxies) == 3 })
	kill(c.replicas...)
	eventually(t, "it says that the cell is down", says(true))
	kill(other)
	eventually(t, "with a witness out of reach, it may be cut off", says(false))
}
