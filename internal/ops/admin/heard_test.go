package admin

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/server/replica"
	"github.com/tallowmere/bastion/internal/server/storage"
	"github.com/tallowmere/bastion/internal/test/testcell"
)

func await(ctx context.Context, t *testing.T, what string, isDone func() bool) {
	t.Helper()
	for !isDone() {
		if !clock.Sleep(ctx, 10*time.Millisecond) {
			t.Fatalf("gave up waiting for %s", what)
		}
	}
}

func awaitHalt(ctx context.Context, t *testing.T, r *replica.Replica) {
	t.Helper()
	await(ctx, t, "the old cell to halt", func() bool {
		err := r.Ready()
		return err != nil && strings.Contains(err.Error(), "restored as")
	})
}

func startReplica(t *testing.T, cfg replica.Config) *replica.Replica {
	r, err := replica.Start(cfg)
	must(t, err)
	t.Cleanup(func() { must(t, r.Close()) })
	return r
}

// foundersOf returns the settings of a cell of three.
func foundersOf(t *testing.T, cell string) (founders []replica.Config) {
	ports := testcell.PortsFor(t)
	members := []replica.Member{{Name: "a", Addr: ports.Addr(0)}, {Name: "b", Addr: ports.Addr(1)}, {Name: "c", Addr: ports.Addr(2)}}
	for _, m := range members {
		founders = append(founders, replica.Config{Cell: cell, Name: m.Name, Members: members, Dir: filepath.Join(t.TempDir(), cell), Logger: slog.New(slog.DiscardHandler)})
	}
	return founders
}

func startAll(ctx context.Context, t *testing.T, configs []replica.Config) (replicas []*replica.Replica) {
	for _, cfg := range configs {
		replicas = append(replicas, startReplica(t, cfg))
	}
	for _, r := range replicas {
		await(ctx, t, "a replica to be ready", func() bool { return r.Ready() == nil })
	}
	return replicas
}

// awaitFormerAddr waits until a directory has the address on disk.
func awaitFormerAddr(ctx context.Context, t *testing.T, dir, addr string) {
	t.Helper()
	await(ctx, t, "a replica to hear of "+addr, func() bool {
		addrs, _ := storage.ReadFormerAddrs(dir, storage.Options{})
		return slices.Contains(addrs, addr)
	})
}

// stoppedCell returns a stopped cell of one, and its backup.
func stoppedCell(ctx context.Context, t *testing.T) (cell *testcell.Cell, backup string) {
	backup = filepath.Join(t.TempDir(), "backup")
	cell, err := testcell.Start(1, replica.Config{})
	must(t, err)
	t.Cleanup(func() { must(t, cell.Close()) })
	_, err = Cell{Addrs: cell.Addrs()}.Backup(ctx, ctx, backup)
	must(t, errors.Join(err, cell.Replicas[0].Close()))
	return cell, backup
}

func wantServing(ctx context.Context, t *testing.T, addr string) {
	t.Helper()
	client, err := bastion.Dial(ctx, addr)
	must(t, err)
	_, err = client.Write(ctx, "/file", nil)
	must(t, errors.Join(err, client.Close()))
}

func TestOldCellHaltsThoughNoDiskThatRestorePreparedIsLeft(t *testing.T) {
	t.Parallel()
	ctx := withLongTimeout(t)
	old, backup := stoppedCell(ctx, t)
	configs := foundersOf(t, "restored")
	for _, cfg := range configs {
		_, err := Restore(backup, Restoration{Incarnation: 1, Replace: true}, cfg, nil)
		must(t, err)
	}
	replicas := startAll(ctx, t, configs)
	for i := range configs {
		must(t, replicas[i].Close())
		configs[i].Dir = t.TempDir()
		replicas[i] = startAll(ctx, t, configs[i:i+1])[0]
		awaitFormerAddr(ctx, t, configs[i].Dir, old.Addrs())
		await(ctx, t, "a replica to spare", func() bool {
			status, err := bastion.FetchStatus(ctx, replicas[i].Addr())
			return err == nil && status.Spare > 0
		})
	}
	for _, r := range replicas {
		must(t, r.Close())
	}
	startAll(ctx, t, configs)
	must(t, old.Restart(0))
	awaitHalt(ctx, t, old.Replicas[0])
}

// Only one founder lies beside a cell that recorded no ancestors. It knows that cell's id, and only another knows its address.
func TestFoundersPoolWhatTheyKnowOfFormerCells(t *testing.T) {
	t.Parallel()
	ctx := withLongTimeout(t)
	old, backup := stoppedCell(ctx, t)
	summary, err := Verify(backup, nil)
	must(t, err)
	configs := foundersOf(t, "restored")
	for i := range configs {
		configs[i].Ancestors = []uint64{1000, 1001}
	}
	configs[0].Ancestors = []uint64{1000, summary.Lineage()[0], 1001}
	configs[0].FormerAddrs = []string{"127.0.0.1:1"}
	configs[1].FormerAddrs = []string{old.Addrs()}
	for _, cfg := range configs {
		_, err := Restore(backup, Restoration{Incarnation: 1}, cfg, nil)
		must(t, err)
	}
	replicas := startAll(ctx, t, configs)
	await(ctx, t, "a founder to hear of the id", func() bool {
		heard, _ := storage.ReadHeard(configs[1].Dir, storage.Options{})
		return slices.Contains(heard.IDs, summary.Lineage()[0])
	})
	must(t, errors.Join(replicas[0].Close(), old.Restart(0)))
	awaitHalt(ctx, t, old.Replicas[0])
}

func TestWhatWasHeardInAnotherCellHaltsNothing(t *testing.T) {
	t.Parallel()
	ctx := withLongTimeout(t)
	sound, soundBackup := stoppedCell(ctx, t)
	_, backup := stoppedCell(ctx, t)
	soundRestored, cfg := foundersOf(t, "restored")[0], foundersOf(t, "restored")[0]
	soundRestored.Members = soundRestored.Members[:1]
	cfg.Members = cfg.Members[:1]
	_, err := Restore(soundBackup, Restoration{Incarnation: 1, Replace: true}, soundRestored, nil)
	must(t, err)
	givenUp := startReplica(t, soundRestored)
	await(ctx, t, "what it knows to be saved", func() bool {
		heard, _ := storage.ReadHeard(soundRestored.Dir, storage.Options{})
		return len(heard.IDs) > 0
	})
	must(t, givenUp.Close())

	_, err = Restore(backup, Restoration{Incarnation: 1, Replace: true}, cfg, nil)
	must(t, err)
	for _, name := range []string{"FORMER", "HEARD"} {
		must(t, os.Rename(filepath.Join(soundRestored.Dir, name), filepath.Join(cfg.Dir, name)))
	}
	must(t, sound.Restart(0))
	startAll(ctx, t, []replica.Config{cfg})
	clock.Sleep(ctx, 10*pb.Heartbeat)
	wantServing(ctx, t, sound.Addrs())
}

func TestEmptyListOfFormerAddressesEndsTheCalls(t *testing.T) {
	t.Parallel()
	ctx := withLongTimeout(t)
	old, backup := stoppedCell(ctx, t)
	configs := foundersOf(t, "restored")
	for _, cfg := range configs {
		_, err := Restore(backup, Restoration{Incarnation: 1, Replace: true}, cfg, nil)
		must(t, err)
	}
	for i, r := range startAll(ctx, t, configs) {
		must(t, errors.Join(r.Close(), os.WriteFile(filepath.Join(configs[i].Dir, "FORMER"), nil, 0o600)))
		startAll(ctx, t, configs[i:i+1])
	}
	must(t, old.Restart(0))
	clock.Sleep(ctx, 10*pb.Heartbeat)
	wantServing(ctx, t, old.Addrs())
}

// restoredAsByThePreviousRelease starts a restoration that has the old cell's id, and no record of its addresses.
func restoredAsByThePreviousRelease(ctx context.Context, t *testing.T) (old *testcell.Cell, restored *replica.Replica, dir string) {
	old, backup := stoppedCell(ctx, t)
	configs := foundersOf(t, "restored")
	for _, cfg := range configs {
		_, err := Restore(backup, Restoration{Incarnation: 1, Replace: true}, cfg, nil)
		must(t, errors.Join(err, os.Remove(filepath.Join(cfg.Dir, "FORMER"))))
	}
	restored = startAll(ctx, t, configs)[0]
	clock.Sleep(ctx, 10*pb.Heartbeat)
	return old, restored, configs[0].Dir
}

func TestRestorationOfThePreviousReleaseGetsNoFileThatItWouldNotKnow(t *testing.T) {
	t.Parallel()
	_, _, dir := restoredAsByThePreviousRelease(withLongTimeout(t), t)
	if _, err := os.Stat(filepath.Join(dir, "HEARD")); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("HEARD is there (%v)", err)
	}
}

func TestCallersPassOverAnOldCellWhoseAddressesWereNotRecorded(t *testing.T) {
	t.Parallel()
	ctx := withLongTimeout(t)
	old, restored, _ := restoredAsByThePreviousRelease(ctx, t)
	must(t, old.Restart(0))
	status, err := bastion.FetchStatus(ctx, old.Addrs())
	must(t, err)
	wantOnlyTheRestorationUsed(ctx, t, status.CellID, old.Addrs(), restored.Addr())
}
