package bastion_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/bastiontest"
)

func TestAnAcquireThatGivesUpSaysWhetherItsClaimWasSent(t *testing.T) {
	ctx, c, dir := dial(t)
	_, err := c.Acquire(ctx, dir)
	is(t, err, nil)
	waiting, giveUp := context.WithCancel(ctx)
	go func() {
		defer giveUp()
		for info, err := c.LockInfo(ctx, dir); err == nil && len(info.Waiters) == 0; info, err = c.LockInfo(ctx, dir) {
			time.Sleep(time.Millisecond)
		}
	}()
	_, err = c.Acquire(waiting, dir)
	is(t, err, bastion.ErrUnavailable)
	is(t, err, bastion.ErrUnknownOutcome)
	is(t, err, context.Canceled)

	_, err = c.Acquire(waiting, dir)
	is(t, err, bastion.ErrUnavailable)
	equal(t, errors.Is(err, bastion.ErrUnknownOutcome), false)
}

// The cell may have granted the claim meanwhile, and then its lock-delay keeps others out.
func TestAnAcquireThatEndsWithItsSessionSaysWhetherItsClaimWasSent(t *testing.T) {
	t.Parallel()
	// A stall of the machine can cause a failover, which rightly earns the waiter a grace period. That must fit in Expire's wait.
	cell := bastiontest.Start(t, bastiontest.Leases(time.Minute, 10*time.Second))
	ctx, holder := cell.Context(), cell.Dial()
	for path, ending := range map[string]struct {
		end  func(*bastion.Client)
		want error
	}{
		"/expired": {cell.Expire, bastion.ErrExpired},
		"/closed":  {func(c *bastion.Client) { _ = c.Close() }, bastion.ErrClosed},
	} {
		_, err := holder.Acquire(ctx, path, bastion.CreateIfAbsent())
		is(t, err, nil)
		waiter, result := cell.Dial(bastion.WithLease(5*time.Second)), make(chan error)
		go func() {
			_, err := waiter.Acquire(ctx, path)
			result <- err
		}()
		for info, err := holder.LockInfo(ctx, path); err == nil && len(info.Waiters) == 0; info, err = holder.LockInfo(ctx, path) {
			time.Sleep(time.Millisecond)
		}
		ending.end(waiter)
		err = <-result
		is(t, err, ending.want)
		is(t, err, bastion.ErrUnknownOutcome)

		_, err = waiter.Acquire(ctx, path)
		is(t, err, ending.want)
		equal(t, errors.Is(err, bastion.ErrUnknownOutcome), false)
	}
}

// A lastMoment is a context whose deadline is always a nanosecond away.
type lastMoment struct{ context.Context }

func (lastMoment) Deadline() (time.Time, bool) { return time.Now().Add(time.Nanosecond), true }

// A proxy sheds a write that has waited there for half of the time that its caller had left.
// Acquire waits until its context ends, so the write that creates its file must not be shed.
func TestAcquireThatCreatesItsFileIsNotShed(t *testing.T) {
	ctx, c, dir := dial(t)
	hurried := lastMoment{ctx}
	var busy sync.WaitGroup
	for i := range 16 { // so that calls queue at the proxy
		busy.Go(func() {
			for j := range 20 {
				if _, err := c.Acquire(hurried, fmt.Sprint(dir, "/", i, "-", j), bastion.CreateIfAbsent()); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	busy.Wait()
}
