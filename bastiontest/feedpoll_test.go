package bastiontest_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/bastiontest"
	"github.com/tallowmere/bastion/internal/test/expect"
)

// The cell answers a quiet feed only after a second. One that stood still would fall out of the record of changes.
func TestAQuietFeedThatIsPolledBrieflyMovesOn(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t, bastiontest.Leases(time.Minute, time.Minute))
	ctx, c := cell.Context(), cell.Dial()
	feed := c.Follow("/quiet", expect.That(c.Mkdir(ctx, "/quiet")).OK(t))
	for range 3 {
		for written := expect.That(c.Write(ctx, "/other", nil)).OK(t); feed.Revision() < written; {
			expect.Is(t, ctx.Err(), nil)
			briefly, cancel := context.WithTimeout(ctx, 10*time.Millisecond)
			_, err := feed.Next(briefly)
			cancel()
			expect.Is(t, err, bastion.ErrUnavailable)
		}
	}
	written := expect.That(c.Write(ctx, "/quiet/f", nil)).OK(t)
	expect.Equal(t, expect.That(feed.Next(ctx)).OK(t).Revision, written)
}

type meteredConn struct {
	net.Conn
	received *atomic.Int64
}

func (c meteredConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	c.received.Add(int64(n))
	return n, err
}

func TestAFeedThatIsPolledBrieflyIsSentAChangeOnce(t *testing.T) {
	t.Parallel()
	const size, polls = 100 << 10, 20
	cell := bastiontest.Start(t, bastiontest.Leases(time.Minute, time.Minute))
	var received atomic.Int64
	ctx := cell.Context()
	c := expect.That(bastion.Dial(ctx, cell.Addrs(), bastion.WithDialer(func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		if err != nil {
			return nil, err
		}
		return meteredConn{conn, &received}, nil
	}))).OK(t)
	defer c.Close()
	feed := c.Follow("/d", expect.That(c.Mkdir(ctx, "/d")).OK(t))
	expect.That(c.Write(ctx, "/d/first", nil)).OK(t)
	expect.That(feed.Next(ctx)).OK(t)
	for range polls {
		briefly, cancel := context.WithTimeout(ctx, 5*time.Millisecond)
		_, err := feed.Next(briefly)
		cancel()
		expect.Is(t, err, bastion.ErrUnavailable)
	}
	written := expect.That(c.Write(ctx, "/d/large", make([]byte, size))).OK(t)
	expect.Equal(t, expect.That(feed.Next(ctx)).OK(t).Revision, written)
	expect.That(c.Write(ctx, "/d/last", nil)).OK(t)
	expect.That(feed.Next(ctx)).OK(t)                 // which comes behind any copies
	if copies := received.Load() / size; copies > 2 { // a new connection may cost one
		t.Errorf("the change came %d times", copies)
	}
}
