package replica_test

import (
	"context"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/ops/admin"
	"github.com/tallowmere/bastion/internal/server/replica"
)

func TestMasterWhoseLoopIsStuckIsReplaced(t *testing.T) {
	ctx, cell, c := start(t, replica.Config{})
	_, err := admin.Cell{Addrs: cell.Addrs()}.HandOver(ctx, "r0")
	must(t, err)
	defer cell.Replicas[0].HoldLoop()()
	ctx, cancel := context.WithTimeout(ctx, 20*time.Second)
	defer cancel()
	_, err = c.Write(ctx, "/f", nil)
	must(t, err)
}

// The election timeout is also for how long a loop may be held, so here nothing depends on the machine's speed.
func TestFollowerWhoseLoopIsBusyStillHelpsToCommit(t *testing.T) {
	const patience = 3 * time.Second
	ctx, cell, _ := start(t, replica.Config{ElectionTimeout: patience})
	_, err := admin.Cell{Addrs: cell.Addrs()}.HandOver(ctx, "r0")
	must(t, err)
	_, err = cell.Await(func(s bastion.Status) bool { return s.Master == "r0" })
	must(t, err)
	awaitWhole(t, cell)
	defer cell.Replicas[1].HoldLoop()()
	defer cell.Replicas[2].HoldLoop()()
	master := cell.Replicas[0]
	for began, from := time.Now(), master.Applied(); master.Applied() < from+3; time.Sleep(time.Millisecond) { // audits, if nothing else
		if time.Since(began) > patience {
			t.Fatal("nothing was committed")
		}
	}
}
