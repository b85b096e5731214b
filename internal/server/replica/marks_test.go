package replica_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/core/consensus"
	"github.com/tallowmere/bastion/internal/core/node"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/ops/admin"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/server/replica"
	"github.com/tallowmere/bastion/internal/test/testcell"
)

func startFiveAtVersionThree(t *testing.T) *testcell.Cell {
	_, cell := startFive(t)
	abortAll(t, cell)
	for i, cfg := range cell.Configs {
		must(t, os.RemoveAll(cfg.Dir))
		must(t, replica.FoundWith(cfg, 3, emptyStateAtVersionThree))
		must(t, cell.Restart(i))
	}
	// This stands for the earlier release's first election.
	_, err := cell.Await(func(s bastion.Status) bool {
		return !slices.ContainsFunc(s.Replicas, func(r bastion.ReplicaStatus) bool { return !consensus.AdvisesVouch(r.Detail) })
	})
	must(t, err)
	must(t, admin.Cell{Addrs: cell.Addrs()}.Vouch(t.Context(), "r0", "r1", "r2"))
	awaitWhole(t, cell)
	_, err = cell.Await(func(s bastion.Status) bool { return s.Version == 3 })
	must(t, err)
	return cell
}

func emptyStateAtVersionThree(put func(state.Record) error) (err error) {
	st := state.New()
	st.Apply(0, &pb.Batch{Version: 3})
	for record := range st.TakeChanges().Records() {
		err = errors.Join(err, put(record))
	}
	return err
}

func awaitMarks(t *testing.T, cell *testcell.Cell, i int, ok func(node.Marks) bool) {
	t.Helper()
	_, err := cell.Await(func(bastion.Status) bool {
		marks, err := cell.Replicas[i].Marks()
		return err == nil && ok(marks)
	})
	must(t, err)
}

// Two of five are down, so the replica with a wrong file cannot be outvoted.
func TestDoubtOutlivesARestart(t *testing.T) {
	cell, ctx := startFiveAtVersionThree(t), patiently(t)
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

func TestDoubtOfAnEarlierReleaseOutlivesTheUpgrade(t *testing.T) {
	cell := startFiveAtVersionThree(t)
	abortAll(t, cell)
	writeOldDoubt(t, cell.Configs[2].Dir)
	must(t, cell.Restart(2))
	if err := cell.Replicas[2].CheckState(); err == nil || !strings.Contains(err.Error(), "the hashes are a doubt") {
		t.Errorf("after a restart it says %v", err)
	}
}

// With two copies and one replica down, there are too few originals to confirm anybody.
func TestCopyIsMarkedOnDiskUntilItIsConfirmed(t *testing.T) {
	cell := startFiveAtVersionThree(t)
	for _, r := range cell.Replicas[2:] {
		must(t, r.Close())
	}
	writeOldDoubt(t, cell.Configs[2].Dir) // which also marks it as a copy
	must(t, errors.Join(os.RemoveAll(cell.Configs[3].Dir), cell.Restart(2), cell.Restart(3)))
	awaitMarks(t, cell, 3, func(m node.Marks) bool { return m.Copied })
	must(t, cell.Restart(4))
	for _, i := range []int{2, 3} {
		awaitMarks(t, cell, i, func(m node.Marks) bool { return m == node.Marks{} })
	}
}
