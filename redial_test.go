package bastion_test

import (
	"context"
	"log/slog"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/bastiontest"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/server/proxy"
	"github.com/tallowmere/bastion/internal/server/replica"
	"github.com/tallowmere/bastion/internal/test/expect"
	"github.com/tallowmere/bastion/internal/test/testcell"
)

func TestRedialFindsTheCellWithoutTheAddressThatItWasGiven(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t)
	ctx := cell.Context()
	const given = "gone.invalid:1"
	first, _, _ := strings.Cut(cell.Addrs(), ",")
	var gone atomic.Bool
	dialer := bastion.WithDialer(func(ctx context.Context, addr string) (net.Conn, error) {
		if addr == given && gone.Load() {
			return nil, net.ErrClosed
		}
		return new(net.Dialer).DialContext(ctx, "tcp", strings.Replace(addr, given, first, 1))
	})
	old := expect.That(bastion.Dial(ctx, given, dialer)).OK(t)
	expect.That(old.Redial(ctx)).Fails(t, bastion.ErrInvalid)
	is(t, old.Close(), nil)

	gone.Store(true)
	c := expect.That(old.Redial(ctx)).OK(t)
	equal(t, c.ID() > old.ID(), true)
	is(t, c.Close(), nil)
}

// namedCell starts a cell of one replica, and returns its address.
func namedCell(t *testing.T, name string, ancestors ...uint64) string {
	addr := testcell.PortsFor(t).Addr(0)
	cfg := replica.Config{
		Cell: name, Ancestors: ancestors, Name: "r0", Dir: filepath.Join(t.TempDir(), "r0"),
		Members: []replica.Member{{Name: "r0", Addr: addr}}, Logger: slog.New(slog.DiscardHandler),
	}
	is(t, replica.Found(cfg), nil)
	r := expect.That(replica.Start(cfg)).OK(t)
	t.Cleanup(func() { is(t, r.Close(), nil) })
	return addr
}

// A router says where each address leads: to another address, or to an error.
type router struct {
	routes sync.Map
	dials  atomic.Int64
}

func (r *router) dial(ctx context.Context, addr string) (net.Conn, error) {
	r.dials.Add(1)
	to, _ := r.routes.Load(addr)
	switch to := to.(type) {
	case string:
		return new(net.Dialer).DialContext(ctx, "tcp", to)
	case error:
		return nil, to
	}
	return nil, net.ErrClosed
}

// endedSession returns a closed client that was given three addresses, and has learned the cell's own.
func endedSession(ctx context.Context, t *testing.T, r *router, cell string) *bastion.Client {
	for _, addr := range []string{"a:1", "b:1", "c:1"} {
		r.routes.Store(addr, cell)
	}
	c := expect.That(bastion.Dial(ctx, "a:1,b:1,c:1", bastion.WithDialer(r.dial))).OK(t)
	is(t, c.Close(), nil)
	r.routes.Clear()
	return c
}

// The cell is out of reach, and an address that once was its own now leads to a stranger.
func TestRedialWaitsForItsOwnCell(t *testing.T) {
	t.Parallel()
	ours, namesake := namedCell(t, "prod"), namedCell(t, "prod")
	for name, stranger := range map[string]struct{ addr, leadsTo any }{
		"namesake at a learned address":  {ours, namesake},
		"namesake at a given address":    {"b:1", namesake},
		"untrusted at a learned address": {ours, pb.Errorf(pb.Code_PERMISSION, "its certificate is of another authority")},
	} {
		t.Run(name, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), testcell.Timeout)
			defer cancel()
			r := &router{}
			old := endedSession(ctx, t, r, ours)
			r.routes.Store(stranger.addr, stranger.leadsTo)
			before := r.dials.Load()
			go func() { // the cell is back after several rounds of its four addresses
				for ctx.Err() == nil && r.dials.Load() < before+12 {
					time.Sleep(10 * time.Millisecond)
				}
				r.routes.Store("a:1", ours)
			}()

			c := expect.That(old.Redial(ctx)).OK(t)
			defer c.Close()
			path := "/" + strings.ReplaceAll(name, " ", "-")
			expect.That(c.Acquire(ctx, path, bastion.CreateIfAbsent())).OK(t)
			rival := expect.That(bastion.Dial(ctx, ours)).OK(t)
			defer rival.Close()
			expect.That(rival.TryAcquire(ctx, path, bastion.CreateIfAbsent())).Fails(t, bastion.ErrBusy)
		})
	}
}

func TestRedialSaysThatItsCellHasBeenReplaced(t *testing.T) {
	t.Parallel()
	ours := namedCell(t, "prod")
	for _, name := range []string{"prod.1", "prod"} { // restored, and founded anew
		t.Run(name, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), testcell.Timeout)
			defer cancel()
			r := &router{}
			old, successor := endedSession(ctx, t, r, ours), namedCell(t, name)
			r.routes.Store("a:1", successor)
			r.routes.Store("b:1", successor) // and the third machine never came back
			c, err := old.Redial(ctx)
			if err == nil {
				defer c.Close()
			}
			is(t, err, bastion.ErrInvalid)
		})
	}
}

// The other machines never came back.
func TestRedialSaysThatItsCellHasBeenRestoredThoughOnlyOneAddressLeadsThere(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), testcell.Timeout)
	defer cancel()
	r := &router{}
	old := endedSession(ctx, t, r, namedCell(t, "prod.1", 7, 7+1))
	r.routes.Store("b:1", namedCell(t, "rescued", 7, 7+2))
	expect.That(old.Redial(ctx)).Fails(t, bastion.ErrInvalid)
}

func TestRedialDoesNotTakeACopyForARestoration(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), testcell.Timeout)
	defer cancel()
	r := &router{}
	old := endedSession(ctx, t, r, namedCell(t, "prod"))
	r.routes.Store("b:1", namedCell(t, "prod.1"))
	brief, stop := context.WithTimeout(ctx, time.Second)
	defer stop()
	expect.That(old.Redial(brief)).Fails(t, bastion.ErrUnavailable)
}

// The replicas are behind a firewall, and the one address that was given has been retired.
func TestRedialTriesTheProxiesThatTheClientKnew(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), testcell.Timeout)
	defer cancel()
	cell, r := namedCell(t, "prod"), &router{}
	p := expect.That(proxy.Start(proxy.Config{Listen: "127.0.0.1:0", Cell: cell, Logger: slog.New(slog.DiscardHandler)})).OK(t)
	defer p.Close()
	r.routes.Store("given:1", cell)
	var old *bastion.Client
	expect.Eventually(t, "a client is told of the proxy", func() bool {
		old = expect.That(bastion.Dial(ctx, "given:1", bastion.WithDialer(r.dial))).OK(t)
		known := old.KnownProxies()
		is(t, old.Close(), nil)
		return slices.Contains(known, p.Addr())
	})
	r.routes.Clear()
	r.routes.Store(p.Addr(), p.Addr())
	is(t, expect.That(old.Redial(ctx)).OK(t).Close(), nil)
}

// A mutedConn carries so many frames, and then breaks. The first is a hello, and the second asks to open a session.
type mutedConn struct {
	net.Conn
	frames int32
	writes atomic.Int32
}

func (c *mutedConn) Write(p []byte) (int, error) {
	if c.writes.Add(1) > c.frames {
		c.Close()
	}
	return c.Conn.Write(p)
}

// A session that took longer than a lease to open begins in jeopardy. This one never leaves it.
func TestDialOutlastsASessionThatDiesBeforeItsFirstRenewal(t *testing.T) {
	t.Parallel()
	const lease, grace = 3 * time.Second, time.Second
	cell := bastiontest.Start(t, bastiontest.Leases(lease, grace))
	outages := []time.Duration{lease, lease + grace} // after a connection that loses the Open, and one that carries it
	var downUntil time.Time
	var made int32
	var dialing sync.Mutex
	dialer := bastion.WithDialer(func(ctx context.Context, addr string) (net.Conn, error) {
		dialing.Lock()
		defer dialing.Unlock()
		if time.Now().Before(downUntil) {
			return nil, net.ErrClosed
		}
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		if err == nil && int(made) < len(outages) {
			downUntil = time.Now().Add(outages[made])
			made++
			conn = &mutedConn{Conn: conn, frames: made}
		}
		return conn, err
	})
	c := expect.That(bastion.Dial(cell.Context(), cell.Addrs(), dialer)).OK(t)
	is(t, c.Close(), nil)
}
