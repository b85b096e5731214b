package replica_test

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/server/replica"
	"github.com/tallowmere/bastion/internal/server/storage"
	"github.com/tallowmere/bastion/internal/test/testcell"
	"github.com/tallowmere/bastion/internal/version"
)

func soleFounder(t *testing.T) replica.Config {
	return replica.Config{
		Cell: "cell", Name: "r1", Members: []replica.Member{{Name: "r1", Addr: testcell.PortsFor(t).Addr(0)}},
		Dir: t.TempDir(), Logger: slog.New(slog.DiscardHandler),
	}
}

// foundThroughPowerCuts founds a cell on disk, and returns what a power cut would have left before each sync.
func foundThroughPowerCuts(t *testing.T, cfg replica.Config, disk *vfs.MemFS) (survivors []*vfs.MemFS) {
	var mu sync.Mutex
	watched := errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData {
			mu.Lock()
			defer mu.Unlock()
			survivors = append(survivors, disk.CrashClone(vfs.CrashCloneCfg{}))
		}
		return nil
	}))
	must(t, replica.Found(replica.OnDisk(cfg, watched)))
	return survivors
}

func TestFoundingThatLosesPowerCanBeRepeated(t *testing.T) {
	cfg, disk := soleFounder(t), vfs.NewCrashableMem()
	survivors := foundThroughPowerCuts(t, cfg, disk)
	if err := replica.Found(replica.OnDisk(cfg, disk.CrashClone(vfs.CrashCloneCfg{}))); !errors.Is(err, storage.ErrNotEmpty) {
		t.Errorf("a founding that had finished was repeated, with %v", err)
	}
	// The second attempt has the most to discard after the last of those cuts, and may itself lose power.
	last := survivors[len(survivors)-1].CrashClone(vfs.CrashCloneCfg{})
	for i, left := range append(survivors, foundThroughPowerCuts(t, cfg, last)...) {
		if err := replica.Found(replica.OnDisk(cfg, left)); err != nil {
			t.Errorf("cut %d: %v", i, err)
		}
	}
}

func TestUnfinishedFoundingIsNotServed(t *testing.T) {
	cfg, cut := soleFounder(t), errors.New("cut short")
	if err := replica.FoundWith(cfg, version.Cell.Oldest, func(func(state.Record) error) error { return cut }); !errors.Is(err, cut) {
		t.Fatal(err)
	}
	if _, err := replica.Start(cfg); err == nil || !strings.Contains(err.Error(), "run it again") {
		t.Fatalf("got %v", err)
	}
	must(t, replica.Found(cfg))
	r, err := replica.Start(cfg)
	must(t, err)
	c, err := bastion.Dial(t.Context(), r.Addr())
	must(t, err)
	must(t, errors.Join(c.Close(), r.Close()))

	// An older release would serve from a directory that has the mark, and leave it there.
	must(t, os.WriteFile(filepath.Join(cfg.Dir, "FOUNDING"), nil, 0o600))
	if err := replica.Found(cfg); !errors.Is(err, storage.ErrNotEmpty) {
		t.Errorf("a directory that has been served was founded again, with %v", err)
	}
}

func TestMemberThatWasStartedOnAnEmptyDiskIsNotFoundedAgain(t *testing.T) {
	cfg := soleFounder(t)
	r, err := replica.Start(cfg)
	must(t, err)
	must(t, r.Close())
	if err := replica.Found(cfg); !errors.Is(err, storage.ErrNotEmpty) {
		t.Errorf("got %v", err)
	}
}
