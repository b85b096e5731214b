package replica_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/core/node"
	"github.com/tallowmere/bastion/internal/ops/admin"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/server/replica"
	"github.com/tallowmere/bastion/internal/server/storage"
	"github.com/tallowmere/bastion/internal/test/testcell"
	"github.com/tallowmere/bastion/internal/version"
)

// awaitHalted waits until the status of each of some replicas says that it has halted, and why.
func awaitHalted(t *testing.T, cell *testcell.Cell, why string, replicas ...int) {
	t.Helper()
	_, err := cell.Await(func(s bastion.Status) bool {
		return !slices.ContainsFunc(replicas, func(i int) bool {
			return s.Replicas[i].State != node.StateHalted || !strings.Contains(s.Replicas[i].Detail, why) || cell.Replicas[i].Ready() == nil
		})
	})
	must(t, err)
}

func wantNothingSetAside(t *testing.T, cell *testcell.Cell) {
	t.Helper()
	for _, cfg := range cell.Configs {
		if _, err := os.Stat(filepath.Join(cfg.Dir, "quarantine")); !errors.Is(err, os.ErrNotExist) {
			t.Errorf("%s has set its data aside", cfg.Name)
		}
	}
}

// awaitSaved waits until every store has the file.
func awaitSaved(t *testing.T, cell *testcell.Cell, path string) {
	t.Helper()
	_, err := cell.Await(func(bastion.Status) bool {
		return !slices.ContainsFunc(cell.Replicas, func(r *replica.Replica) bool {
			value, _ := r.Stored([]byte("\x04" + path))
			return value == nil
		})
	})
	must(t, err)
}

func TestCellWithNoMajorityStaysHaltedUntilAnOperatorChooses(t *testing.T) {
	ctx, cell, c := start(t, replica.Config{})
	_, err := c.Write(ctx, "/f", []byte("the true contents"))
	must(t, err)
	awaitSaved(t, cell, "/f")
	must(t, cell.Replicas[0].Close())
	if !tamper(t, cell, 1, "true", "fake") || !tamper(t, cell, 2, "true", "mock") {
		t.Fatal("a store lacks the file")
	}
	for range 2 { // a restart must not settle it
		for i := range cell.Replicas {
			must(t, cell.Restart(i))
		}
		awaitHalted(t, cell, "no majority can agree", 0, 1, 2)
		if err := (admin.Cell{Addrs: cell.Addrs()}).Vouch(ctx, "r0"); !strings.Contains(fmt.Sprint(err), "no majority") {
			t.Errorf("vouching gave %v", err)
		}
		for _, r := range cell.Replicas {
			must(t, r.Close())
		}
		wantNothingSetAside(t, cell)
	}

	// Each copy is whole: undo the tampering, take the marks away, and the cell is as it was.
	tamper(t, cell, 1, "fake", "true")
	tamper(t, cell, 2, "mock", "true")
	for _, cfg := range cell.Configs[1:] { // if a poll came before the audit, a witness has the sum of a tampered state
		witness, err := storage.WitnessPath(storage.DefaultWitnessDir(), cfg.Dir)
		must(t, errors.Join(err, storage.EraseWitness(witness)))
	}
	for i, cfg := range cell.Configs {
		must(t, os.Remove(filepath.Join(cfg.Dir, "DISPUTED")))
		must(t, cell.Restart(i))
	}
	awaitWhole(t, cell)
	wantFile(ctx, t, cell, "/f", "the true contents")
}

func wantFile(ctx context.Context, t *testing.T, cell *testcell.Cell, path, want string) {
	t.Helper()
	c, err := bastion.Dial(ctx, cell.Addrs())
	must(t, err)
	defer c.Close()
	if f, err := c.Fetch(ctx, path); err != nil || f.Data != want {
		t.Errorf("%s holds %q, %v", path, f.Data, err)
	}
}

func TestAFaultInEveryReplicasMemorySetsNoDiskAside(t *testing.T) {
	ctx, cell, c := start(t, replica.Config{})
	_, err := c.Write(ctx, "/f", []byte("acknowledged"))
	must(t, err)
	for _, r := range cell.Replicas {
		r.Diverge(node.ErrFaultInMemory)
		<-r.Done()
		if !errors.Is(r.Err(), node.ErrFaultInMemory) {
			t.Errorf("a replica stopped with %v", r.Err())
		}
	}
	if wantNothingSetAside(t, cell); t.Failed() {
		return
	}
	for i := range cell.Replicas {
		must(t, cell.Restart(i))
	}
	awaitWhole(t, cell)
	wantFile(ctx, t, cell, "/f", "acknowledged")
}

func TestDisputeOutlivesARestart(t *testing.T) {
	_, cell, _ := start(t, replica.Config{})
	cell.Replicas[2].Dispute()
	awaitHalted(t, cell, node.ErrDisputed.Error(), 2)
	must(t, cell.Replicas[2].Close())
	must(t, cell.Restart(2))
	if err := cell.Replicas[2].Ready(); !strings.Contains(fmt.Sprint(err), node.ErrDisputed.Error()) {
		t.Errorf("after a restart it says %v", err)
	}
}

// unreadable are records that only a later program could have written.
var unreadable = map[string]storage.Record{
	"version": {Key: []byte("\x01"), Value: pb.Encode(&pb.CellRecord{Version: version.Cell.Newest + 1})},
	"kind":    {Key: []byte("\x7f/later"), Value: []byte("x")},
	"field":   {Key: []byte("\x06later"), Value: []byte("\xc0\x3e\x01")}, // field 1000
}

func TestUnreadableRecordStopsAStartAndIsKept(t *testing.T) {
	for name, record := range unreadable {
		t.Run(name, func(t *testing.T) {
			_, cell, _ := start(t, replica.Config{})
			must(t, cell.Replicas[2].Close())
			editStore(t, cell.Configs[2], func(*storage.View) []storage.Record { return []storage.Record{record} })
			if _, err := replica.Start(cell.Configs[2]); !errors.Is(err, version.ErrUnsupported) {
				t.Errorf("got %v", err)
			}
			wantNothingSetAside(t, cell)
		})
	}
}

func TestUnreadableSnapshotHaltsItsReceiver(t *testing.T) {
	ctx, cell, c := start(t, replica.Config{})
	must(t, cell.Replicas[2].Close())
	for _, r := range cell.Replicas[:2] {
		must(t, r.Forge(unreadable["field"]))
	}
	must(t, os.RemoveAll(cell.Configs[2].Dir))
	must(t, cell.Restart(2))
	awaitHalted(t, cell, "cannot read the snapshot", 2)
	wantNothingSetAside(t, cell)
	_, err := c.Write(ctx, "/f", []byte("the others go on"))
	must(t, err)
}
