package bastion_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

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

// A slowConn is read at 64 KB/s.
type slowConn struct{ net.Conn }

func (c slowConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p[:min(len(p), 2000)])
	time.Sleep(time.Duration(n) * time.Second / 64_000)
	return n, err
}

// The answer takes 4 s to arrive, and the lease is 3 s.
func TestAClientReadsAFileThatTakesLongerThanItsLease(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t, bastiontest.Leases(3*time.Second, time.Minute))
	ctx, contents := cell.Context(), make([]byte, 256<<10)
	_, _ = rand.Read(contents)
	expect.That(cell.Dial().Write(ctx, "/f", contents)).OK(t)
	c := expect.That(bastion.Dial(ctx, cell.Addrs(), bastion.WithDialer(func(ctx context.Context, addr string) (net.Conn, error) {
		nc, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		return slowConn{nc}, err
	}))).OK(t)
	defer c.Close()
	f, err := c.Read(ctx, "/f")
	for errors.Is(err, bastion.ErrJeopardy) && ctx.Err() == nil { // on a machine that stalls
		time.Sleep(100 * time.Millisecond)
		f, err = c.Read(ctx, "/f")
	}
	if err != nil {
		t.Fatal(err)
	}
	equal(t, bytes.Equal(f.Bytes(), contents), true)
}
