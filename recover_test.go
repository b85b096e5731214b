package bastion_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/bastiontest"
	"github.com/tallowmere/bastion/internal/test/expect"
	"github.com/tallowmere/bastion/internal/test/testcell"
)

func TestRecoverSharesOneSessionThatHasNoLockAndEndsWithTheClient(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t)
	ctx, c := cell.Context(), cell.Dial()
	equal(t, expect.That(c.Recover(ctx)).OK(t) == c, true)
	lock := expect.That(c.Acquire(ctx, "/lock", bastion.CreateIfAbsent())).OK(t)
	cell.Expire(c)

	var sessions [8]*bastion.Client
	var callers sync.WaitGroup
	for i := range sessions {
		callers.Go(func() { sessions[i], _ = c.Recover(ctx) })
	}
	callers.Wait()
	next := c.Current(ctx)
	is(t, next.Err(), nil)
	for _, session := range sessions {
		equal(t, session == next, true)
	}
	is(t, lock.Err(), bastion.ErrExpired)
	expect.That(cell.Dial().TryAcquire(ctx, "/lock")).OK(t)

	is(t, c.Close(), nil)
	is(t, next.Err(), bastion.ErrClosed)
	expect.That(c.Recover(ctx)).Fails(t, bastion.ErrClosed)
}

func TestInAnOutageCurrentFailsAndRecoverWaitsUntilTheClientIsClosed(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t)
	ctx, c := cell.Context(), cell.Dial()
	expect.That(c.Stat(ctx, "/")).OK(t)
	cell.Disconnect(c)
	c.Expire()
	result := make(chan error)
	go func() {
		_, err := c.Recover(ctx)
		result <- err
	}()
	expect.That(c.Current(ctx).Stat(ctx, "/")).Fails(t, bastion.ErrExpired)
	is(t, c.Close(), nil)
	is(t, <-result, bastion.ErrClosed)
}

func TestRecoverBacksOffWhenSessionsKeepExpiring(t *testing.T) {
	t.Parallel()
	var backoff time.Duration
	var seconds []float64
	for _, sinceLast := range []time.Duration{time.Hour, 0, time.Second, time.Minute, 0, 0, 0, time.Hour} {
		backoff = bastion.NextBackoff(backoff, sinceLast)
		seconds = append(seconds, backoff.Seconds())
	}
	expect.Equal(t, seconds, []float64{1, 2, 4, 8, 16, 32, 32, 1})

	cell := bastiontest.Start(t)
	ctx, c, began := cell.Context(), cell.Dial(), time.Now()
	for range 2 {
		c.Current(ctx).Expire()
		expect.That(c.Recover(ctx)).OK(t)
	}
	equal(t, time.Since(began) >= (time.Second+2*time.Second)/4, true)
}

func TestRecoverKeepsToItsCell(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), testcell.Timeout)
	defer cancel()
	r, other := &router{}, namedCell(t, "prod")
	r.routes.Store("a:1", namedCell(t, "prod"))
	c := expect.That(bastion.Dial(ctx, "a:1", bastion.WithDialer(r.dial))).OK(t)
	defer c.Close()
	c.Expire()
	r.routes.Store("a:1", other)
	expect.That(c.Recover(ctx)).Fails(t, bastion.ErrInvalid)
}
