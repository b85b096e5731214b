package bastion_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"net"
	"sync/atomic"
	"testing"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/bastiontest"
	"github.com/tallowmere/bastion/internal/test/expect"
)

// A measuredConn notes whether one write was ever of a given size.
type measuredConn struct {
	net.Conn
	size    int
	reached *atomic.Bool
}

func (c measuredConn) Write(p []byte) (int, error) {
	if len(p) >= c.size {
		c.reached.Store(true)
	}
	return c.Conn.Write(p)
}

func TestAClientWithAShortLeaseWritesALargeFileInFragments(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t) // whose leases are short
	ctx, contents := cell.Context(), make([]byte, 200_000)
	_, _ = rand.Read(contents)
	var sentWhole atomic.Bool
	c := expect.That(bastion.Dial(ctx, cell.Addrs(), bastion.WithDialer(func(ctx context.Context, addr string) (net.Conn, error) {
		nc, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		return measuredConn{nc, len(contents), &sentWhole}, err
	}))).OK(t)
	defer c.Close()
	expect.That(c.Write(ctx, "/f", contents)).OK(t)
	equal(t, sentWhole.Load(), false)
	equal(t, bytes.Equal(expect.That(cell.Dial().Read(ctx, "/f")).OK(t).Bytes(), contents), true)
}
