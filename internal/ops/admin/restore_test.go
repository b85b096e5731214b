package admin

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/server/replica"
	"github.com/tallowmere/bastion/internal/server/storage"
	"github.com/tallowmere/bastion/internal/test/testcell"
	"github.com/tallowmere/bastion/internal/version"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func withLongTimeout(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), 2*testcell.Timeout)
	t.Cleanup(cancel)
	return ctx
}

// startRestored starts a cell of one replica from a backup, and returns a client and the cell's address.
func startRestored(ctx context.Context, t *testing.T, backup string) (*bastion.Client, string) {
	t.Helper()
	cfg := replica.Config{
		Cell: "restored-" + filepath.Base(backup), Name: "r", Members: []replica.Member{{Name: "r", Addr: testcell.PortsFor(t).Addr(0)}},
		Dir: t.TempDir(), Logger: slog.New(slog.DiscardHandler),
	}
	summary, err := Verify(backup, nil)
	must(t, err)
	_, err = Restore(backup, Restoration{Incarnation: summary.Incarnation + 1}, cfg, nil)
	must(t, err)
	r, err := replica.Start(cfg)
	must(t, err)
	t.Cleanup(func() { must(t, r.Close()) })
	c, err := bastion.Dial(ctx, r.Addr())
	must(t, err)
	t.Cleanup(func() { must(t, c.Close()) })
	return c, r.Addr()
}

func expectFiles(ctx context.Context, t *testing.T, c *bastion.Client, want map[string]string) {
	t.Helper()
	for path, data := range want {
		if f, err := c.Fetch(ctx, path); err != nil || f.Data != data {
			t.Errorf("%s: read %.20q, %v; want %.20q", path, f.Data, err, data)
		}
	}
}

func expectAbsent(ctx context.Context, t *testing.T, c *bastion.Client, path string) {
	t.Helper()
	if _, err := c.Fetch(ctx, path); !errors.Is(err, bastion.ErrNotFound) {
		t.Errorf("%s should be absent, but reading it gave %v", path, err)
	}
}

// testdata/README.md says how these backups were made.
func TestBackupsOfEarlierProgramsRestore(t *testing.T) {
	t.Parallel()
	for commit, hasACLs := range map[string]bool{"34be595": false, "ea71ce9": true} {
		t.Run(commit, func(t *testing.T) {
			t.Parallel()
			ctx := withLongTimeout(t)
			c, addr := startRestored(ctx, t, filepath.Join("testdata", commit+".backup"))
			expectFiles(ctx, t, c, map[string]string{"/small": "hello", "/dir/large": strings.Repeat("large", 200), "/held": ""})
			if hasACLs {
				expectAccessKept(ctx, t, c, addr)
			}
			_, err := c.Write(ctx, "/dir/large", []byte("replaced"))
			must(t, err)

			// What the new cell has saved must be sound too.
			again := filepath.Join(t.TempDir(), "backup")
			_, err = Cell{Addrs: addr}.Backup(ctx, ctx, again)
			must(t, err)
			c, _ = startRestored(ctx, t, again)
			expectFiles(ctx, t, c, map[string]string{"/small": "hello", "/dir/large": "replaced"})
		})
	}
}

func expectAccessKept(ctx context.Context, t *testing.T, admin *bastion.Client, addr string) {
	for principal, want := range map[string]error{"alice": nil, "mallory": bastion.ErrPermission} {
		c, err := bastion.Dial(ctx, addr, bastion.WithPrincipal(principal, false))
		must(t, err)
		if _, err := c.Fetch(ctx, "/private"); !errors.Is(err, want) {
			t.Errorf("%s read /private with %v, want %v", principal, err, want)
		}
		must(t, c.Close())
	}
	if usage, err := admin.Usage(ctx, "alice"); err != nil || usage[0].Quota.Files != 7 {
		t.Errorf("alice's usage is %+v, %v", usage, err)
	}
	expectAbsent(ctx, t, admin, "/leader/leader") // it was ephemeral
}

// An older program must refuse the directory before it opens the store, as it does after a raise.
func TestRestoredDirectoryStatesItsBackupsVersion(t *testing.T) {
	ctx, shipped := withLongTimeout(t), version.Cell
	t.Cleanup(func() { version.Cell = shipped })
	version.Cell.Newest++
	cell, err := testcell.Start(1, replica.Config{})
	must(t, err)
	c, err := bastion.Dial(ctx, cell.Addrs())
	must(t, err)
	backup := filepath.Join(t.TempDir(), "backup")
	_, err = Cell{Addrs: cell.Addrs()}.Backup(ctx, ctx, backup)
	must(t, errors.Join(err, c.Close(), cell.Close()))
	cfg := replica.Config{Cell: "restored", Name: "r", Members: []replica.Member{{Name: "r", Addr: "127.0.0.1:1"}}, Dir: t.TempDir()}
	_, err = Restore(backup, Restoration{Incarnation: 1, Replace: true}, cfg, nil)
	must(t, err)

	version.Cell = shipped
	dir, err := storage.OpenDir(cfg.Dir, storage.Identity{Cell: cfg.Cell, Replica: cfg.Name}, storage.Options{})
	if err == nil {
		must(t, dir.Close())
	}
	if !errors.Is(err, version.ErrUnsupported) {
		t.Errorf("an older program opens the directory: %v", err)
	}
}

// The cell's own version must say so, and not only its founders' directories: it is what a later member goes by.
func TestCellThatIsRestoredWithAPlanShutsOutReleasesThatKnowOfNone(t *testing.T) {
	t.Parallel()
	ctx := withLongTimeout(t)
	cfg := replica.Config{
		Cell: "restored", Name: "r", Members: []replica.Member{{Name: "r", Addr: testcell.PortsFor(t).Addr(0)}},
		Dir: t.TempDir(), Logger: slog.New(slog.DiscardHandler), RequireProof: true,
	}
	_, err := Restore(filepath.Join("testdata", "ea71ce9.backup"), Restoration{Incarnation: 9}, cfg, nil)
	must(t, err)
	r, err := replica.Start(cfg)
	must(t, err)
	defer func() { must(t, r.Close()) }()
	must(t, Cell{Addrs: r.Addr()}.Vouch(ctx, "r"))
	c, err := bastion.Dial(ctx, r.Addr())
	must(t, err)
	defer func() { must(t, c.Close()) }()
	expectFiles(ctx, t, c, map[string]string{"/small": "hello"})
	if status, err := bastion.FetchStatus(ctx, r.Addr()); err != nil || status.Version != int(version.Cell.Newest) {
		t.Errorf("the cell's version is %d, %v", status.Version, err)
	}
}

func TestStatusSaysWhatARestoredCellWaitsFor(t *testing.T) {
	t.Parallel()
	ctx := withLongTimeout(t)
	c, addr := startRestored(ctx, t, filepath.Join("testdata", "ea71ce9.backup"))
	if _, err := c.TryAcquire(ctx, "/held"); !errors.Is(err, bastion.ErrBusy) || !strings.Contains(err.Error(), "restored") {
		t.Errorf("taking a lock: %v", err)
	}
	status, err := bastion.FetchStatus(ctx, addr)
	must(t, err)
	if detail := status.Replicas[0].Detail; !strings.Contains(detail, "locks wait") {
		t.Errorf("status says %q", detail)
	}
}

func TestRestoreRefusesAnIncarnationThatANeighbourHasReached(t *testing.T) {
	t.Parallel()
	parent := t.TempDir()
	restore := func(cell, name string, incarnation uint64) (string, error) {
		cfg := replica.Config{Cell: cell, Name: name, Members: []replica.Member{{Name: name, Addr: "127.0.0.1:1"}}, Dir: filepath.Join(parent, cell+name)}
		_, err := Restore(filepath.Join("testdata", "ea71ce9.backup"), Restoration{Incarnation: incarnation}, cfg, nil)
		return cfg.Dir, err
	}
	for _, step := range []struct {
		cell, name  string
		incarnation uint64
		refused     bool
	}{
		{"site.2", "a", 2, false},
		{"site.2", "b", 2, false}, // a fellow founder
		{"site.1", "a", 1, true},
		{"site3", "a", 2, true},
		{"unrelated", "a", 1, false},
		{"site.3", "a", 3, false},
	} {
		dir, err := restore(step.cell, step.name, step.incarnation)
		if _, absent := os.Stat(dir); (err != nil) != step.refused || (absent != nil) != step.refused {
			t.Errorf("%+v: got %v, and for its directory %v", step, err, absent)
		}
	}
}

// The cell of an earlier backup may since have been upgraded, and then counted far beyond its narrow range.
func TestRestoreOfAnEarlierBackupCountsAboveAnUpgradedCell(t *testing.T) {
	t.Parallel()
	ctx := withLongTimeout(t)
	c, _ := startRestored(ctx, t, filepath.Join("testdata", "ea71ce9.backup"))
	generation, err := c.Write(ctx, "/small", nil)
	must(t, err)
	upgraded := state.New().Numbering(state.WideRangeVersion)
	if last := upgraded.RevisionAt(time.Date(9999, 1, 1, 0, 0, 0, 0, time.UTC)); generation <= last {
		t.Errorf("the restored cell issued %#x, and the old one may have issued %#x", generation, last)
	}
}
