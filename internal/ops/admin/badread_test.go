package admin

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tallowmere/bastion/internal/server/replica"
	"github.com/tallowmere/bastion/internal/server/storage"
)

func init() { storage.BadReadPause = time.Millisecond }

// withBadReads returns a salvager whose disk fails those reads whose numbers isBad accepts, and their count.
// Only files whose paths contain part count.
func withBadReads(part string, isBad func(n int32) bool) (salvager, *atomic.Int32) {
	var reads atomic.Int32
	disk := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		isRead := op.Kind == errorfs.OpFileRead || op.Kind == errorfs.OpFileReadAt
		if isRead && strings.Contains(op.Path, part) && isBad(reads.Add(1)) {
			return &os.PathError{Op: "read", Path: op.Path, Err: syscall.EIO}
		}
		return nil
	}))
	return salvager{skipsDamage: true, opts: storage.Options{FS: disk}}, &reads
}

func TestSalvageLosesNothingToAPassingFailureOfReads(t *testing.T) {
	t.Parallel()
	const failures = 20
	disk, backup := crash(withLongTimeout(t), t), filepath.Join(t.TempDir(), "backup")
	for _, part := range []string{".blob", "raft-log"} {
		sound, reads := withBadReads(part, func(int32) bool { return false })
		whole, err := sound.run(t.Context(), disk.cfg.Dir, 0, backup, nil)
		if must(t, err); reads.Load() == 0 {
			t.Fatalf("no %s file was read", part)
		}
		for before := range reads.Load() {
			s, _ := withBadReads(part, func(n int32) bool { return n > before && n <= before+failures })
			got, err := s.run(t.Context(), disk.cfg.Dir, 0, backup, nil)
			if err != nil || got.Index != whole.Index || got.Nodes != whole.Nodes {
				t.Errorf("after %d good reads of %s files: entry %d of %d, without %v (%v)", before, part, got.Index, whole.Index, got.LeftOut, err)
			}
		}
	}
}

func TestSalvageLeavesOutContentsThatTheDiskKeepsFailingToRead(t *testing.T) {
	t.Parallel()
	disk := crash(withLongTimeout(t), t)
	s, _ := withBadReads(".blob", func(int32) bool { return true })
	got, err := s.run(t.Context(), disk.cfg.Dir, 0, filepath.Join(t.TempDir(), "backup"), nil)
	if must(t, err); !slices.Equal(got.LeftOut, []LostFile{{Path: "/kept"}}) {
		t.Errorf("it left out %v", got.LeftOut)
	}
}

func TestSalvageLosesNothingToAPassingFailureToOpenTheLog(t *testing.T) {
	t.Parallel()
	disk, backup := crash(withLongTimeout(t), t), filepath.Join(t.TempDir(), "backup")
	salvageFailing := func(nth int32) (Salvaged, int32) {
		var opens atomic.Int32
		fs := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpOpen && strings.Contains(op.Path, "raft-log") && filepath.Ext(op.Path) == ".log" && opens.Add(1) == nth {
				return &os.PathError{Op: "open", Path: op.Path, Err: syscall.EIO}
			}
			return nil
		}))
		got, err := salvager{opts: storage.Options{FS: fs}}.run(t.Context(), disk.cfg.Dir, 0, backup, nil)
		must(t, err)
		return got, opens.Load()
	}
	whole, opens := salvageFailing(0)
	if opens == 0 {
		t.Fatal("no segment was opened")
	}
	for before := range opens {
		if got, _ := salvageFailing(before + 1); got.Index != whole.Index {
			t.Errorf("after %d good opens: entry %d of %d", before, got.Index, whole.Index)
		}
	}
}

var noDescriptorForTheLog = storage.Options{FS: errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
	if op.Kind == errorfs.OpOpen && strings.Contains(op.Path, "raft-log") && filepath.Ext(op.Path) == ".log" {
		return &os.PathError{Op: "open", Path: op.Path, Err: syscall.EMFILE}
	}
	return nil
}))}

func TestRestoreDoesNotPassOverANeighbourForWantOfADescriptor(t *testing.T) {
	t.Parallel()
	disk := crash(withLongTimeout(t), t)
	if err := checkNeighbours(map[string]string{disk.cfg.Dir: "prod"}, 1, noDescriptorForTheLog); !errors.Is(err, syscall.EMFILE) {
		t.Errorf("it ended with %v", err)
	}
}

func TestRestoreDoesNotPassOverANeighboursLabelsForWantOfADescriptor(t *testing.T) {
	t.Parallel()
	dir := crash(withLongTimeout(t), t).cfg.Dir
	opts := storage.Options{FS: errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		return &os.PathError{Op: "open", Path: op.Path, Err: syscall.ENFILE}
	}))}
	if _, err := neighbours(replica.Config{Cell: "prod.1", Dir: dir + ".1"}, "prod", opts); !errors.Is(err, syscall.ENFILE) {
		t.Errorf("the search for neighbours ended with %v", err)
	}
	if _, err := formerAddrs(Summary{}, map[string]string{dir: "prod"}, opts); !errors.Is(err, syscall.ENFILE) {
		t.Errorf("the search for addresses ended with %v", err)
	}
}

func TestSalvageFailsIfItLacksADescriptorForTheLog(t *testing.T) {
	t.Parallel()
	disk := crash(withLongTimeout(t), t)
	got, err := salvager{opts: noDescriptorForTheLog}.run(t.Context(), disk.cfg.Dir, 0, filepath.Join(t.TempDir(), "backup"), nil)
	if !errors.Is(err, syscall.EMFILE) {
		t.Errorf("it ended at entry %d (%v)", got.Index, err)
	}
}
