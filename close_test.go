package bastion_test

import (
	"context"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/bastiontest"
	"github.com/tallowmere/bastion/internal/test/expect"
	"github.com/tallowmere/bastion/internal/test/testcell"
)

// cutOffHolder returns a client that holds the lock /l and cannot reach the cell.
func cutOffHolder(t *testing.T, cell *bastiontest.Cell) *bastion.Client {
	c := cell.Dial()
	expect.That(c.Acquire(cell.Context(), "/l", bastion.CreateIfAbsent())).OK(t)
	cell.Disconnect(c)
	return c
}

func TestSecondCloseWaitsForTheFirst(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t, bastiontest.Leases(time.Minute, time.Minute))
	ctx, c := cell.Context(), cutOffHolder(t, cell)
	results := make(chan error, 2)
	for range cap(results) {
		go func() { results <- c.Shutdown(ctx) }()
	}
	<-c.Done()
	select {
	case err := <-results:
		t.Fatalf("Shutdown returned %v though the cell has heard nothing", err)
	case <-time.After(200 * time.Millisecond):
	}

	cell.Reconnect(c)
	is(t, <-results, nil)
	is(t, <-results, nil)
	expect.That(cell.Dial().TryAcquire(ctx, "/l")).OK(t)
	is(t, c.Close(), nil)
}

func TestNoCloseSucceedsUnlessTheCellConfirmedOne(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t, bastiontest.Leases(time.Minute, time.Minute))
	ctx, c := cell.Context(), cutOffHolder(t, cell)
	patient := make(chan error, 1)
	go func() { patient <- c.Shutdown(ctx) }()
	<-c.Done()

	impatient, cancel := context.WithCancel(ctx)
	cancel()
	is(t, c.Shutdown(impatient), context.Canceled)
	is(t, <-patient, bastion.ErrUnavailable)
	is(t, c.Close(), bastion.ErrUnavailable)
}

func TestCloseFailsIfTheGracePeriodEndsFirst(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t)
	is(t, cutOffHolder(t, cell).Shutdown(cell.Context()), bastion.ErrUnavailable)
}

// The cell grants so many claims, and ends a session that has them, over several log entries.
func TestThousandsOfSharedLocksAreGrantedAndThenClosed(t *testing.T) {
	t.Parallel()
	// No expiry can do the work of the close.
	grantAndCloseSharedLocks(t, bastiontest.Start(t, bastiontest.Leases(time.Minute, time.Minute)))
}

func TestThousandsOfSharedLocksHoldUpNoRenewal(t *testing.T) {
	testcell.InMemory(t)
	grantAndCloseSharedLocks(t, bastiontest.Start(t))
}

func grantAndCloseSharedLocks(t *testing.T, cell *bastiontest.Cell) {
	const claims = 1500
	ctx, writer, reader := cell.Context(), cell.Dial(), cell.Dial()
	held := expect.That(writer.Acquire(ctx, "/l", bastion.CreateIfAbsent())).OK(t)
	results := make(chan error, claims)
	for range claims {
		go func() { results <- errOf(reader.Acquire(ctx, "/l", bastion.Shared())) }()
	}
	for len(expect.That(writer.LockInfo(ctx, "/l")).OK(t).Waiters) < claims {
		time.Sleep(10 * time.Millisecond)
	}
	is(t, held.Release(ctx), nil)
	for range claims {
		is(t, <-results, nil)
	}
	is(t, reader.Shutdown(ctx), nil)
	expect.That(writer.TryAcquire(ctx, "/l")).OK(t)
}
