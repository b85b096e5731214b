package compat

import (
	"archive/zip"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/core/consensus"
	"github.com/tallowmere/bastion/internal/ops/admin"
	"github.com/tallowmere/bastion/internal/server/replica"
	"github.com/tallowmere/bastion/internal/server/storage"
	"github.com/tallowmere/bastion/internal/test/testcell"
	"github.com/tallowmere/bastion/internal/version"
)

// releases have the cell version of each. Their own programs made testdata/released, by its make.sh.
var releases = map[string]uint32{"f1bc38a5": 1, "a02c09d": 2, "b30bd03c": 3, "10c139ec": 6, "1c4515cb": 7, "13a468f2": 8}

// earlyProgram is the first commit of version 1, from before cells and members had ids.
const earlyProgram = "926fc777"

var longPath = "/" + strings.Repeat("l", 200)

func unzip(t *testing.T, file, dir string) {
	archive, err := zip.OpenReader(file)
	check(t, err)
	defer archive.Close()
	check(t, os.CopyFS(dir, archive))
}

// releasedCell returns the three replicas that a release left, none of them started.
func releasedCell(t *testing.T, release string) *testcell.Cell {
	base, dir, ports := filepath.Join("testdata", "released", release), t.TempDir(), testcell.PortsFor(t)
	unzip(t, base+".zip", dir)
	summary, err := admin.Verify(base+".backup", nil)
	check(t, err)
	cfg := replica.Config{Cell: summary.Cell, RaiseAfter: time.Millisecond, Logger: slog.New(slog.DiscardHandler)}
	for i := range 3 {
		cfg.Members = append(cfg.Members, replica.Member{Name: fmt.Sprint("r", i+1), Addr: ports.Addr(i)})
	}
	cell := &testcell.Cell{Replicas: make([]*replica.Replica, 3)}
	for _, m := range cfg.Members {
		cfg.Name = m.Name
		cfg.Dir = filepath.Join(dir, m.Name)
		cell.Configs = append(cell.Configs, cfg)
	}
	return cell
}

func wantReleasedFiles(ctx context.Context, t *testing.T, c *bastion.Client, addrs string) {
	want := func(path, contents string) {
		if f, err := c.Fetch(ctx, path); err != nil || f.Data != contents {
			t.Errorf("%s holds %.20q, %v", path, f.Data, err)
		}
	}
	for path, contents := range files {
		want(path, contents)
	}
	for i := range 200 {
		want(fmt.Sprint("/many/", i), fmt.Sprint(i))
	}
	for principal, want := range map[string]error{"alice": nil, "mallory": bastion.ErrPermission} {
		other, err := bastion.Dial(ctx, addrs, bastion.WithPrincipal(principal, false))
		check(t, err)
		if _, err := other.Fetch(ctx, "/private"); !errors.Is(err, want) {
			t.Errorf("%s read /private with %v, want %v", principal, err, want)
		}
		check(t, other.Close())
	}
}

func wantReleasedLocks(ctx context.Context, t *testing.T, c *bastion.Client) {
	lastOf := func(path string) bastion.Sequencer {
		f, err := c.Fetch(ctx, path)
		check(t, err)
		sequencer, err := bastion.ParseSequencer(f.Data)
		check(t, err)
		return sequencer
	}
	check(t, c.Check(ctx, lastOf("/held")))
	if lock, err := c.LockInfo(ctx, longPath); err != nil || lock.Generation != lastOf(longPath).Number {
		t.Errorf("the idle lock is %+v, %v", lock, err)
	}
}

// The cell was killed with some writes only in its logs. The second start reads what the new version has saved.
func TestCellOfAnOldReleaseOpensWholeAndRisesByItself(t *testing.T) {
	for release := range releases {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			cell := releasedCell(t, release)
			runReleasedCell(t, cell, func() { vouchForArchive(t, cell) })
			runReleasedCell(t, cell, func() {})
		})
	}
}

// vouchForArchive gives the word if status asks for it. With no witness, and no date or an old one, the directories may be former members' images.
func vouchForArchive(t *testing.T, cell *testcell.Cell) {
	status, err := cell.Await(func(s bastion.Status) bool {
		return s.Master != "" || slices.ContainsFunc(s.Replicas, func(r bastion.ReplicaStatus) bool { return consensus.SaysExpired(r.Detail) })
	})
	check(t, err)
	if status.Master != "" {
		return
	}
	ctx, cancel := context.WithTimeout(t.Context(), testcell.Timeout)
	defer cancel()
	var names []string
	for _, cfg := range cell.Configs {
		names = append(names, cfg.Name)
	}
	check(t, admin.Cell{Addrs: cell.Addrs()}.Vouch(ctx, names...))
}

func runReleasedCell(t *testing.T, cell *testcell.Cell, onceStarted func()) {
	for i := range cell.Configs {
		check(t, cell.Restart(i))
		defer func() { check(t, cell.Replicas[i].Abort()) }()
	}
	onceStarted()
	_, err := cell.Await(func(s bastion.Status) bool { return s.Spare == 1 && s.Version == int(version.Cell.Newest) })
	check(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), testcell.Timeout)
	defer cancel()
	c, err := bastion.Dial(ctx, cell.Addrs())
	check(t, err)
	defer c.Close()
	wantReleasedLocks(ctx, t, c)
	wantReleasedFiles(ctx, t, c, cell.Addrs())
	_, err = admin.Cell{Addrs: cell.Addrs()}.Backup(ctx, ctx, filepath.Join(t.TempDir(), "backup"))
	check(t, err)
}

// Or the test above would say nothing of old entries.
func TestReleasedDirectoriesHaveEntriesThatTheirStoresLack(t *testing.T) {
	for release, cellVersion := range releases {
		cfg := releasedCell(t, release).Configs[0]
		dir, err := storage.OpenDir(cfg.Dir, storage.Identity{Cell: cfg.Cell, Replica: cfg.Name}, storage.Options{})
		check(t, err)
		log, found, err := dir.OpenLog()
		check(t, err)
		store, err := dir.OpenStore(found.BaseIndex)
		check(t, err)
		at, err := store.Position()
		check(t, err)
		if unapplied := found.BaseIndex + uint64(len(found.Entries)) - at.Index; unapplied < 100 || dir.Version() != cellVersion {
			t.Errorf("%s is of version %d, and has %d such entries", release, dir.Version(), unapplied)
		}
		check(t, errors.Join(store.Close(), log.Close(), dir.Close()))
	}
}

func TestDirectoryOfTheEarlyProgramIsRefusedAndNotSetAside(t *testing.T) {
	r, err := replica.Start(releasedCell(t, earlyProgram).Configs[0])
	if err == nil {
		check(t, r.Abort())
	}
	if !errors.Is(err, storage.ErrOlderFormat) || !strings.Contains(err.Error(), "bastion backup --data") {
		t.Errorf("got %v", err)
	}
}

// whileServingSalvaged restores a backup of a stopped replica's directory.
func whileServingSalvaged(t *testing.T, dir string, f func(ctx context.Context, c *bastion.Client, addr string)) {
	file := filepath.Join(t.TempDir(), "backup")
	salvaged, err := admin.Salvage(t.Context(), dir, 0, file, nil)
	check(t, err)
	if len(salvaged.Warnings) > 0 || salvaged.Index != salvaged.LogIndex {
		t.Errorf("it was not read whole: %+v", salvaged)
	}
	cfg := singleReplica(t, "restored")
	_, err = admin.Restore(file, admin.Restoration{Incarnation: 1}, cfg, nil)
	check(t, err)
	whileServing(t, cfg, func(ctx context.Context, c *bastion.Client) { f(ctx, c, cfg.ListenAddr()) })
}

func TestDirectoryOfTheEarlyProgramIsSalvagedWhole(t *testing.T) {
	whileServingSalvaged(t, releasedCell(t, earlyProgram).Configs[0].Dir, func(ctx context.Context, c *bastion.Client, addr string) {
		wantReleasedFiles(ctx, t, c, addr)
	})
}

// By the later rule there is no grant to the evicted session. Every later session would then have another id, and its writes no effect.
func TestLogOfTheEarlyProgramIsAppliedByItsOwnRules(t *testing.T) {
	dir := t.TempDir()
	unzip(t, filepath.Join("testdata", "released", earlyProgram+"-evicted.zip"), dir)
	whileServingSalvaged(t, filepath.Join(dir, "r1"), func(ctx context.Context, c *bastion.Client, _ string) {
		if f, err := c.Fetch(ctx, "/after"); err != nil || f.Data != "eviction" {
			t.Errorf("the last write left %q, %v", f.Data, err)
		}
	})
}

func TestBackupOfAnOldReleaseRestoresWhole(t *testing.T) {
	for _, release := range append(slices.Collect(maps.Keys(releases)), earlyProgram) {
		cfg := singleReplica(t, "restored")
		_, err := admin.Restore(filepath.Join("testdata", "released", release+".backup"), admin.Restoration{Incarnation: 1}, cfg, nil)
		check(t, err)
		whileServing(t, cfg, func(ctx context.Context, c *bastion.Client) { wantReleasedFiles(ctx, t, c, cfg.ListenAddr()) })
	}
}
