package replica_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tallowmere/bastion/internal/ops/admin"
	"github.com/tallowmere/bastion/internal/server/replica"
	"github.com/tallowmere/bastion/internal/server/storage"
)

// A diskForASmallCache says that it is small, so the store's cache is about 25 MiB.
type diskForASmallCache struct{ vfs.FS }

func (diskForASmallCache) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 400 << 20, AvailBytes: 400 << 20}, nil
}

func TestCellOfOneWithADamagedStoreGivesUpOnABadSector(t *testing.T) {
	const files = 160 // more than the cache holds
	for name, isPassing := range map[string]bool{"for good": false, "until the store for a salvage is begun": true} {
		t.Run(name, func(t *testing.T) {
			var badReads atomic.Int64 // that are left
			disk := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
				isOldBlob := strings.Contains(op.Path, "store-1/") && filepath.Ext(op.Path) == ".blob"
				switch folder := filepath.Base(op.Path); {
				case op.Kind == errorfs.OpMkdirAll && folder == "store-2": // the rebuild
					badReads.Store(1 << 40)
				case op.Kind == errorfs.OpMkdirAll && folder == "store-4" && isPassing: // which follows the copy
					badReads.Store(10)
				case op.Kind == errorfs.OpFileReadAt && isOldBlob && badReads.Add(-1) >= 0:
					return &os.PathError{Op: "read", Path: op.Path, Err: syscall.EIO}
				}
				return nil
			}))
			ctx, cell, c := startWith(t, 1, replica.OnDisk(replica.Config{ContentsBytes: 1}, diskForASmallCache{disk}))
			for i := range files {
				_, err := c.Write(ctx, fmt.Sprint("/f", i), make([]byte, 250_000))
				must(t, err)
			}
			must(t, errors.Join(c.Close(), cell.Replicas[0].Close(), cell.Restart(0))) // with no contents in memory
			r, dir := cell.Replicas[0], cell.Configs[0].Dir
			for r.Ready() != nil || r.CheckState() != nil {
				must(t, ctx.Err())
				time.Sleep(10 * time.Millisecond)
			}
			defer badReads.Store(0) // or a failure would hang
			r.Damage()
			awaitStop(ctx, t, r, storage.ErrDamaged)
			must(t, cell.Restart(0))

			salvaged, err := admin.SalvageSoundFiles(ctx, filepath.Join(dir, "quarantine", "1"), filepath.Join(t.TempDir(), "backup"), nil)
			must(t, err)
			if lost := len(salvaged.LeftOut); (lost == 0) != isPassing || salvaged.Nodes+lost != files+1 {
				t.Errorf("the salvage has %d nodes, and left out %d", salvaged.Nodes, lost)
			}
		})
	}
}
