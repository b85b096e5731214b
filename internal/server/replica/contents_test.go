package replica_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/ops/admin"
	"github.com/tallowmere/bastion/internal/server/replica"
	"github.com/tallowmere/bastion/internal/server/storage"
	"github.com/tallowmere/bastion/internal/test/testcell"
)

var (
	trueContents = strings.Repeat("true", 1000)
	contentsKey  = []byte(state.FirstContentsKey + "/f")
)

// startWithFile returns a cell with no room for contents, once r2 has those of a file in its store.
func startWithFile(t *testing.T) (context.Context, *testcell.Cell, *bastion.Client) {
	ctx, cell, c := start(t, replica.Config{ContentsBytes: 1})
	_, err := c.Write(ctx, "/f", []byte(trueContents))
	must(t, err)
	for stored := []byte(nil); stored == nil; time.Sleep(10 * time.Millisecond) {
		stored, err = cell.Replicas[2].Stored(contentsKey)
		must(t, errors.Join(err, ctx.Err()))
	}
	return ctx, cell, c
}

func expectRepair(ctx context.Context, t *testing.T, cell *testcell.Cell, c *bastion.Client) {
	awaitWhole(t, cell)
	_, err := admin.Cell{Addrs: cell.Addrs()}.HandOver(ctx, "r2")
	must(t, err)
	if f, err := c.Fetch(ctx, "/f"); err != nil || f.Data != trueContents {
		t.Fatalf("read %.20q, %v", f.Data, err)
	}
}

func TestContentsThatGoBadStopARunningReplica(t *testing.T) {
	ctx, cell, c := startWithFile(t)
	must(t, cell.Replicas[2].Forge(storage.Record{Key: contentsKey, Delete: true}))
	select {
	case <-cell.Replicas[2].Done():
	case <-ctx.Done():
		t.Fatal("the replica went on without a file's contents")
	}
	if err := cell.Replicas[2].Err(); !errors.Is(err, storage.ErrDamaged) || !errors.Is(err, state.ErrBadContents) {
		t.Fatalf("it stopped with %v", err)
	}
	must(t, cell.Restart(2))
	expectRepair(ctx, t, cell, c)
}

// P7: it must know before it votes, so the scrub would be too late.
func TestBadContentsAreSetAsideAtTheStart(t *testing.T) {
	ctx, cell, c := startWithFile(t)
	if !tamper(t, cell, 2, "true", "fake") {
		t.Fatal("the contents are not in the store")
	}
	must(t, cell.Restart(2))
	if cause, err := os.ReadFile(filepath.Join(cell.Configs[2].Dir, "quarantine", "1", "CAUSE")); !strings.Contains(string(cause), "for at least one file") {
		t.Fatalf("set aside for %q, %v", cause, err)
	}
	if size, err := cell.Replicas[2].QuarantineBytes(); size < int64(len(trueContents)) {
		t.Errorf("it reports %d bytes set aside, %v", size, err)
	}
	expectRepair(ctx, t, cell, c)
}

func TestRestoreKeepsTheContentsOfTheFilesThatSurvive(t *testing.T) {
	ctx, cell, c := startWithFile(t)
	_, err := c.Write(ctx, "/gone", []byte(trueContents), bastion.Ephemeral())
	must(t, err)
	backup := filepath.Join(t.TempDir(), "backup")
	_, err = admin.Cell{Addrs: cell.Addrs()}.Backup(ctx, ctx, backup)
	must(t, err)

	cfg := replica.Config{Cell: "restored", Name: "r", Members: []replica.Member{{Name: "r", Addr: testcell.PortsFor(t).Addr(0)}}, Dir: t.TempDir(), Logger: cell.Configs[0].Logger}
	_, err = admin.Restore(backup, admin.Restoration{Incarnation: 1}, cfg, nil)
	must(t, err)
	restored, err := replica.Start(cfg)
	must(t, err)
	t.Cleanup(func() { must(t, restored.Close()) })
	reader, err := bastion.Dial(ctx, restored.Addr())
	must(t, err)
	t.Cleanup(func() { must(t, reader.Close()) })
	if f, err := reader.Fetch(ctx, "/f"); err != nil || f.Data != trueContents {
		t.Fatalf("read %.20q, %v", f.Data, err)
	}
}
