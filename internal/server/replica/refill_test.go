package replica_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/server/replica"
	"github.com/tallowmere/bastion/internal/test/testcell"
)

// startWithLargeLaggard returns a cell whose last replica is down, needs a snapshot, and has a state of over half of its memory.
func startWithLargeLaggard(t *testing.T) (context.Context, *testcell.Cell) {
	ctx, cell, c := startWith(t, 3, replica.Config{LogBytes: 64 << 10})
	for dir := range 10 {
		var ops []bastion.Op
		for i := range 100 {
			ops = append(ops, bastion.OpWrite(fmt.Sprint("/", dir, strings.Repeat("n", 200), i), make([]byte, 200)))
		}
		_, err := c.Commit(ctx, ops...)
		must(t, err)
	}
	_, err := c.Commit(ctx, bastion.OpWrite("/small", []byte(smallContents)), bastion.OpWrite("/f", []byte(trueContents)))
	must(t, err)
	for _, r := range cell.Replicas {
		awaitStored(ctx, t, r)
	}
	must(t, cell.Replicas[2].Close())
	for range 40 { // so that the log is cut
		_, err := c.Write(ctx, "/filler", make([]byte, 200<<10))
		must(t, err)
	}
	awaitCutLogs(ctx, t, cell.Replicas[:2]...)
	cell.Configs[2].MemoryBytes = 1 << 20
	must(t, c.Close())
	return ctx, cell
}

func TestSnapshotIsNotLoadedBesideTheOldState(t *testing.T) {
	ctx, cell := startWithLargeLaggard(t)
	var running atomic.Pointer[replica.Replica]
	var held atomic.Int64 // by the running replica's state, while the snapshot's records were being written
	held.Store(-1)
	isStagedTable := regexp.MustCompile(`store-3/.*\.sst$`).MatchString // the second store is the empty one
	cell.Configs[2] = replica.OnDisk(cell.Configs[2], errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if r := running.Load(); r != nil && op.Kind == errorfs.OpCreate && isStagedTable(op.Path) {
			held.CompareAndSwap(-1, int64(r.StateMemory()))
		}
		return nil
	})))
	must(t, cell.Restart(2))
	r := cell.Replicas[2]
	running.Store(r)
	awaitFiller(ctx, t, r)
	if old := held.Load(); old < 0 || int(old)+r.StateMemory() > cell.Configs[2].MemoryBytes {
		t.Errorf("its two states took %d and %d bytes of %d", old, r.StateMemory(), cell.Configs[2].MemoryBytes)
	}
}

func awaitFiller(ctx context.Context, t *testing.T, r *replica.Replica) {
	t.Helper()
	for stored := []byte(nil); stored == nil; time.Sleep(10 * time.Millisecond) {
		must(t, errors.Join(ctx.Err(), r.Err()))
		stored, _ = r.Stored([]byte(nodeKind + "/filler"))
	}
}

// Whatever a power cut leaves must open undamaged, and still refuse every log that the replica refused before.
func TestPowerCutAtEverySyncOfADropAndARefill(t *testing.T) {
	ctx, cell, c := startWith(t, 3, replica.Config{LogBytes: 64 << 10})
	mem := vfs.NewCrashableMem()
	cfg := cell.Configs[2]
	must(t, cell.Replicas[2].Close())
	cell.Configs[2] = replica.OnDisk(cfg, mem)
	must(t, cell.Restart(2))
	awaitWhole(t, cell)
	must(t, cell.Replicas[2].Close())
	before, err := replica.Inspect(cell.Configs[2])
	must(t, err)
	// The others cut their logs only once their stores have been flushed, which takes longer on a busy machine.
	isCut := func(written uint64) bool {
		return max(cell.Replicas[0].LogBytes(), cell.Replicas[1].LogBytes()) < written*9/10
	}
	for written := uint64(0); written < 800<<10 || !isCut(written); written += 20 << 10 {
		_, err := c.Write(ctx, "/filler", make([]byte, 20<<10))
		must(t, err)
	}

	var mu sync.Mutex
	var survivors []*vfs.MemFS
	rng := rand.New(rand.NewPCG(1, 2))
	cell.Configs[2] = replica.OnDisk(cfg, errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		if op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData {
			for _, percent := range []int{0, 50, 100} {
				survivors = append(survivors, mem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: rng}))
			}
		}
		return nil
	})))
	must(t, cell.Restart(2))
	awaitFiller(ctx, t, cell.Replicas[2])
	must(t, cell.Replicas[2].Close())

	empty := 0
	for i, left := range survivors {
		found, err := replica.Inspect(replica.OnDisk(cfg, left))
		must(t, err)
		var meta pb.PeerIdentity
		must(t, meta.UnmarshalVT(found.Meta))
		end := max(found.Position.Index, found.BaseIndex+uint64(len(found.Entries)), meta.FloorIndex)
		if meta.Lost || end < before.BaseIndex+uint64(len(before.Entries)) || found.HardState.GetTerm() < before.HardState.GetTerm() {
			t.Fatalf("power cut %d leaves %v, in term %d, and a log that ends at %d", i, &meta, found.HardState.GetTerm(), end)
		}
		if found.Position.Index == 0 {
			empty++
		}
	}
	if empty == 0 {
		t.Errorf("none of %d power cuts found the state dropped", len(survivors))
	}
}

func TestSnapshotWhoseConnectionBreaksIsResumed(t *testing.T) {
	ctx, cell, c := startWith(t, 3, replica.Config{LogBytes: 64 << 10, ElectionTimeout: time.Second})
	must(t, cell.Replicas[2].Close())
	for i := range 25 {
		var ops []bastion.Op
		for j := range 4 {
			ops = append(ops, bastion.OpWrite(fmt.Sprint("/", i, "-", j), make([]byte, 200<<10)))
		}
		_, err := c.Commit(ctx, ops...)
		must(t, err)
	}
	_, err := c.Write(ctx, "/filler", make([]byte, 200<<10))
	must(t, err)
	awaitCutLogs(ctx, t, cell.Replicas[:2]...)
	must(t, cell.Restart(2))
	r := cell.Replicas[2]
	transfers, breaks := map[uint64]bool{}, 0
	for lastAt := uint64(0); breaks < 3; time.Sleep(time.Millisecond) {
		must(t, ctx.Err())
		if transfer, at := r.BreakSnapshotAfter(lastAt + 1<<20); transfer != 0 {
			transfers[transfer], lastAt = true, at
			breaks++
		} else if stored, _ := r.Stored([]byte(nodeKind + "/filler")); stored != nil {
			break
		}
	}
	awaitFiller(ctx, t, r)
	if received := r.SnapshotBytes(); len(transfers) != 1 || received > 101*(200<<10)+1<<20 {
		t.Errorf("%d breaks took %d transfers and %d bytes", breaks, len(transfers), received)
	}
}
