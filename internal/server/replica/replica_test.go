package replica_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.uber.org/goleak"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/ops/admin"
	"github.com/tallowmere/bastion/internal/server/replica"
	"github.com/tallowmere/bastion/internal/server/storage"
	"github.com/tallowmere/bastion/internal/test/testcell"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func start(t *testing.T, cfg replica.Config) (context.Context, *testcell.Cell, *bastion.Client) {
	return startWith(t, 3, cfg)
}

func startWith(t *testing.T, replicas int, cfg replica.Config) (context.Context, *testcell.Cell, *bastion.Client) {
	cell, err := testcell.Start(replicas, cfg)
	must(t, err)
	t.Cleanup(func() { must(t, cell.Close()) })
	ctx, cancel := context.WithTimeout(context.Background(), 2*testcell.Timeout)
	t.Cleanup(cancel)
	c, err := bastion.Dial(ctx, cell.Addrs())
	must(t, err)
	t.Cleanup(func() { must(t, c.Close()) })
	awaitWhole(t, cell)
	return ctx, cell, c
}

func awaitWhole(t *testing.T, cell *testcell.Cell) {
	t.Helper()
	_, err := cell.AwaitHealthy()
	must(t, err)
}

// awaitCutLogs waits until replicas that are to keep 64 KiB of log, and have been sent over 4 MiB, have dropped most of it.
// They do that only once their stores have been flushed. Until then one that was away needs no snapshot.
func awaitCutLogs(ctx context.Context, t *testing.T, replicas ...*replica.Replica) {
	t.Helper()
	for _, r := range replicas {
		for r.LogBytes() > 2<<20 {
			must(t, ctx.Err())
			time.Sleep(10 * time.Millisecond)
		}
	}
}

func contents(i int) string { return strings.Repeat(fmt.Sprint(i), 50_000) }

func TestReplicaThatWasAwayCatchesUpBySnapshot(t *testing.T) {
	for _, wiped := range []bool{false, true} {
		t.Run(fmt.Sprint("wiped=", wiped), func(t *testing.T) {
			ctx, cell, c := start(t, replica.Config{LogBytes: 64 << 10})
			must(t, cell.Replicas[2].Close())
			for i := range 100 {
				_, err := c.Write(ctx, fmt.Sprint("/", i), []byte(contents(i)))
				must(t, err)
			}
			awaitCutLogs(ctx, t, cell.Replicas[:2]...)
			if wiped {
				must(t, os.RemoveAll(cell.Configs[2].Dir))
			}
			must(t, cell.Restart(2))
			awaitWhole(t, cell)

			_, err := admin.Cell{Addrs: cell.Addrs()}.HandOver(ctx, "r2")
			must(t, err)
			for i := range 100 {
				if f, err := c.Fetch(ctx, fmt.Sprint("/", i)); err != nil || f.Data != contents(i) {
					t.Fatalf("file %d came back with %d bytes, %v", i, len(f.Data), err)
				}
			}
		})
	}
}

// No measurement shows the disk as full, so none can show that the room is back.
func TestReplicaWhoseDiskWasBrieflyFullTakesTheNextSnapshot(t *testing.T) {
	ctx, cell, c := start(t, replica.Config{LogBytes: 64 << 10})
	must(t, cell.Replicas[2].Close())
	for i := range 100 {
		_, err := c.Write(ctx, fmt.Sprint("/", i), []byte(contents(i)))
		must(t, err)
	}
	awaitCutLogs(ctx, t, cell.Replicas[:2]...)
	var failed atomic.Bool
	cell.Configs[2] = replica.OnDisk(cell.Configs[2], fullForOneSnapshot(cell.Configs[2].Dir, &failed))
	must(t, cell.Restart(2))
	began := time.Now()
	awaitWhole(t, cell)
	if took := time.Since(began); took > 45*time.Second {
		t.Errorf("it took %v to catch up", took)
	}
	if !failed.Load() {
		t.Error("no snapshot met a full disk")
	}
}

// fullForOneSnapshot has no room for the first write to a store that is not yet in dir.
func fullForOneSnapshot(dir string, failed *atomic.Bool) vfs.FS {
	stores := filepath.Join(dir, "store-*")
	existing, _ := filepath.Glob(stores) // the pattern is valid
	return errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		inStore, _ := filepath.Match(stores, filepath.Dir(op.Path))
		if op.Kind == errorfs.OpFileWrite && inStore && !slices.Contains(existing, filepath.Dir(op.Path)) && !failed.Swap(true) {
			return &os.PathError{Op: "write", Path: op.Path, Err: syscall.ENOSPC}
		}
		return nil
	}))
}

func TestReplicaThatWasAwayAnswersAMasterThatJoinedMeanwhile(t *testing.T) {
	// The newcomer must stay master, though the machine stalls.
	// In a cell of four it gets a vote with nobody leaving, which no sound voter may do while another is away.
	ctx, cell, _ := startWith(t, 4, replica.Config{ElectionTimeout: 3 * time.Second})
	must(t, cell.Replicas[2].Close())
	cfg, newcomer := cell.Configs[0], replica.Member{Name: "r4", Addr: testcell.PortsFor(t).Addr(0)}
	cfg.Name, cfg.Dir, cfg.Members = newcomer.Name, t.TempDir(), append(slices.Clone(cfg.Members), newcomer)
	joined, err := replica.Start(cfg)
	must(t, err)
	t.Cleanup(func() { must(t, joined.Close()) })
	_, err = admin.Cell{Addrs: cell.Addrs()}.AddMember(ctx, newcomer.Name, newcomer.Addr)
	must(t, err)
	_, err = admin.Cell{Addrs: cell.Addrs()}.HandOver(ctx, newcomer.Name)
	must(t, err)

	must(t, cell.Restart(2))
	_, err = cell.Await(func(s bastion.Status) bool {
		return len(s.Replicas) == 5 && s.Master == newcomer.Name && s.Replicas[2].State == "follower"
	})
	must(t, err)
}

// The store's checksums cannot see a state that is wrong but well formed.
func TestMasterWhoseSystemCallsAreSlowIsReplaced(t *testing.T) {
	_, cell, _ := start(t, replica.Config{ElectionTimeout: 500 * time.Millisecond})
	before, err := cell.AwaitHealthy()
	must(t, err)
	master := slices.IndexFunc(cell.Configs, func(cfg replica.Config) bool { return cfg.Name == before.Master })
	cell.Replicas[master].SlowClock(15 * time.Millisecond)
	after, err := cell.Await(func(s bastion.Status) bool { return s.Epoch > before.Epoch })
	must(t, err)
	t.Log(after.Succession)
}

func TestReplicaThatDiffersStopsAndRepairsItself(t *testing.T) {
	ctx, cell, c := start(t, replica.Config{})
	_, err := c.Write(ctx, "/f", []byte("the true contents"))
	must(t, err)
	_, err = admin.Cell{Addrs: cell.Addrs()}.HandOver(ctx, "r2") // so it has applied the write
	must(t, err)
	for !tamper(t, cell, 2, "true", "fake") {
		must(t, cell.Restart(2)) // it had yet to save the write
		awaitWhole(t, cell)
	}

	must(t, cell.Restart(2))
	select {
	case <-cell.Replicas[2].Done():
	case <-ctx.Done():
		t.Fatal("the replica went on with a wrong state")
	}
	if err := cell.Replicas[2].Err(); !errors.Is(err, storage.ErrDamaged) || !strings.Contains(err.Error(), "the majority's") {
		t.Fatalf("it stopped with %v", err)
	}

	must(t, cell.Restart(2))
	awaitWhole(t, cell)
	_, err = admin.Cell{Addrs: cell.Addrs()}.HandOver(ctx, "r2")
	must(t, err)
	if f, err := c.Fetch(ctx, "/f"); err != nil || f.Data != "the true contents" {
		t.Fatalf("read %q, %v", f.Data, err)
	}
}

// tamper stops a replica and replaces a word in its store, if it is there.
func tamper(t *testing.T, cell *testcell.Cell, i int, word, instead string) bool {
	must(t, cell.Replicas[i].Close())
	var forged []storage.Record
	editStore(t, cell.Configs[i], func(view *storage.View) []storage.Record {
		must(t, view.Scan(func(key, value []byte) error {
			if wrong := strings.Replace(string(value), word, instead, 1); wrong != string(value) {
				forged = append(forged, storage.Record{Key: slices.Clone(key), Value: []byte(wrong)})
			}
			return nil
		}))
		return withSums(t, view, forged)
	})
	return len(forged) > 0
}

// editStore saves, in the store of a stopped replica, the records that edit returns.
func editStore(t *testing.T, cfg replica.Config, edit func(*storage.View) []storage.Record) {
	dir, err := storage.OpenDir(cfg.Dir, storage.Identity{Cell: cfg.Cell, Replica: cfg.Name}, storage.Options{})
	must(t, err)
	store, err := dir.OpenStore(0)
	must(t, err)
	view, err := store.View()
	must(t, err)
	records := edit(view)
	must(t, errors.Join(view.Close(), store.Save(view.Data, view.Index, records), store.Close(), dir.Close()))
}

func TestMistakesAreRefused(t *testing.T) {
	_, cell, _ := start(t, replica.Config{})
	must(t, cell.Replicas[2].Close())
	for want, mistake := range map[string]func(*replica.Config){
		"in use":                 func(c *replica.Config) { *c, c.Listen = cell.Configs[0], testcell.PortsFor(t).Addr(0) },
		"address already in use": func(c *replica.Config) { c.Listen = c.Members[0].Addr },
		"wrong data directory":   func(c *replica.Config) { c.Cell = "another" },
		"not among the members":  func(c *replica.Config) { c.Name, c.Dir = "r9", filepath.Join(t.TempDir(), "r9") },
		"may be at most 2m0s":    func(c *replica.Config) { c.SessionLease = 3 * time.Minute },
		"may be at most 8s":      func(c *replica.Config) { c.CacheLease = 9 * time.Second },
		"longest session lease":  func(c *replica.Config) { c.LeaseBounds.Max = 3 * time.Minute },
		"a session may choose":   func(c *replica.Config) { c.LeaseBounds.Min = 2 * bastion.DefaultSessionLease },
		"cache lease":            func(c *replica.Config) { c.CacheLease = 2 * bastion.DefaultSessionLease },
	} {
		cfg := cell.Configs[2]
		mistake(&cfg)
		if _, err := replica.Start(cfg); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error with %q", err, want)
		}
	}
	if replica.Found(cell.Configs[2]) == nil {
		t.Error("a cell was founded over a replica's data")
	}
	must(t, cell.Restart(2))
	awaitWhole(t, cell)
}

// A replica that has yet to be added serves no session, and cannot say whose the other addresses are (P13). A client goes on to the next that it was given.
func TestClientGoesOnFromAReplicaThatIsInNoCell(t *testing.T) {
	ctx, cell, _ := start(t, replica.Config{})
	cfg, spare := cell.Configs[0], replica.Member{Name: "r3", Addr: testcell.PortsFor(t).Addr(0)}
	cfg.Name, cfg.Dir, cfg.Members = spare.Name, t.TempDir(), append(slices.Clone(cfg.Members), spare)
	waiting, err := replica.Start(cfg)
	must(t, err)
	t.Cleanup(func() { must(t, waiting.Close()) })

	brief, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	if c, err := bastion.Dial(brief, spare.Addr); err == nil {
		t.Errorf("it followed the replica's addresses (and closed with %v)", c.Close())
	}
	for range 8 { // the addresses are tried in a random order
		c, err := bastion.Dial(ctx, spare.Addr+","+cell.Replicas[0].Addr())
		must(t, err)
		_, err = c.Write(ctx, "/f", nil)
		must(t, errors.Join(err, c.Close()))
	}
}
