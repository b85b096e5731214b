package admin

import (
	"errors"
	"testing"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/server/replica"
	"github.com/tallowmere/bastion/internal/test/testcell"
)

func TestSecondRollWaitsForTheFirst(t *testing.T) {
	t.Parallel()
	cell, err := testcell.Start(3, replica.Config{})
	must(t, err)
	t.Cleanup(func() { must(t, cell.Close()) })
	c, first, second := Cell{Addrs: cell.Addrs()}, NewClaim(), NewClaim()
	defer first.Release()
	defer second.Release()
	must(t, first.Take(withLongTimeout(t), c))
	must(t, cell.Replicas[0].Close())
	must(t, cell.Restart(0))
	status, err := cell.AwaitHealthy()
	must(t, err)
	if _, isRefused := errors.AsType[*pb.Error](second.attempt(t.Context(), c, status)); !isRefused {
		t.Error("both rolls may restart a replica")
	}
	must(t, first.Take(withLongTimeout(t), c))
	first.Release()
	must(t, second.Take(withLongTimeout(t), c))
}

func TestRollGoesByAStatusFromAfterItsClaims(t *testing.T) {
	whole := bastion.Status{Master: "r1", Replicas: []bastion.ReplicaStatus{{Name: "r1", State: "master"}}}
	take := NewClaim().taking(t.Context(), Cell{})
	for i, status := range []bastion.Status{whole, {}, whole} {
		if !isTransient(take(status)) {
			t.Fatalf("the roll goes on at status %d", i)
		}
	}
	must(t, take(whole))
}
