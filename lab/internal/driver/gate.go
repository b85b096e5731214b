package driver

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/bastion/lab/internal/system"
)

// A gate stands between one client and the network. While it is shut the
// client sends nothing, not even the end of a connection, and hears nothing.
// What it tried to send goes out when the gate opens, as from a process that
// wakes with its buffers full.
type gate struct {
	first             gatedConn // the memory of its first connection, so that a frame fetches both at once
	isShut, hasDialed atomic.Bool
	network           system.Dialer

	mu      sync.Mutex
	shutNow chan struct{} // closed when the gate shuts; nil until somebody asks
	opened  chan struct{} // closed when it opens again; nil while it is open
	stuck   []*gatedConn  // those with something held back
}

func newGate(network system.Dialer) *gate {
	return &gate{network: network}
}

func (g *gate) shut() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.opened = make(chan struct{})
	g.isShut.Store(true)
	close(g.whenShut())
}

func (g *gate) open() {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, c := range g.stuck {
		if len(c.unsent) > 0 {
			// A broken connection fails its next read too.
			_ = c.SetWriteDeadline(time.Time{})
			_, _ = c.Conn.Write(c.unsent)
		}
		if c.unsent = nil; isDone(c.closed) {
			_ = c.Conn.Close()
		}
	}
	g.isShut.Store(false)
	close(g.opened)
	g.shutNow, g.opened, g.stuck = nil, nil, nil
}

// shutting returns a channel that is closed when the gate next shuts, or
// already if it is shut.
func (g *gate) shutting() <-chan struct{} {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.whenShut()
}

func (g *gate) whenShut() chan struct{} {
	if g.shutNow == nil {
		g.shutNow = make(chan struct{})
	}
	return g.shutNow
}

// wait returns true once the gate is open, or false if cancel comes first.
func (g *gate) wait(cancel <-chan struct{}) bool {
	for g.isShut.Load() {
		g.mu.Lock()
		opened := g.opened
		g.mu.Unlock()
		if opened == nil {
			break
		}
		select {
		case <-opened:
		case <-cancel:
			return false
		}
	}
	return true
}

func (g *gate) dial(ctx context.Context, addr string) (net.Conn, error) {
	if !g.wait(ctx.Done()) {
		return nil, ctx.Err()
	}
	conn, err := g.network(ctx, addr)
	if err != nil {
		return nil, err
	}
	c := &g.first
	if g.hasDialed.Swap(true) {
		c = new(gatedConn)
	}
	*c = gatedConn{Conn: conn, gate: g, closed: make(chan struct{})}
	return c, nil
}

type gatedConn struct {
	net.Conn
	gate   *gate
	closed chan struct{}
	unsent []byte // guarded by gate.mu; bounded, as a silent session starts nothing
}

func (c *gatedConn) NetConn() net.Conn { return c.Conn }

func (c *gatedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if !c.gate.wait(c.closed) {
		return 0, net.ErrClosed
	}
	return n, err
}

func (c *gatedConn) Write(p []byte) (int, error) {
	g := c.gate
	if !g.isShut.Load() {
		return c.Conn.Write(p)
	}
	g.mu.Lock()
	if g.opened == nil {
		g.mu.Unlock()
		return c.Conn.Write(p)
	}
	defer g.mu.Unlock()
	if isDone(c.closed) {
		return 0, net.ErrClosed
	}
	if c.unsent == nil {
		g.stuck = append(g.stuck, c)
	}
	c.unsent = append(c.unsent, p...)
	return len(p), nil
}

func (c *gatedConn) Close() error {
	g := c.gate
	g.mu.Lock()
	defer g.mu.Unlock()
	if isDone(c.closed) {
		return net.ErrClosed
	}
	close(c.closed)
	if g.opened == nil {
		return c.Conn.Close()
	}
	g.stuck = append(g.stuck, c)
	return c.SetDeadline(time.Unix(1, 0)) // frees a reader without a packet being sent
}

func isDone(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}
