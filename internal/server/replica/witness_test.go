package replica_test

import (
	"errors"
	"log/slog"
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

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/core/consensus"
	"github.com/tallowmere/bastion/internal/server/replica"
	"github.com/tallowmere/bastion/internal/server/storage"
	"github.com/tallowmere/bastion/internal/test/testcell"
)

// startWitnessed returns a cell of three, unless this machine cannot give them witnesses.
func startWitnessed(t *testing.T) (*testcell.Cell, *bastion.Client) {
	_, cell, c := start(t, replica.Config{})
	if !cell.Replicas[0].HasWitness() {
		t.Skip("there is no tmpfs")
	}
	return cell, c
}

// firstState starts the i'th replica while the others are down, and returns what it says of itself.
func firstState(t *testing.T, cell *testcell.Cell, i int) string {
	must(t, cell.Restart(i))
	state, _, _ := strings.Cut(cell.Replicas[i].Ready().Error(), ":")
	return state
}

func abortAll(t *testing.T, cell *testcell.Cell) {
	for _, r := range cell.Replicas {
		must(t, r.Abort())
	}
}

func TestTwoOfThreeServeAfterTheirProcessesRestart(t *testing.T) {
	cell, c := startWitnessed(t)
	for range 2 {
		abortAll(t, cell)
		must(t, cell.Restart(0))
		must(t, cell.Restart(1))
		_, err := c.Write(t.Context(), "/file", nil)
		must(t, err)
	}
}

func TestDiskThatLacksTheLastWritesInheritsNothing(t *testing.T) {
	cell, c := startWitnessed(t)
	dir, old := cell.Configs[0].Dir, filepath.Join(t.TempDir(), "old")
	must(t, cell.Replicas[0].Close())
	must(t, os.CopyFS(old, os.DirFS(dir)))
	must(t, cell.Restart(0))
	must(t, cell.Replicas[1].Close()) // so that the write needs the first
	_, err := c.Write(t.Context(), "/file", nil)
	must(t, err)
	abortAll(t, cell)
	must(t, os.RemoveAll(dir))
	must(t, os.CopyFS(dir, os.DirFS(old)))
	if state := firstState(t, cell, 0); state != "unproven" {
		t.Errorf("the rolled-back replica is %s", state)
	}
	must(t, cell.Restart(2))
	_, err = cell.Await(func(s bastion.Status) bool {
		return slices.ContainsFunc(s.Replicas, func(r bastion.ReplicaStatus) bool { return strings.Contains(r.Detail, "bastion vouch") })
	})
	must(t, err)
	must(t, cell.Restart(1))
}

func TestStandbyLeavesTheWitnessAlone(t *testing.T) {
	cell, _ := startWitnessed(t)
	abortAll(t, cell)
	standby, err := replica.StartStandby(cell.Configs[0])
	must(t, err)
	<-standby.Done() // it finds that there is room
	if state := firstState(t, cell, 0); state != "behind" {
		t.Errorf("after a time as a standby the replica is %s", state)
	}
	must(t, cell.Restart(1))
}

// startUnused is startWitnessed for a test that leaves the cell without a master, and so could close no client.
func startUnused(t *testing.T) *testcell.Cell {
	cell, err := testcell.Start(3, replica.Config{})
	must(t, err)
	t.Cleanup(func() { must(t, cell.Close()) })
	if !cell.Replicas[0].HasWitness() {
		t.Skip("there is no tmpfs")
	}
	awaitWhole(t, cell)
	return cell
}

func otherWitnessDir(t *testing.T) string {
	dir, err := os.MkdirTemp("/dev/shm", "bastion-test-")
	must(t, err)
	t.Cleanup(func() { must(t, os.RemoveAll(dir)) })
	return dir
}

// The disk goes on under another witness, and is then rolled back to just what the first one remembers.
func TestWitnessThatIsLeftBehindIsErased(t *testing.T) {
	cell := startUnused(t)
	first, old := cell.Configs[0], filepath.Join(t.TempDir(), "old")
	abortAll(t, cell)
	must(t, os.CopyFS(old, os.DirFS(first.Dir)))
	cell.Configs[0].WitnessDir = otherWitnessDir(t)
	must(t, cell.Restart(0))
	must(t, cell.Replicas[0].Abort())

	must(t, os.RemoveAll(first.Dir))
	must(t, os.CopyFS(first.Dir, os.DirFS(old)))
	cell.Configs[0] = first
	if state := firstState(t, cell, 0); state != "unproven" {
		t.Errorf("back beside its first witness, the rolled-back replica is %s", state)
	}
}

func TestReplicaThatCannotEraseItsOldWitnessIsStrandedUntilAdmitted(t *testing.T) {
	cell := startUnused(t)
	abortAll(t, cell)
	held, err := storage.OpenWitness(storage.DefaultWitnessDir(), cell.Configs[0].Dir, consensus.WitnessWords)
	must(t, err)
	defer func() { must(t, held.Close()) }()
	cell.Configs[0].WitnessDir = otherWitnessDir(t)
	for range 2 { // a restart does not forget it
		must(t, cell.Restart(0))
		if why := cell.Replicas[0].Ready().Error(); !strings.Contains(why, "started away from a witness") {
			t.Fatalf("the replica says %q", why)
		}
		must(t, cell.Replicas[0].Abort())
	}
	for i := range cell.Replicas {
		must(t, cell.Restart(i))
	}
	awaitWhole(t, cell)
	abortAll(t, cell)
	if state := firstState(t, cell, 0); state != "behind" {
		t.Errorf("once it has been admitted, it restarts as %s", state)
	}
}

// Witnesses go by the directory's path, so the first to start finds the other's where its own should be.
func TestReplicasThatExchangeTheirDirectoriesPathsAreNotStranded(t *testing.T) {
	cell := startUnused(t)
	abortAll(t, cell)
	a, b := &cell.Configs[0], &cell.Configs[1]
	must(t, errors.Join(os.Rename(a.Dir, a.Dir+".moved"), os.Rename(b.Dir, a.Dir), os.Rename(a.Dir+".moved", b.Dir)))
	a.Dir, b.Dir = b.Dir, a.Dir
	for i := range 2 {
		must(t, cell.Restart(i))
		if why := cell.Replicas[i].Ready().Error(); !strings.HasPrefix(why, "unproven") || strings.Contains(why, "started away from a witness") {
			t.Fatalf("replica %d says %q", i, why)
		}
	}
	must(t, cell.Restart(2))
	awaitWhole(t, cell)
}

// After a failed sync the kernel may show bytes that are not on the disk.
func TestFailedSyncAtTheStartCostsTheProof(t *testing.T) {
	cell := startUnused(t)
	abortAll(t, cell)
	for i, failing := range []string{filepath.Join(cell.Configs[0].Dir, "raft-log"), cell.Configs[1].Dir} {
		disk := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) && strings.HasPrefix(op.Path, failing) {
				return syscall.EIO
			}
			return nil
		}))
		if _, err := replica.Start(replica.OnDisk(cell.Configs[i], disk)); !errors.Is(err, syscall.EIO) {
			t.Fatalf("a start whose syncs fail gave %v", err)
		}
		if state := firstState(t, cell, i); state != "unproven" {
			t.Errorf("after a failed sync in %s the replica is %s", failing, state)
		}
		must(t, cell.Replicas[i].Abort())
	}
}

func awaitWitness(t *testing.T, r *replica.Replica, path string, want bool) {
	t.Helper()
	for deadline := time.Now().Add(testcell.Timeout); ; time.Sleep(10 * time.Millisecond) {
		if _, err := os.Stat(path); (err == nil) == want && r.HasWitness() == want {
			return
		} else if time.Now().After(deadline) {
			t.Fatalf("the replica has a witness: %v; the file: %v", r.HasWitness(), err)
		}
	}
}

func TestDeletedWitnessIsReportedAndMadeAgain(t *testing.T) {
	cell := startUnused(t)
	folder := filepath.Join(otherWitnessDir(t), "witnesses")
	must(t, cell.Replicas[0].Close())
	cell.Configs[0].WitnessDir = folder
	must(t, cell.Restart(0))
	awaitWhole(t, cell)
	path, err := storage.WitnessPath(folder, cell.Configs[0].Dir)
	must(t, err)

	must(t, os.Chmod(folder, 0o777)) // which is no place for a new one
	must(t, os.Remove(path))
	awaitWitness(t, cell.Replicas[0], path, false)
	must(t, os.Remove(folder))
	awaitWitness(t, cell.Replicas[0], path, true)
	abortAll(t, cell)
	if state := firstState(t, cell, 0); state != "behind" {
		t.Errorf("beside the new witness the replica restarts as %s", state)
	}
}

// A script that runs chown before each start would otherwise cost every proof, with nothing to say why.
func TestWitnessThatWasChangedBetweenRunsIsReported(t *testing.T) {
	cell := startUnused(t)
	path, err := storage.WitnessPath(storage.DefaultWitnessDir(), cell.Configs[0].Dir)
	must(t, err)
	log, err := os.Create(filepath.Join(t.TempDir(), "log"))
	must(t, err)
	defer log.Close()
	for _, changed := range []bool{false, true} {
		must(t, cell.Replicas[0].Close())
		if changed {
			time.Sleep(20 * time.Millisecond) // a tick of the kernel's clock
			must(t, os.Chown(path, os.Geteuid(), -1))
		}
		cell.Configs[0].Logger = slog.New(slog.NewTextHandler(log, nil))
		must(t, cell.Restart(0))
		text, err := os.ReadFile(log.Name())
		if err != nil || strings.Contains(string(text), "chown") != changed {
			t.Errorf("changed: %v; the log has %q, %v", changed, text, err)
		}
	}
}

// The new file has the path of the one that the directory names, and must not be mistaken for that.
func TestCellWhoseWitnessesWereDeletedRestartsUnattended(t *testing.T) {
	cell := startUnused(t)
	abortAll(t, cell)
	for i, cfg := range cell.Configs {
		path, err := storage.WitnessPath(storage.DefaultWitnessDir(), cfg.Dir)
		must(t, errors.Join(err, os.Remove(path)))
		must(t, cell.Restart(i))
	}
	awaitWhole(t, cell)
}

// A damaged mark is a bad disk like any other, of which a cell that has rebooted can bear a minority (P7).
func TestRebootedCellServesThoughOneWitnessMarkIsDamaged(t *testing.T) {
	cell, c := startWitnessed(t)
	_, err := c.Write(t.Context(), "/file", []byte("kept"))
	must(t, err)
	awaitWhole(t, cell)
	abortAll(t, cell)
	for _, cfg := range cell.Configs {
		path, err := storage.WitnessPath(storage.DefaultWitnessDir(), cfg.Dir)
		must(t, err)
		must(t, os.Remove(path))
	}
	path := filepath.Join(cell.Configs[0].Dir, "WITNESS")
	mark, err := os.ReadFile(path)
	must(t, err)
	mark[len(mark)/2] ^= 1
	must(t, os.WriteFile(path, mark, 0o600))

	must(t, cell.Restart(0))
	if why := cell.Replicas[0].Ready().Error(); strings.Contains(why, "started away from a witness") {
		t.Errorf("the replica says %q", why)
		must(t, cell.Replicas[0].Abort())
		must(t, os.RemoveAll(cell.Configs[0].Dir)) // so that the client can close
		must(t, cell.Restart(0))
	}
	must(t, cell.Restart(1))
	must(t, cell.Restart(2))
	awaitWhole(t, cell)
	if file, err := c.Fetch(t.Context(), "/file"); err != nil || file.Data != "kept" {
		t.Errorf("the file is %v, %v", file, err)
	}
}

// badBlocks fails the reads of files whose paths have this in them: ten times, or until the data in dir has been set aside.
func badBlocks(dir, part string, lasting bool) vfs.FS {
	var failed atomic.Int64
	return errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		isRead := op.Kind == errorfs.OpFileRead || op.Kind == errorfs.OpFileReadAt
		_, err := os.Stat(filepath.Join(dir, "quarantine"))
		if isRead && strings.Contains(op.Path, part) && err != nil && (failed.Add(1) <= 10 || lasting) {
			return &os.PathError{Op: "read", Path: op.Path, Err: syscall.EIO}
		}
		return nil
	}))
}

// The mark is read three times at a start, and to wait for each would take a whole grace period.
func TestMarkThatCannotBeReadIsWaitedForOnlyOnce(t *testing.T) {
	cell := startUnused(t)
	must(t, cell.Replicas[0].Abort())
	var reads atomic.Int64
	disk := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileRead && filepath.Base(op.Path) == "WITNESS" {
			reads.Add(1)
			return &os.PathError{Op: "read", Path: op.Path, Err: syscall.EIO}
		}
		return nil
	}))
	r, err := replica.Start(replica.OnDisk(cell.Configs[0], disk))
	must(t, err)
	cell.Replicas[0] = r
	if reads.Load() > 40 {
		t.Errorf("it tried %d times", reads.Load())
	}
}

func init() { storage.BadReadPause = time.Millisecond }

func TestOnlyAFileThatKeepsFailingToBeReadIsDamage(t *testing.T) {
	cell := startUnused(t)
	cfg := cell.Configs[0]
	for _, file := range []string{"raft-log", "MANIFEST", "BASTION", "WITNESS"} {
		for _, lasting := range []bool{false, true} {
			must(t, cell.Replicas[0].Abort())
			must(t, os.RemoveAll(filepath.Join(cfg.Dir, "quarantine")))
			r, err := replica.Start(replica.OnDisk(cfg, badBlocks(cfg.Dir, file, lasting)))
			if err != nil {
				t.Fatalf("%s, lasting %v: %v", file, lasting, err)
			}
			cell.Replicas[0] = r
			if copies, _ := storage.QuarantinedCopies(cfg.Dir, storage.Options{}); len(copies) > 0 != lasting {
				t.Errorf("%s, lasting %v: it has set aside %v", file, lasting, copies)
			}
			awaitWhole(t, cell)
		}
	}
}
