//go:build linux

package promises

import (
	"context"
	"errors"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
)

// A searchOnly lets a client reach one proxy, and other servers only while it is still connected to
// that. So a client that is served elsewhere has been sent away, and has not merely timed out.
type searchOnly struct {
	home  string
	armed atomic.Bool // until then it can reach no other server at all
	open  atomic.Int64
}

func (s *searchOnly) dial(ctx context.Context, addr string) (net.Conn, error) {
	if addr != s.home && (!s.armed.Load() || s.open.Load() == 0) {
		return nil, errors.New("no route")
	}
	nc, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	if err != nil || addr != s.home {
		return nc, err
	}
	s.open.Add(1)
	return notedConn{nc, sync.OnceFunc(func() { s.open.Add(-1) })}, nil
}

type notedConn struct {
	net.Conn
	closed func()
}

func (c notedConn) Close() error {
	c.closed()
	return c.Conn.Close()
}

// Pings, reports and new connections all pass, so the proxy never lacks a master (P10).
func TestClientsLeaveAProxyWhoseLinkPassesOnlySmallPackets(t *testing.T) {
	leaveAProxyWithSmallPackets(t, cuttable, 1500)
}

// A handshake does not pass either, so the proxy can make no new link.
func TestClientsLeaveAProxyWhoseLinkPassesOnlySmallPacketsInTLS(t *testing.T) {
	s := cuttable
	s.tls = true
	s.lease = pb.MaxSessionLease // near the end of a shorter one, the client would search unasked
	leaveAProxyWithSmallPackets(t, s, 1000)
}

func leaveAProxyWithSmallPackets(t *testing.T, s setup, largest int) {
	for _, direction := range []string{"to the cell", "from the cell"} {
		t.Run(direction, func(t *testing.T) {
			s := s
			s.size = 3
			ctx, c := parallel(t), startCell(t, s)
			sick, well := c.addProxy(), c.addProxy()
			c.shares(0, sick, well)
			walls := &searchOnly{home: sick.addr}
			client := c.dialAt(sick.addr, roaming, bastion.WithDialer(walls.dial))
			large := make([]byte, 20_000)
			got(client.Write(ctx, "/f", large)).ok(t)

			for _, r := range c.replicas {
				l := link{sick.host, r.host}
				if direction == "from the cell" {
					l = link{r.host, sick.host}
				}
				c.net.readDelays.Store(l, readDelay(func(n int) {
					if n > largest {
						<-t.Context().Done()
					}
				}))
			}
			walls.armed.Store(true)
			began := time.Now()
			if direction == "to the cell" {
				got(client.Write(within(t, waitLimit), "/f", large)).ok(t)
			} else {
				read(within(t, waitLimit), client.Read, "/f").ok(t)
			}
			t.Logf("it was served after %v", time.Since(began))
		})
	}
}

// To the proxies this is the same as an outage of the other replicas (P10).
func TestClientsLeaveProxiesThatAllReachOnlyOneMinority(t *testing.T) {
	ctx, c := parallel(t), startCell(t, cuttable)
	proxies := []*process{c.addProxy(), c.addProxy(), c.addProxy()}
	c.shares(0, proxies...)
	var clients []*bastion.Client
	for i := range 12 {
		clients = append(clients, c.dialAt(proxies[i%3].addr, roaming))
	}

	minority := c.except(c.master())[:2]
	majority := c.except(minority...)
	began := time.Now()
	c.net.separate(majority, slices.Concat(minority, proxies))
	var writing sync.WaitGroup
	for _, client := range clients {
		writing.Go(func() {
			if _, err := client.Write(ctx, "/f", nil); err != nil {
				t.Error(err)
			}
		})
	}
	writing.Wait()
	t.Logf("the last client was served after %v", time.Since(began))

	// So that no client depends on luck, each is told which replicas to try.
	nc, _, err := wire.Dial(ctx, wire.DialerFrom(nil), proxies[0].addr, &pb.Hello{})
	must(t, err)
	defer nc.Close()
	eventually(t, "the proxy names the majority", func() bool {
		var pong pb.ServerFrame
		return wire.WriteMessage(nc, &pb.ClientFrame{Ping: true}) == nil && wire.ReadMessage(nc, &pong) == nil &&
			pong.CutOff && strings.Join(slices.Sorted(slices.Values(pong.Unreachable)), ",") == addrs(majority...)
	})
}

// The master keeps its majority, and the client can reach only a proxy that can reach only the rest (P10).
func TestProxyIsServedThroughFollowersThatAreCutOffFromTheMaster(t *testing.T) {
	ctx, c := parallel(t), startCell(t, cuttable)
	proxy := c.addProxy()
	client := c.dialAt(proxy.addr, only(proxy))
	got(client.Write(ctx, "/f", nil)).ok(t)

	master := c.master()
	near, far := c.except(master)[:2], c.except(master)[2:]
	c.net.separate([]*process{master}, slices.Concat(near, []*process{proxy}))
	c.net.separate(far, []*process{proxy})
	got(client.Write(within(t, waitLimit), "/f", nil)).ok(t)
}
