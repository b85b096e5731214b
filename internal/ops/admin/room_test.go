package admin

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/server/replica"
	"github.com/tallowmere/bastion/internal/server/storage"
	"github.com/tallowmere/bastion/internal/test/expect"
	"github.com/tallowmere/bastion/internal/test/testcell"
)

func TestRestoreRefusesADiskWithNoRoomForLocksUnlessItIsTold(t *testing.T) {
	t.Parallel()
	const files, size = 16, 256 << 10
	ctx, backup := withLongTimeout(t), filepath.Join(t.TempDir(), "backup")
	cell := expect.That(testcell.Start(1, replica.Config{})).OK(t)
	defer cell.Close()
	c := expect.That(bastion.Dial(ctx, cell.Addrs())).OK(t)
	defer c.Close()
	for i := range files {
		expect.That(c.Write(ctx, fmt.Sprint("/f", i), make([]byte, size))).OK(t)
	}
	room := expect.That(Cell{Addrs: cell.Addrs()}.Backup(ctx, ctx, backup)).OK(t).Room
	// A cell that was just at its cap must fit on an empty disk like its own.
	if atCap := storage.CapacityFor(files * size); room > atCap || room < atCap*8/9 {
		t.Errorf("files that fill a disk of %d bytes to its cap are said to need %d", atCap, room)
	}

	try := func(capacity int64, overCap bool) (dir string, err error) {
		cfg := replica.Config{
			Cell: "restored", Name: "r", Members: []replica.Member{{Name: "r", Addr: "127.0.0.1:1"}},
			Dir: filepath.Join(t.TempDir(), "data"), Logger: slog.New(slog.DiscardHandler),
		}
		_, err = restore(backup, Restoration{Incarnation: 1, OverCap: overCap}, cfg, capacity, nil)
		return cfg.Dir, err
	}
	dir, err := try(room-1, false)
	if err == nil || !strings.Contains(err.Error(), "--over-cap") {
		t.Errorf("with too little room it gave %v", err)
	}
	if _, err := os.Stat(dir); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("it has made its directory, or else %v", err)
	}
	expect.That(try(room-1, true)).OK(t)
	expect.That(try(room, false)).OK(t)
}

func TestANewDirectoryHasTheRoomOfTheDiskThatItWillBeOn(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	total := int64(expect.That(vfs.Default.GetDiskUsage(dir)).OK(t).TotalBytes)
	for _, path := range []string{dir, filepath.Join(dir, "not", "yet")} {
		if capacity := expect.That(storage.MeasureNewDir(path, storage.Options{})).OK(t); capacity <= 0 || capacity > total {
			t.Errorf("%s has %d bytes, on a disk of %d", path, capacity, total)
		}
	}
}
