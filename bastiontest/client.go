package bastiontest

import (
	"context"
	"errors"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/ops/diag"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	pollEvery = 10 * time.Millisecond
	farewell  = 100 * time.Millisecond // the cell may be stopped, and is about to be deleted
)

// Dial opens a session that lasts, at most, until the end of the test. It is an
// administrator's, unless bastion.WithPrincipal says otherwise.
func (c *Cell) Dial(opts ...bastion.Option) *bastion.Client {
	c.t.Helper()
	gate := &connGate{}
	client, err := bastion.Dial(c.Context(), c.Addrs(), append(slices.Clip(opts), bastion.WithDialer(gate.dial))...)
	c.must(err)
	c.connGates[client] = gate
	c.t.Cleanup(func() {
		ctx, cancel := context.WithTimeout(context.Background(), farewell)
		defer cancel()
		_ = client.Shutdown(ctx)
	})
	return client
}

// Disconnect cuts a client off from the cell, until Reconnect. After a session
// lease it is in jeopardy, and a moment later the cell expires it.
func (c *Cell) Disconnect(client *bastion.Client) {
	c.t.Helper()
	c.connGate(client).set(true)
}

// Reconnect undoes Disconnect.
func (c *Cell) Reconnect(client *bastion.Client) {
	c.t.Helper()
	c.connGate(client).set(false)
}

// Expire makes a client lose its session, as any does: by a lease of silence.
// When it returns the cell has taken away the client's locks and ephemeral
// files, and the client knows.
func (c *Cell) Expire(client *bastion.Client) {
	c.t.Helper()
	c.Disconnect(client)
	ctx, master := c.Context(), &diag.Client{Addrs: strings.Split(c.Addrs(), ","), Dial: wire.DialerFrom(nil)}
	defer master.Close()
	var err error
	for err == nil {
		clock.Sleep(ctx, pollEvery)
		_, err = master.Ask(ctx, &pb.Question{Session: client.ID()})
	}
	if !errors.Is(err, bastion.ErrNotFound) {
		c.must(err)
	}
	c.Reconnect(client)
	<-client.Done() // at the latest, when its grace period ends
}

func (c *Cell) connGate(client *bastion.Client) *connGate {
	c.t.Helper()
	if c.connGates[client] == nil {
		c.t.Fatal("bastiontest: that client did not come from this cell's Dial")
	}
	return c.connGates[client]
}

// A connGate is one client's way to the cell.
type connGate struct {
	mu    sync.Mutex
	cut   bool
	conns []net.Conn // made since it was last cut
}

func (g *connGate) dial(ctx context.Context, addr string) (net.Conn, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.cut {
		return nil, errors.New("disconnected by the test")
	}
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	if err == nil {
		g.conns = append(g.conns, conn)
	}
	return conn, err
}

func (g *connGate) set(cut bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.cut = cut
	if cut {
		for _, conn := range g.conns {
			_ = conn.Close() // the client may have already
		}
		g.conns = nil
	}
}
