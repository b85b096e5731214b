package coord_test

import (
	"bytes"
	"context"
	"net"
	"sync/atomic"
	"testing"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/bastiontest"
	"github.com/tallowmere/bastion/coord"
	"github.com/tallowmere/bastion/internal/test/expect"
)

// A tap calls a function before each write to the connections that it has dialled.
type tap struct{ beforeWrite atomic.Pointer[func([]byte)] }

type tappedConn struct {
	net.Conn
	tap *tap
}

func (p *tap) dial(ctx context.Context, addr string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	return tappedConn{conn, p}, nil
}

func (c tappedConn) Write(b []byte) (int, error) {
	if hook := c.tap.beforeWrite.Load(); hook != nil {
		(*hook)(b)
	}
	return c.Conn.Write(b)
}

// cutShort calls Done, and ends its context just as a request that matches is being sent.
func (p *tap) cutShort(ctx context.Context, matches func([]byte) bool, item *coord.Item, steps ...bastion.Op) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	returned := make(chan struct{})
	defer close(returned)
	hook := func(b []byte) {
		if matches(b) {
			cancel()
			<-returned
		}
	}
	p.beforeWrite.Store(&hook)
	return item.Done(ctx, steps...)
}

func isRemoval(b []byte) bool { return bytes.Contains(b, []byte("+taken")) }

func TestDonePutsBackARewrittenItemAfterItsCallerHasGone(t *testing.T) {
	t.Parallel()
	var link tap
	cell := bastiontest.Start(t)
	ctx := cell.Context()
	c := expect.That(bastion.Dial(ctx, cell.Addrs(), bastion.WithDialer(link.dial))).OK(t)
	defer c.Close()
	q := coord.Queue{Client: c, Dir: dir}
	path := expect.That(q.Put(ctx, []byte("a"))).OK(t)
	item := expect.That(q.Take(ctx)).OK(t)
	expect.That(c.Write(ctx, path, []byte("b"))).OK(t)

	isCheck := func(b []byte) bool { return bytes.Contains(b, []byte(path)) && !isRemoval(b) }
	expect.Is(t, link.cutShort(ctx, isCheck, item), bastion.ErrConflict)
	expect.Equal(t, string(expect.That(q.Take(ctx)).OK(t).Data), "b")
}

func TestRepeatedDoneReturnsTheOutcomeOfTheFirst(t *testing.T) {
	t.Parallel()
	var link tap
	cell := bastiontest.Start(t)
	ctx := cell.Context()
	c := expect.That(bastion.Dial(ctx, cell.Addrs(), bastion.WithDialer(link.dial))).OK(t)
	defer c.Close()
	q := coord.Queue{Client: c, Dir: dir}
	expect.That(q.Put(ctx, nil)).OK(t)
	item := expect.That(q.Take(ctx)).OK(t)

	expect.Is(t, link.cutShort(ctx, isRemoval, item, bastion.OpAdd("/sum", 1)), bastion.ErrUnknownOutcome)
	expect.Is(t, item.Done(ctx, bastion.OpAdd("/sum", 2)), bastion.ErrConflict)
	expect.Is(t, item.Done(ctx, bastion.OpAdd("/sum", 1)), nil)
	expect.Is(t, item.Done(ctx, bastion.OpAdd("/sum", 1)), bastion.ErrConflict)
	expect.Equal(t, expect.That(c.Add(ctx, "/sum", 10)).OK(t), 11) // unlike a read, this waits through a jeopardy
}
