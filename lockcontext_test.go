package bastion_test

import (
	"context"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/bastiontest"
	"github.com/tallowmere/bastion/internal/test/expect"
)

// hold takes a lock, and returns it with a context for its work.
func hold(ctx context.Context, t *testing.T, c *bastion.Client, path string) (*bastion.Lock, context.Context) {
	t.Helper()
	lock := expect.That(c.Acquire(ctx, path, bastion.CreateIfAbsent())).OK(t)
	held, cancel := lock.Context(ctx)
	t.Cleanup(cancel)
	is(t, held.Err(), nil)
	return lock, held
}

func TestLockContextEndsWithItsLockAndNoOther(t *testing.T) {
	ctx, c, dir := dial(t)
	outer, underOuter := hold(ctx, t, c, dir+"/outer")
	_, underBoth := hold(underOuter, t, c, dir+"/inner")
	_, apart := hold(ctx, t, c, dir+"/apart")

	is(t, outer.Release(ctx), nil)
	is(t, context.Cause(underOuter), bastion.ErrReleased)
	is(t, context.Cause(underBoth), bastion.ErrReleased)
	is(t, apart.Err(), nil)
	late, cancel := outer.Context(ctx)
	defer cancel()
	is(t, context.Cause(late), bastion.ErrReleased)
	expect.Eventually(t, "the ended contexts are forgotten", func() bool { return c.LocksWithContexts() == 1 })

	_, nested := hold(apart, t, c, dir+"/nested")
	is(t, c.Close(), nil)
	is(t, context.Cause(apart), bastion.ErrClosed)
	is(t, context.Cause(nested), bastion.ErrClosed)
}

func TestLockContextEndsInJeopardyAndANewOneFollows(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t, bastiontest.Leases(5*time.Second, time.Minute))
	ctx, c := cell.Context(), cell.Dial()
	lock, held := hold(ctx, t, c, "/l")
	time.Sleep(6 * time.Second) // past the lease that it began under
	is(t, held.Err(), nil)

	cell.Stop()
	<-held.Done()
	is(t, context.Cause(held), bastion.ErrJeopardy)
	cell.Restart()
	expect.Eventually(t, "the session is safe again", func() bool { return lock.Err() == nil })
	again, cancel := lock.Context(ctx)
	defer cancel()
	is(t, again.Err(), nil)
	is(t, held.Err(), context.Canceled)
}

// In a process that has just woken, the application can run before any of the client's timers.
func TestLockContextNeedsNoTimerToEnd(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t)
	ctx, c, successor := cell.Context(), cell.Dial(), cell.Dial()
	_, askedErr := hold(ctx, t, c, "/a")
	_, askedDone := hold(ctx, t, c, "/b")

	defer c.Freeze()()
	expect.That(successor.Acquire(ctx, "/a")).OK(t)
	is(t, askedErr.Err(), context.Canceled)
	select {
	case <-askedDone.Done():
	default:
		t.Error("the lock has moved, and Done is not closed")
	}
}
