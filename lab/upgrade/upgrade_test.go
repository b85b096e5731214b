package upgrade

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/test/testcell"
	"github.com/tallowmere/bastion/internal/version"
	"github.com/tallowmere/bastion/lab/internal/cell"
)

// An upgrade is a site under load, and the two programs that it moves between.
type upgrade struct {
	*site
	load          *load
	shipped, next string
}

func TestRollingUpgradeUnderLoad(t *testing.T) {
	u := upgrade{shipped: build(t), next: build(t, nextRelease()...)}
	u.site = newSite(t, u.shipped)
	u.load = startLoad(t, u.site)

	u.roll(u.next, u.Replicas[:4])
	u.run(1, fmt.Sprintf("r5 supports cell version %v, not %d", version.Cell, nextVersion), u.next, "raise-version")
	u.roll(u.next, u.Replicas[4:])
	u.awaitInStatus(fmt.Sprint("every replica supports version ", nextVersion), u.shipped)
	u.run(1, "run the upgraded program", u.shipped, "raise-version")

	u.goBack()
	u.roll(u.next, u.Replicas)
	before := u.copyOfDisk(u.Replicas[1])

	u.load.mayAppend.Store(true)
	u.run(0, fmt.Sprint("the cell is at version ", nextVersion), u.next, "raise-version")
	u.load.mustAppend.Store(true)
	u.load.awaitProgress()
	u.run(1, "never lowered", u.shipped, "raise-version")
	u.wantNothingSetAside()

	u.shippedRefusesDirectory(u.Replicas[0])
	u.shippedHalts(u.Replicas[1], before, "cannot apply log entry")
	u.shippedHalts(u.Replicas[2], t.TempDir(), "cannot read the snapshot")
	u.replace(u.Proxies[0], u.next)
	u.load.awaitProgress()

	u.load.verify(u.shipped)
	u.wantNothingSetAside()
	for _, r := range u.Replicas {
		if strings.Contains(r.Log(), "hashes are") {
			t.Errorf("%s found that the replicas' states differ", r.Name)
		}
	}
}

// roll gives replicas a program one at a time, and makes each master, so that each mixture has both kinds of master.
func (u upgrade) roll(program string, replicas []*cell.Server) {
	u.t.Helper()
	for _, r := range replicas {
		u.replace(r, program)
		u.load.awaitProgress()
		u.run(0, r.Name+" is master", u.shipped, "handover", r.Name)
		u.load.awaitProgress()
		u.awaitWhole()
	}
}

// goBack returns every replica to the shipped program: one by way of a snapshot that the next one sends.
func (u upgrade) goBack() {
	first := u.Replicas[0]
	u.stop(first)
	check(u.t, os.RemoveAll(first.Data))
	u.start(first, u.shipped)
	u.awaitWhole()
	u.roll(u.shipped, u.Replicas[1:])
	if status := u.awaitWhole(); status.Version != nextVersion-1 {
		u.t.Fatalf("nobody has raised the version, and it is %d", status.Version)
	}
}

func (u upgrade) copyOfDisk(r *cell.Server) (dir string) {
	dir = u.t.TempDir()
	u.stop(r)
	check(u.t, os.CopyFS(dir, os.DirFS(r.Data)))
	u.start(r, u.next)
	u.awaitWhole()
	return dir
}

func (u upgrade) shippedRefusesDirectory(r *cell.Server) {
	u.await(r.Name+" to save under the new version", func(bastion.Status) bool {
		label, _ := os.ReadFile(filepath.Join(r.Data, "BASTION"))
		return strings.Contains(string(label), fmt.Sprint(`"cell_version":`, nextVersion))
	})
	u.stop(r)
	before := fingerprint(u.t, r.Data)
	u.start(r, u.shipped)
	select {
	case err := <-u.Failed():
		if want := fmt.Sprint("it is of cell version ", nextVersion); !strings.Contains(err.Error(), want) {
			u.t.Errorf("it did not say %q: %v", want, err)
		}
	case <-time.After(testcell.Timeout):
		u.t.Fatal("the shipped program runs on a directory of the next version")
	}
	if fingerprint(u.t, r.Data) != before {
		u.t.Error("it changed the directory that it refused")
	}
	r.Kill()
	u.start(r, u.next)
	u.awaitWhole()
}

// shippedHalts runs the shipped program on a disk that does not show the new version.
// It must halt when the master tells it, and the next program must go on from there.
func (u upgrade) shippedHalts(r *cell.Server, disk, why string) {
	u.stop(r)
	check(u.t, os.RemoveAll(r.Data))
	check(u.t, os.Rename(disk, r.Data))
	u.start(r, u.shipped)
	u.awaitHalted(r, why)
	u.load.awaitProgress()
	u.replace(r, u.next)
}

// A release that changes what entries mean without a new version must not get to outvote the old one.
func TestCarelessReleaseHaltsAndLosesNothing(t *testing.T) {
	shipped, careless := build(t), build(t, carelessRelease()...)
	s := newSite(t, shipped)
	l := startLoad(t, s)
	s.run(0, "r5 is master", shipped, "handover", "r5")

	upgraded := s.Replicas[:2]
	for _, r := range upgraded {
		s.stop(r)
		s.start(r, careless)
		s.awaitHalted(r, "outvoted by replicas that run another release")
		l.awaitProgress()
	}
	s.wantNothingSetAside()

	// The runbook's way out. The old program alone is not enough, since the state has been changed.
	for _, r := range upgraded {
		s.stop(r)
		s.start(r, shipped)
		s.awaitHalted(r, "outvoted")
		s.stop(r)
		check(t, os.Rename(r.Data, r.Data+".disputed"))
		s.start(r, shipped)
		s.await(r.Name+" to catch up", func(status bastion.Status) bool {
			return slices.ContainsFunc(status.Replicas, func(rs bastion.ReplicaStatus) bool { return rs.Name == r.Name && rs.State == "follower" })
		})
	}
	l.verify(shipped)
}
