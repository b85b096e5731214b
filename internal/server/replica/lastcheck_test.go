package replica_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/server/replica"
)

// A refusal is a disk's failure of some operations, on the paths that contain a text.
type refusal struct {
	kinds []errorfs.OpKind
	path  string
	errno syscall.Errno
	times int32
}

func TestCellOfOneRepairsDamageWhateverElseFailsAsItStops(t *testing.T) {
	const manifest, log, label = "store-1/MANIFEST-*", "raft-log/*.log", "STORE"
	opens, creates := []errorfs.OpKind{errorfs.OpOpen}, []errorfs.OpKind{errorfs.OpCreate}
	writes := []errorfs.OpKind{errorfs.OpFileWrite, errorfs.OpFileWriteAt}
	for name, test := range map[string]struct {
		damaged string
		refusal
		stopsIt bool
	}{
		"no descriptor to check the store": {manifest, refusal{opens, "MANIFEST", syscall.EMFILE, 1}, false},
		"no descriptor to check the log":   {log, refusal{opens, ".log", syscall.ENFILE, 2}, false},
		"no descriptor to check a label":   {label, refusal{opens, label, syscall.EMFILE, 2}, false},
		"no descriptor for a flush":        {manifest, refusal{creates, "store-1", syscall.EMFILE, 1}, true},
		"a flush is refused":               {manifest, refusal{writes, "store-1", syscall.EFBIG, 1}, true},
		"the log is refused":               {manifest, refusal{writes, ".log", syscall.EFBIG, 1}, true},
		"the log fails":                    {manifest, refusal{writes, ".log", syscall.EIO, 1}, true},
	} {
		t.Run(name, func(t *testing.T) {
			var left atomic.Int32
			disk := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if slices.Contains(test.kinds, op.Kind) && strings.Contains(op.Path, test.path) && left.Add(-1) >= 0 {
					return test.errno
				}
				return nil
			}))
			ctx, cell, c := startWith(t, 1, replica.OnDisk(replica.Config{}, disk))
			_, err := c.Commit(ctx, bastion.OpWrite("/small", []byte(smallContents)), bastion.OpWrite("/f", []byte(trueContents)))
			must(t, err)
			r := cell.Replicas[0]
			awaitStored(ctx, t, r)
			paths, err := filepath.Glob(filepath.Join(cell.Configs[0].Dir, test.damaged))
			if must(t, err); len(paths) == 0 {
				t.Fatal("there is nothing to damage")
			}
			for _, path := range paths {
				must(t, os.WriteFile(path, []byte("rot"), 0o600))
			}

			left.Store(test.times)
			written := make(chan error, 1)
			go func() {
				_, err := c.Write(ctx, "/last", nil)
				written <- err
			}()
			if test.stopsIt {
				r.FlushUntilStopped(ctx)
				awaitStop(ctx, t, r, test.errno)
			} else {
				must(t, r.Close())
			}
			must(t, cell.Restart(0))
			if _, err := os.Stat(filepath.Join(cell.Configs[0].Dir, "quarantine")); err == nil {
				t.Fatalf("the cell's only data has been set aside, after a stop with %v", r.Err())
			}
			expectFiles(ctx, t, c)
			must(t, <-written)
		})
	}
}
