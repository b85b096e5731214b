package main

import (
	"testing"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/bastiontest"
	"github.com/tallowmere/bastion/internal/test/expect"
)

// The lock comes free, and is granted, while the waiter is cut off and its time runs out.
func TestLockThatWaitsIsNotCalledBusyOnAnOldAnswer(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t, bastiontest.Leases(time.Minute, time.Minute))
	ctx, holder, conn := cell.Context(), cell.Dial(), &connector{timeout: timeout}
	for wait := time.Second; ; wait *= 2 { // a slow machine may not cut it off in time
		want, waiter := claim{path: "/" + wait.String(), wait: wait}, cell.Dial()
		held := expect.That(holder.Acquire(ctx, want.path, bastion.CreateIfAbsent())).OK(t)
		began, result := time.Now(), make(chan error, 1)
		go func() {
			_, err := conn.acquire(ctx, waiter, want)
			result <- err
		}()
		expect.Eventually(t, "it waits", func() bool {
			return len(result) > 0 || len(expect.That(holder.LockInfo(ctx, want.path)).OK(t).Waiters) > 0
		})
		cell.Disconnect(waiter)
		expect.Is(t, held.Release(ctx), nil)
		inTime := time.Since(began) < wait
		time.Sleep(wait)
		cell.Reconnect(waiter)
		if err := <-result; inTime {
			if err != nil {
				t.Errorf("of a lock that had been granted to it, it says: %v", err)
			}
			return
		}
	}
}
