package replica_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tallowmere/bastion/internal/ops/admin"
	"github.com/tallowmere/bastion/internal/test/testcell"
)

// takeMovedOnesPath moves the first replica's directory, gives the second the path that it had, and starts the second first.
// The third stays down, so that neither can be admitted.
func takeMovedOnesPath(t *testing.T, cell *testcell.Cell, fill func(path string) error) {
	t.Helper()
	moved, taker := &cell.Configs[0], &cell.Configs[1]
	must(t, os.Rename(moved.Dir, moved.Dir+".moved"))
	moved.Dir, taker.Dir = moved.Dir+".moved", moved.Dir
	must(t, fill(taker.Dir))
	for _, i := range []int{1, 0} {
		must(t, cell.Restart(i))
		if why := cell.Replicas[i].Ready().Error(); !strings.HasPrefix(why, "unproven") || strings.Contains(why, "started away from a witness") {
			t.Fatalf("replica %d says %q", i, why)
		}
	}
	must(t, cell.Restart(2))
}

func TestEmptyDirectoryAtAMovedOnesPathDoesNotStrandIt(t *testing.T) {
	cell := startUnused(t)
	abortAll(t, cell)
	must(t, os.RemoveAll(cell.Configs[1].Dir))
	takeMovedOnesPath(t, cell, func(string) error { return nil })
	must(t, admin.Cell{Addrs: cell.Addrs()}.VouchEmpty(t.Context(), cell.Configs[1].Name))
	awaitWhole(t, cell)
}

// The old copy was made at that very path, so its mark does not show that it has been anywhere else.
func TestOldDirectoryAtAMovedOnesPathDoesNotStrandIt(t *testing.T) {
	cell := startUnused(t)
	abortAll(t, cell)
	a, b, old := &cell.Configs[0], &cell.Configs[1], filepath.Join(t.TempDir(), "old")
	must(t, os.CopyFS(old, os.DirFS(b.Dir)))
	must(t, errors.Join(os.Rename(a.Dir, a.Dir+".moved"), os.Rename(b.Dir, a.Dir), os.Rename(a.Dir+".moved", b.Dir)))
	a.Dir, b.Dir = b.Dir, a.Dir
	for i := range cell.Replicas {
		must(t, cell.Restart(i))
	}
	awaitWhole(t, cell)
	abortAll(t, cell)
	must(t, os.RemoveAll(b.Dir))
	takeMovedOnesPath(t, cell, func(path string) error { return os.CopyFS(path, os.DirFS(old)) })
	awaitWhole(t, cell)
}
