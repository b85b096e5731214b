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
	"github.com/tallowmere/bastion/internal/inquiry"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/wire"
)

const (
	pollEvery = 10 * time.Millisecond
	farewell  = 100 * time.Millisecond // the cell may be stopped, and is about to be deleted
)

// Dial opens a session that lasts, at most, until the end of the test. It is an
// administrator's, unless bastion.WithPrincipal says otherwise.
func (c *Cell) Dial(opts ...bastion.Option) *bastion.Client {
	c.t.Helper()
	line := &tether{}
	client, err := bastion.Dial(c.Context(), c.Addrs(), append(slices.Clip(opts), bastion.WithDialer(line.dial))...)
	c.must(err)
	c.tethers[client] = line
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
	c.tether(client).set(true)
}

// Reconnect undoes Disconnect.
func (c *Cell) Reconnect(client *bastion.Client) {
	c.t.Helper()
	c.tether(client).set(false)
}

// Expire makes a client lose its session, as any does: by a lease of silence.
// When it returns the cell has taken away the client's locks and ephemeral
// files, and the client knows.
func (c *Cell) Expire(client *bastion.Client) {
	c.t.Helper()
	c.Disconnect(client)
	ctx, master := c.Context(), &inquiry.Line{Addrs: strings.Split(c.Addrs(), ","), Dial: wire.DialerFrom(nil)}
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

func (c *Cell) tether(client *bastion.Client) *tether {
	c.t.Helper()
	if c.tethers[client] == nil {
		c.t.Fatal("bastiontest: that client did not come from this cell's Dial")
	}
	return c.tethers[client]
}

// A tether is one client's way to the cell.
type tether struct {
	mu    sync.Mutex
	cut   bool
	conns []net.Conn // made since it was last cut
}

func (t *tether) dial(ctx context.Context, addr string) (net.Conn, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.cut {
		return nil, errors.New("disconnected by the test")
	}
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	if err == nil {
		t.conns = append(t.conns, conn)
	}
	return conn, err
}

func (t *tether) set(cut bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.cut = cut; cut {
		for _, conn := range t.conns {
			_ = conn.Close() // the client may have already
		}
		t.conns = nil
	}
}
