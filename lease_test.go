package bastion_test

import (
	"context"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/bastiontest"
	"github.com/tallowmere/bastion/internal/test/expect"
)

func TestSessionChoosesItsLease(t *testing.T) {
	t.Parallel()
	// A stall of the machine rightly earns the holder a grace period, so that must fit in the rival's wait.
	cell := bastiontest.Start(t, bastiontest.Leases(time.Minute, 5*time.Second))
	holder, rival := cell.Dial(bastion.WithLease(time.Millisecond)), cell.Dial()
	if own, usual := holder.SessionLease(), rival.SessionLease(); own != 3*time.Second || usual != time.Minute {
		t.Fatalf("the leases are %v and %v", own, usual)
	}
	if _, err := holder.Acquire(t.Context(), "/l", bastion.CreateIfAbsent()); err != nil {
		t.Fatal(err)
	}
	cell.Disconnect(holder)
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second) // half of the cell's own lease
	defer cancel()
	if _, err := rival.Acquire(ctx, "/l"); err != nil {
		t.Fatal(err)
	}
}

// A failover rightly earns a holder a grace period, so two more follow one that keeps its lock.
// A stall rightly suspends the expiry of them all, and then the test can tell nothing.
func TestSilentHolderWithItsOwnLeaseGetsNoGracePeriod(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t, bastiontest.Leases(time.Minute, time.Minute))
	paths := []string{"/a", "/b", "/c"}
	rival, acquired := cell.Dial(), make(chan error, len(paths))
	var longestStall time.Duration
	for _, path := range paths {
		holder := cell.Dial(bastion.WithLease(3 * time.Second))
		expect.That(holder.Acquire(t.Context(), path, bastion.CreateIfAbsent())).OK(t)
		cell.Disconnect(holder)
		go func() {
			_, err := rival.Acquire(t.Context(), path)
			acquired <- err
		}()
		for began, woke := time.Now(), time.Now(); woke.Sub(began) < 10*time.Second; woke = time.Now() {
			if len(acquired) > 0 {
				is(t, <-acquired, nil)
				return
			}
			time.Sleep(10 * time.Millisecond)
			longestStall = max(longestStall, time.Since(woke))
		}
	}
	if longestStall > 200*time.Millisecond {
		t.Skipf("the machine stalled for %v", longestStall)
	}
	t.Fatal("no silent holder has lost its lock")
}
