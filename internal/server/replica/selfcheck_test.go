package replica_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/ops/admin"
	"github.com/tallowmere/bastion/internal/server/replica"
	"github.com/tallowmere/bastion/internal/server/storage"
	"github.com/tallowmere/bastion/internal/test/testcell"
)

const smallContents = "the contents of a small file"

var dropSmall = storage.Record{Key: []byte(nodeKind + "/small"), Delete: true}

// startWithFiles returns a cell whose last replica has stored /small, and /f, whose contents it has no room for in memory.
func startWithFiles(t *testing.T, replicas int) (context.Context, *testcell.Cell, *bastion.Client) {
	ctx, cell, c := startWith(t, replicas, replica.Config{ContentsBytes: 1})
	_, err := c.Commit(ctx, bastion.OpWrite("/small", []byte(smallContents)), bastion.OpWrite("/f", []byte(trueContents)))
	must(t, err)
	awaitStored(ctx, t, cell.Replicas[replicas-1])
	return ctx, cell, c
}

func awaitStop(ctx context.Context, t *testing.T, r *replica.Replica, causes ...error) {
	t.Helper()
	select {
	case <-r.Done():
	case <-ctx.Done():
		t.Fatal("the replica went on with a damaged store")
	}
	for _, cause := range causes {
		if !errors.Is(r.Err(), cause) {
			t.Fatalf("it stopped with %v, want %v", r.Err(), cause)
		}
	}
}

func expectFiles(ctx context.Context, t *testing.T, c *bastion.Client) {
	t.Helper()
	for path, want := range map[string]string{"/small": smallContents, "/f": trueContents} {
		if f, err := c.Fetch(ctx, path); err != nil || f.Data != want {
			t.Fatalf("%s has %.20q, %v", path, f.Data, err)
		}
	}
}

func TestRunningReplicaFindsADroppedRecordAndIsRepaired(t *testing.T) {
	ctx, cell, c := startWithFiles(t, 3)
	must(t, cell.Replicas[2].Forge(dropSmall))
	cell.Replicas[2].CheckStoreSoon()
	awaitStop(ctx, t, cell.Replicas[2], storage.ErrDamaged, state.ErrWrongSum)
	must(t, cell.Restart(2))
	expectRepair(ctx, t, cell, c)
	expectFiles(ctx, t, c)
}

func TestBackupThatFindsADroppedRecordHasACellOfOneRepaired(t *testing.T) {
	ctx, cell, c := startWithFiles(t, 1)
	_, err := c.Write(ctx, "/alive", nil, bastion.Ephemeral())
	must(t, err)
	must(t, cell.Replicas[0].Forge(dropSmall))
	operator, file := admin.Cell{Addrs: cell.Addrs()}, filepath.Join(t.TempDir(), "backup")
	if _, err := operator.Backup(ctx, ctx, file); err == nil {
		t.Fatal("a backup that lacks a file was saved")
	}
	awaitStop(ctx, t, cell.Replicas[0], replica.ErrStartAgain, state.ErrWrongSum)
	must(t, cell.Restart(0))
	expectFiles(ctx, t, c)
	_, err = c.Fetch(ctx, "/alive")
	must(t, err)
	_, err = operator.Backup(ctx, ctx, file)
	must(t, err)
}

func TestCellOfOneOutlivesRotInATableThatItHasCached(t *testing.T) {
	ctx, cell, c := startWithFiles(t, 1)
	_, err := c.Commit(ctx, fillers()...) // so that /small shares no block with what only the store has
	must(t, err)
	_, err = admin.Cell{Addrs: cell.Addrs()}.Backup(ctx, ctx, filepath.Join(t.TempDir(), "backup")) // which waits for the store
	must(t, err)
	must(t, cell.Replicas[0].Close())
	must(t, cell.Restart(0))
	expectFiles(ctx, t, c)
	for cell.Replicas[0].CheckState() != nil { // until then it makes no check
		must(t, ctx.Err())
		time.Sleep(10 * time.Millisecond)
	}
	rot(t, cell.Configs[0].Dir, smallContents)
	cell.Replicas[0].CheckStoreSoon()
	awaitStop(ctx, t, cell.Replicas[0], replica.ErrStartAgain, storage.ErrDamaged)
	must(t, cell.Restart(0))
	expectFiles(ctx, t, c)
}

func fillers() (ops []bastion.Op) {
	for i := range 100 {
		ops = append(ops, bastion.OpWrite(fmt.Sprint("/z", i), bytes.Repeat([]byte("z"), 250)))
	}
	return ops
}

// rot alters a byte of some text, in place, in the tables of a store.
func rot(t *testing.T, dir, text string) {
	tables, err := filepath.Glob(filepath.Join(dir, "store-*", "*.sst"))
	must(t, err)
	for _, table := range tables {
		data, err := os.ReadFile(table)
		must(t, err)
		if at := bytes.Index(data, []byte(text)); at >= 0 {
			f, err := os.OpenFile(table, os.O_WRONLY, 0)
			must(t, err)
			_, err = f.WriteAt([]byte{^data[at]}, int64(at))
			must(t, errors.Join(err, f.Close()))
			return
		}
	}
	t.Fatalf("no table has %q", text)
}

func TestChecksFindNothingInAStoreThatIsBeingWritten(t *testing.T) {
	ctx, cell, c := startWith(t, 1, replica.Config{LogBytes: 64 << 10})
	written := make(chan error, 1)
	go func() {
		var err error
		for i := 0; i < 50 && err == nil; i++ {
			_, err = c.Write(ctx, fmt.Sprint("/f", i%7), []byte(contents(i)))
		}
		written <- err
	}()
	for done := false; !done; {
		done = len(written) > 0
		must(t, cell.Replicas[0].CheckStore())
	}
	must(t, <-written)
}

func TestLargeStateIsCheckedForADroppedRecord(t *testing.T) {
	ctx, cell, c := startWithFiles(t, 1)
	_, err := c.Commit(ctx, fillers()...)
	must(t, errors.Join(err, cell.Replicas[0].Close()))
	cell.Configs[0].MemoryBytes = 64 << 10
	must(t, cell.Restart(0))
	for cell.Replicas[0].CheckState() != nil || cell.Replicas[0].Metrics().Size.Footprint.Memory < 16<<10 {
		must(t, ctx.Err())
		time.Sleep(10 * time.Millisecond)
	}
	must(t, cell.Replicas[0].Forge(dropSmall))
	if err := cell.Replicas[0].CheckStore(); !errors.Is(err, storage.ErrDamaged) {
		t.Errorf("with no room for a second state, the check gave %v", err)
	}
}

func TestCellOfOneOutlivesDamageToItsLogAndLabels(t *testing.T) {
	overwrite := func(path string) error { return os.WriteFile(path, []byte("rot"), 0o600) }
	for name, damage := range map[string]struct {
		files string
		to    func(path string) error
		stops bool // before a check has found it
	}{
		"rotten log":           {"raft-log/*.log", overwrite, false},
		"rotten log at a stop": {"raft-log/*.log", overwrite, true},
		"missing log":          {"raft-log", os.RemoveAll, false},
		"rotten labels":        {"[BSW][A-Z]*", overwrite, false},
		"missing labels":       {"[BS][A-Z]*", os.Remove, true},
	} {
		t.Run(name, func(t *testing.T) {
			ctx, cell, c := startWithFiles(t, 1)
			paths, err := filepath.Glob(filepath.Join(cell.Configs[0].Dir, damage.files))
			if must(t, err); len(paths) == 0 {
				t.Fatal("there is nothing to damage")
			}
			for _, path := range paths {
				must(t, damage.to(path))
			}
			_, err = c.Write(ctx, "/last", nil, bastion.Ephemeral())
			if must(t, err); damage.stops {
				must(t, cell.Replicas[0].Close())
			} else {
				cell.Replicas[0].CheckStoreSoon()
				awaitStop(ctx, t, cell.Replicas[0], replica.ErrStartAgain)
			}
			must(t, cell.Restart(0))
			expectFiles(ctx, t, c)
			_, err = c.Fetch(ctx, "/last")
			must(t, err)
		})
	}
}

// A hookedDisk asks before it makes a folder.
type hookedDisk struct {
	vfs.FS
	beforeFolder func(path string) error
}

func (d hookedDisk) MkdirAll(path string, perm os.FileMode) error {
	if err := d.beforeFolder(path); err != nil {
		return err
	}
	return d.FS.MkdirAll(path, perm)
}

func startWithRottenManifest(t *testing.T, beforeFolder func(path string) error) (context.Context, *testcell.Cell, *bastion.Client) {
	ctx, cell, c := startWith(t, 1, replica.OnDisk(replica.Config{}, hookedDisk{vfs.Default, beforeFolder}))
	_, err := c.Commit(ctx, bastion.OpWrite("/small", []byte(smallContents)), bastion.OpWrite("/f", []byte(trueContents)))
	must(t, err)
	awaitStored(ctx, t, cell.Replicas[0])
	manifests, err := filepath.Glob(filepath.Join(cell.Configs[0].Dir, "store-1", "MANIFEST-*"))
	must(t, errors.Join(err, os.WriteFile(slices.Max(manifests), make([]byte, 100), 0o600)))
	return ctx, cell, c
}

func TestCellOfOneOutlivesARebuildThatFailsOrComesAtAStop(t *testing.T) {
	for name, failures := range map[string]map[string]error{
		"at a stop":        nil,
		"the export fails": {"store-2": errors.New("a bug")},
		"the disk refuses": {"store-2": syscall.EROFS, "store-3": syscall.EROFS},
	} {
		t.Run(name, func(t *testing.T) {
			ctx, cell, c := startWithRottenManifest(t, func(path string) error { return failures[filepath.Base(path)] })
			_, err := c.Write(ctx, "/last", nil, bastion.Ephemeral())
			if must(t, err); failures == nil {
				for cell.Replicas[0].CheckState() != nil { // until then it makes no check
					must(t, ctx.Err())
					time.Sleep(10 * time.Millisecond)
				}
				must(t, cell.Replicas[0].Close())
			} else {
				cell.Replicas[0].CheckStoreSoon()
				awaitStop(ctx, t, cell.Replicas[0], replica.ErrStartAgain)
			}
			must(t, cell.Restart(0))
			expectFiles(ctx, t, c)
			_, err = c.Fetch(ctx, "/last")
			must(t, err)
		})
	}
}

// A brieflyFullDisk has no room for the first new store.
type brieflyFullDisk struct{ vfs.FS }

func (d brieflyFullDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.Contains(name, "store-2") && strings.HasSuffix(name, ".sst") {
		return nil, syscall.ENOSPC
	}
	return d.FS.Create(name, category)
}

func TestRebuildWaitsForRoom(t *testing.T) {
	ctx, cell, c := startWith(t, 1, replica.OnDisk(replica.Config{}, brieflyFullDisk{vfs.Default}))
	_, err := c.Commit(ctx, bastion.OpWrite("/small", []byte(smallContents)), bastion.OpWrite("/f", []byte(trueContents)))
	must(t, err)
	awaitStored(ctx, t, cell.Replicas[0])
	must(t, cell.Replicas[0].Forge(dropSmall))
	cell.Replicas[0].CheckStoreSoon()
	awaitStop(ctx, t, cell.Replicas[0], replica.ErrStartAgain)
	must(t, cell.Restart(0))
	expectFiles(ctx, t, c)
}

// A badSectorDisk fails so many reads of one replica's blob files. Those that the store has open read on, as from the page cache.
type badSectorDisk struct {
	vfs.FS
	dir      *atomic.Value
	failures *atomic.Int64
}

func (d badSectorDisk) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	if filepath.Ext(name) == ".blob" && filepath.Dir(filepath.Dir(name)) == d.dir.Load() && d.failures.Add(-1) >= 0 {
		return nil, &os.PathError{Op: "read", Path: name, Err: syscall.EIO}
	}
	return d.FS.Open(name, opts...)
}

func TestCheckOutlastsAFailedReadAndTakesALastingOneForDamage(t *testing.T) {
	disk := badSectorDisk{vfs.Default, new(atomic.Value), new(atomic.Int64)}
	ctx, cell, c := startWith(t, 3, replica.OnDisk(replica.Config{}, disk))
	_, err := c.Commit(ctx, bastion.OpWrite("/small", []byte(smallContents)), bastion.OpWrite("/f", []byte(trueContents)))
	must(t, err)
	r := cell.Replicas[2]
	awaitStored(ctx, t, r)
	must(t, r.Close()) // which leaves the contents in a blob file
	must(t, cell.Restart(2))
	awaitWhole(t, cell)
	r = cell.Replicas[2]

	disk.dir.Store(cell.Configs[2].Dir)
	disk.failures.Store(2)
	if err := r.CheckStore(); err != nil || disk.failures.Load() >= 0 {
		t.Fatalf("with %d failures to go, the check gave %v", disk.failures.Load(), err)
	}

	disk.failures.Store(math.MaxInt64)
	r.CheckStoreSoon()
	awaitStop(ctx, t, r, storage.ErrDamaged, syscall.EIO)
	disk.failures.Store(0)
	must(t, cell.Restart(2))
	if _, err := os.Stat(filepath.Join(cell.Configs[2].Dir, "quarantine")); err != nil {
		t.Fatal("it runs on the bad sector, and each check will stop it again")
	}
	expectRepair(ctx, t, cell, c)
}
