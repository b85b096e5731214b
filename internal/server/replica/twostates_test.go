package replica_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/server/replica"
	"github.com/tallowmere/bastion/internal/test/knownbug"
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
	cell.Configs[2].MemoryBytes = 1 << 20
	must(t, c.Close())
	return ctx, cell
}

func TestKnownIssueSnapshotIsLoadedBesideTheOldState(t *testing.T) {
	ctx, cell := startWithLargeLaggard(t)
	must(t, cell.Restart(2))
	r := cell.Replicas[2]
	old := r.Metrics().Size.Footprint.Memory
	for stored := []byte(nil); stored == nil; time.Sleep(10 * time.Millisecond) {
		must(t, errors.Join(ctx.Err(), r.Err())) // it has run on its old state all along
		stored, _ = r.Stored([]byte(nodeKind + "/filler"))
	}
	knownbug.Expect(t, func() error {
		if held := old + r.Metrics().Size.Footprint.Memory; held > cell.Configs[2].MemoryBytes {
			return fmt.Errorf("its two states took %d bytes of %d", held, cell.Configs[2].MemoryBytes)
		}
		return nil
	})
}
