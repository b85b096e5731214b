package replica_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/server/replica"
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
