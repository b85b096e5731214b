package admin

import (
	"context"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/node"
	"github.com/tallowmere/bastion/internal/server/replica"
	"github.com/tallowmere/bastion/internal/test/testcell"
)

// returnBesideRestored stops a cell of three, restores it at its first address, and starts its other two replicas again.
// The restored cell has a master unless it has absent members. If it is not the first incarnation, the old cell is.
func returnBesideRestored(ctx context.Context, t *testing.T, how Restoration, absent ...replica.Member) *testcell.Cell {
	dir := t.TempDir()
	cell, err := testcell.Start(3, replica.Config{})
	must(t, err)
	t.Cleanup(func() { must(t, cell.Close()) })
	_, err = cell.AwaitHealthy()
	must(t, err)
	summary, err := Cell{Addrs: cell.Addrs()}.Backup(ctx, ctx, filepath.Join(dir, "backup"))
	must(t, err)
	for _, r := range cell.Replicas {
		must(t, r.Close())
	}
	if how.Incarnation > 1 {
		restoreAsEarlierReleasesDid(t, cell, filepath.Join(dir, "backup"), summary)
	}
	restored := &cell.Configs[0]
	restored.Cell = "restored"
	restored.Dir = filepath.Join(dir, "data")
	restored.Members = append([]replica.Member{restored.Members[0]}, absent...)
	_, err = Restore(filepath.Join(dir, "backup"), how, *restored, nil)
	must(t, err)
	must(t, cell.Restart(0))
	if len(absent) == 0 {
		_, err = cell.AwaitHealthy()
		must(t, err)
	}
	must(t, cell.Restart(1))
	must(t, cell.Restart(2))
	return cell
}

// restoreAsEarlierReleasesDid keeps no incarnation among the ancestors. It runs the cell, and stops it.
func restoreAsEarlierReleasesDid(t *testing.T, cell *testcell.Cell, backup string, summary Summary) {
	for i := range cell.Configs {
		cfg := &cell.Configs[i]
		cfg.Cell += ".1"
		cfg.Dir += ".1"
		cfg.Ancestors = summary.Lineage()
		_, err := Restore(backup, Restoration{Incarnation: 1}, *cfg, nil)
		must(t, err)
		must(t, cell.Restart(i))
	}
	_, err := cell.AwaitHealthy()
	must(t, err)
	for _, r := range cell.Replicas {
		must(t, r.Close())
	}
}

func addressOfOld(cell *testcell.Cell) string {
	old := cell.Configs[1]
	return old.Cell + "@" + old.Members[1].Addr + "," + old.Members[2].Addr
}

func TestOldCellHaltsWhenItMeetsItsSuccessor(t *testing.T) {
	t.Parallel()
	wantOldCellHalted(t, Restoration{Incarnation: 1, Replace: true})
}

func TestOldCellThatAnEarlierReleaseRestoredHaltsToo(t *testing.T) {
	t.Parallel()
	wantOldCellHalted(t, Restoration{Incarnation: 2, Replace: true})
}

func wantOldCellHalted(t *testing.T, how Restoration) {
	ctx := withLongTimeout(t)
	cell := returnBesideRestored(ctx, t, how)
	for halted := 0; halted < 2; clock.Sleep(ctx, 10*time.Millisecond) {
		status, err := bastion.FetchStatus(ctx, addressOfOld(cell))
		must(t, err)
		halted = 0
		for _, r := range status.Replicas {
			if r.State == node.StateHalted && strings.Contains(r.Detail, `restored as "restored"`) {
				halted++
			}
		}
	}
	client, err := bastion.Dial(ctx, cell.Addrs())
	must(t, err)
	must(t, client.Close())
}

func TestOldCellServesBesideARestoreThatHasNotTakenItsPlace(t *testing.T) {
	t.Parallel()
	ports := testcell.PortsFor(t)
	for name, test := range map[string]struct {
		asCopy bool
		absent []replica.Member
	}{
		"a rehearsal":           {asCopy: true},
		"one that was given up": {absent: []replica.Member{{Name: "a", Addr: ports.Addr(0)}, {Name: "b", Addr: ports.Addr(1)}}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx := withLongTimeout(t)
			cell := returnBesideRestored(ctx, t, Restoration{Incarnation: 1, Replace: !test.asCopy}, test.absent...)
			client, err := bastion.Dial(ctx, addressOfOld(cell))
			must(t, err)
			defer client.Close()
			_, err = client.Write(ctx, "/file", nil)
			must(t, err)
		})
	}
}
