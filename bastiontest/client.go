package bastiontest

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/wire"
)

const (
	pollEvery = 10 * time.Millisecond
	farewell  = 100 * time.Millisecond // the cell may be stopped, and is about to be deleted
)

// Dial opens a session that lasts, at most, until the end of the test.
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

// Expire makes a connected client lose its session, by the only means there is:
// a lease of silence. When it returns the cell has taken away the client's locks
// and ephemeral files, and the client knows.
func (c *Cell) Expire(client *bastion.Client) {
	c.t.Helper()
	ctx := c.Context()
	// A session's end shows only in what it held, so give it something to hold.
	token, err := client.TryAcquire(ctx, "/", bastion.Shared())
	c.must(err)
	c.Disconnect(client)

	witness := c.Dial()
	for err == nil {
		wire.Sleep(ctx, pollEvery)
		err = witness.Check(ctx, token.Sequencer())
	}
	if !errors.Is(err, bastion.ErrStale) {
		c.must(err)
	}
	c.must(witness.Close())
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
