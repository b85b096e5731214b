package coord_test

import (
	"bytes"
	"context"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/bastiontest"
	"github.com/tallowmere/bastion/internal/test/expect"
)

// A deafConn hears nothing from when it sends the record of a pass until it is told to.
type deafConn struct {
	net.Conn
	passing context.Context
	pass    context.CancelFunc
	hears   <-chan struct{}
}

func (c deafConn) Write(b []byte) (int, error) {
	if bytes.Contains(b, []byte("/confirmed.")) && !bytes.Contains(b, []byte("/gate")) {
		c.pass()
	}
	return c.Conn.Write(b)
}

func (c deafConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if c.passing.Err() != nil {
		<-c.hears
	}
	return n, err
}

func TestAPartyWhosePassWasInDoubtCountsOnce(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t, bastiontest.Leases(time.Minute, time.Minute))
	ctx, b := cell.Context(), barrierOf(2, cell.Dial())
	first, giveUp := context.WithCancel(ctx)
	defer giveUp()
	returned := make(chan struct{})
	dial := func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		if err != nil {
			return nil, err
		}
		return deafConn{conn, first, giveUp, returned}, nil
	}
	a := barrierOf(2, expect.That(bastion.Dial(ctx, cell.Addrs(), bastion.WithDialer(dial))).OK(t))
	defer a.Client.Close()

	other := startWaiting(ctx, b, "b")
	err := a.Wait(first, "a")
	again := a.Wait(first, "a")
	close(returned)
	expect.Is(t, err, bastion.ErrUnknownOutcome)
	expect.Is(t, <-other, nil)
	isConfirmation := func(name string) bool { return strings.HasPrefix(name, "confirmed.") }
	for slices.ContainsFunc(expect.That(b.Client.List(ctx, dir)).OK(t).Names(), isConfirmation) {
		expect.Is(t, ctx.Err(), nil)
		time.Sleep(5 * time.Millisecond)
	}

	expect.Is(t, a.Wait(cancelledAfter(ctx, 30*time.Second), "a"), nil)
	expect.Is(t, again, bastion.ErrUnknownOutcome)
	expectHeld(t, a, "a")
	expectHeld(t, b, "b")
}

func TestAGateThatOpensAfterItsWriterGaveUpLetsTheOthersGo(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t)
	ctx, a := cell.Context(), cell.Dial()
	expect.That(a.Write(ctx, dir+"/gate", nil, bastion.Parents())).OK(t) // from now on, a write of it changes no listing
	expect.That(a.Commit(ctx, bastion.OpCreateSequential(dir+"/a+", nil, bastion.Ephemeral()))).OK(t)
	other := startWaiting(ctx, barrierOf(2, cell.Dial()), "b")
	awaitChildren(t, cell, 4)          // with b's ticket and confirmation
	time.Sleep(200 * time.Millisecond) // for b to fall asleep
	last := strings.TrimPrefix(expect.That(a.List(ctx, dir)).OK(t).Names()[1], "b+")
	expect.That(a.Write(ctx, dir+"/gate", []byte(last))).OK(t)
	expect.Is(t, <-other, nil)
}
