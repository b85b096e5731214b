package replica_test

import (
	"context"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/ops/admin"
	"github.com/tallowmere/bastion/internal/ops/diag"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/server/replica"
	"github.com/tallowmere/bastion/internal/test/testcell"
)

// awaitSlow returns the first record of a slow change for which ok is true, and the epoch of the master that has it.
func awaitSlow(ctx context.Context, t *testing.T, cell *testcell.Cell, ok func(*pb.SlowChange) bool) (*pb.SlowChange, uint64) {
	t.Helper()
	asker := &diag.Client{Addrs: strings.Split(cell.Addrs(), ","), Dial: wire.ConnectFrom(nil)}
	defer asker.Close()
	for {
		found, err := asker.Ask(ctx, &pb.Question{SlowWrites: true})
		must(t, err)
		all := slices.Concat(found.SlowWrites.RecentChanges, found.SlowWrites.WorstChanges)
		if i := slices.IndexFunc(all, ok); i >= 0 {
			return all[i], found.SlowWrites.Epoch
		}
		if !clock.Sleep(ctx, pb.Heartbeat) {
			t.Fatalf("it is not among %v", all)
		}
	}
}

func TestStalledDisksAreNamedAndALaterMasterStillKnows(t *testing.T) {
	const stall = 400 * time.Millisecond
	ctx, cell, c := start(t, replica.Config{ElectionTimeout: 3 * time.Second})
	var stalledUntil atomic.Int64
	stalling := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(errorfs.Op) error {
		time.Sleep(clock.Instant(stalledUntil.Load()).Sub(clock.Now()))
		return nil
	}))
	for i := range cell.Replicas {
		must(t, cell.Replicas[i].Close())
		cell.Configs[i] = replica.OnDisk(cell.Configs[i], stalling)
		must(t, cell.Restart(i))
		awaitWhole(t, cell)
	}
	_, err := c.Write(ctx, "/warm", nil)
	must(t, err)
	stalledUntil.Store(int64(clock.Now().Add(stall)))
	_, err = c.Write(ctx, "/stalled", nil)
	must(t, err)
	isIt := func(c *pb.SlowChange) bool { return c.Name == "/stalled" }
	seen, _ := awaitSlow(ctx, t, cell, isIt)
	if seen.Cause != "commit" && seen.Cause != "entry" || seen.SlowestSyncSeconds < seen.WaitedSeconds/4 {
		t.Errorf("the record is %v", seen)
	}

	// A replica that has lost even its disk hears of it too.
	status, err := cell.AwaitHealthy()
	must(t, err)
	next := slices.IndexFunc(status.Replicas, func(r bastion.ReplicaStatus) bool { return r.Name != status.Master })
	must(t, cell.Replicas[next].Close())
	must(t, os.RemoveAll(cell.Configs[next].Dir))
	must(t, cell.Restart(next))
	awaitWhole(t, cell)
	_, err = admin.Cell{Addrs: cell.Addrs()}.HandOver(ctx, cell.Configs[next].Name)
	must(t, err)
	if kept, epoch := awaitSlow(ctx, t, cell, isIt); kept.Epoch != seen.Epoch || epoch <= seen.Epoch || kept.WaitedSeconds != seen.WaitedSeconds {
		t.Errorf("the master of epoch %d has %v", epoch, kept)
	}
}
