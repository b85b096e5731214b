package bastion_test

import (
	"context"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/bastiontest"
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
