package replica_test

import (
	"bytes"
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/core/node"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/ops/admin"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/server/replica"
	"github.com/tallowmere/bastion/internal/server/storage"
	"github.com/tallowmere/bastion/internal/test/testcell"
)

func awaitMarks(t *testing.T, cell *testcell.Cell, i int, ok func(node.Marks) bool) {
	t.Helper()
	_, err := cell.Await(func(bastion.Status) bool {
		marks, err := cell.Replicas[i].Marks()
		return err == nil && ok(marks)
	})
	must(t, err)
}

func startFive(t *testing.T) (context.Context, *testcell.Cell) {
	cell, err := testcell.Start(5, replica.Config{})
	must(t, err)
	t.Cleanup(func() { must(t, cell.Close()) })
	awaitWhole(t, cell)
	if !cell.Replicas[0].HasWitness() {
		t.Skip("there is no tmpfs")
	}
	return patiently(t), cell
}

// startWithDoubt returns a cell of five in which r3 and r4 are down, and r2 is in doubt for a wrong file.
func startWithDoubt(t *testing.T) (context.Context, *testcell.Cell) {
	ctx, cell := startFive(t)
	c, err := bastion.Dial(ctx, cell.Addrs())
	must(t, err)
	_, err = c.Write(ctx, "/f", []byte("the true contents"))
	must(t, errors.Join(err, c.Close()))
	awaitSaved(t, cell, "/f")
	must(t, errors.Join(cell.Replicas[3].Close(), cell.Replicas[4].Close()))
	if !tamper(t, cell, 2, "true", "fake") {
		t.Fatal("the store lacks the file")
	}
	must(t, cell.Restart(2))
	awaitMarks(t, cell, 2, func(m node.Marks) bool { return m.Doubt.Index != 0 })
	return ctx, cell
}

func TestDoubtOutlivesARestart(t *testing.T) {
	ctx, cell := startWithDoubt(t)
	for _, r := range cell.Replicas[:3] {
		must(t, r.Abort())
	}
	salvaged, err := admin.Salvage(ctx, cell.Configs[2].Dir, 0, filepath.Join(t.TempDir(), "backup"), nil)
	if must(t, err); !slices.ContainsFunc(salvaged.Warnings, func(w string) bool { return strings.HasPrefix(w, "SUSPECT") }) {
		t.Errorf("a salvage warns only of %q", salvaged.Warnings)
	}
	must(t, cell.Restart(2)) // alone, so that no audit can remind it
	if err := cell.Replicas[2].CheckState(); err == nil || !strings.Contains(err.Error(), "in doubt") {
		t.Errorf("after a restart it says %v", err)
	}
}

func TestStateInDoubtIsNotBackedUp(t *testing.T) {
	ctx, cell := startWithDoubt(t)
	file := filepath.Join(t.TempDir(), "backup")
	for range 12 { // each begins with one of the two followers, at random
		_, err := admin.Cell{Addrs: cell.Addrs()}.Backup(ctx, ctx, file)
		must(t, err)
		if data, err := os.ReadFile(file); err != nil || !bytes.Contains(data, []byte("the true contents")) {
			t.Fatalf("the backup lacks the file's true contents: %v", err)
		}
	}
}

// A large state takes many seconds to send, and the audits go on meanwhile.
func TestStateThatIsFoundWrongWhileItIsSentIsCutShort(t *testing.T) {
	_, cell, _ := start(t, replica.Config{})
	awaitWhole(t, cell)
	source := cell.Replicas[0]
	near, far := net.Pipe()
	defer near.Close()
	go func() {
		defer far.Close()
		_ = source.SendBackup(far) // the reader sees what comes of it
	}()
	reply := &pb.AdminReply{}
	if must(t, wire.ReadMessage(near, reply)); reply.Error != nil {
		t.Fatal(reply.Error)
	}
	source.Dispute()
	if _, err := storage.ReadSnapshot(near, nil); !errors.Is(err, storage.ErrBadSnapshot) {
		t.Errorf("reading the backup gives %v", err)
	}
	if err := source.StreamSnapshot(&pb.Address{Name: cell.Configs[1].Name, Addr: strings.Split(cell.Addrs(), ",")[1]}); !errors.Is(err, node.ErrDisputed) {
		t.Errorf("sending a snapshot gives %v", err)
	}
}

func TestCopyIsMarkedOnDiskUntilItIsConfirmed(t *testing.T) {
	_, cell := startFive(t)
	must(t, errors.Join(cell.Replicas[3].Close(), os.RemoveAll(cell.Configs[3].Dir), cell.Replicas[4].Close()))
	must(t, cell.Replicas[0].SetMarks(node.Marks{Copied: true})) // which leaves too few originals to confirm anybody
	must(t, errors.Join(cell.Replicas[0].Close(), cell.Restart(0), cell.Restart(3)))
	_, err := cell.Await(func(bastion.Status) bool { return cell.Replicas[3].Ready() == nil })
	must(t, err)
	if marks, err := cell.Replicas[3].Marks(); err != nil || !marks.Copied {
		t.Fatalf("after a snapshot the marks are %+v, %v", marks, err)
	}
	must(t, cell.Restart(4))
	awaitMarks(t, cell, 3, func(m node.Marks) bool { return m == node.Marks{} })
}

func TestMarksAndDisputeAreSetAsideWithTheirData(t *testing.T) {
	ctx, cell, _ := start(t, replica.Config{})
	must(t, cell.Replicas[2].Close())
	cfg := cell.Configs[2]
	dir, err := storage.OpenDir(cfg.Dir, storage.Identity{Cell: cfg.Cell, Replica: cfg.Name}, storage.Options{})
	must(t, err)
	must(t, errors.Join(dir.MarkDisputed("a dispute"), dir.WriteMarks(node.Marks{Doubt: node.Doubt{Index: 7, Hashes: "a doubt"}})))
	must(t, errors.Join(dir.Quarantine(node.ErrDiverged), dir.Close()))

	salvaged, err := admin.Salvage(ctx, filepath.Join(cfg.Dir, "quarantine", "1"), 0, filepath.Join(t.TempDir(), "backup"), nil)
	must(t, err)
	for _, want := range []string{"a dispute", "a doubt", "outvoted"} {
		if !slices.ContainsFunc(salvaged.Warnings, func(w string) bool { return strings.HasPrefix(w, "SUSPECT") && strings.Contains(w, want) }) {
			t.Errorf("no warning says %q: %q", want, salvaged.Warnings)
		}
	}
	must(t, cell.Restart(2))
	awaitWhole(t, cell)
}
