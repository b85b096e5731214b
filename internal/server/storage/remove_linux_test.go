package storage

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"golang.org/x/sys/unix"
)

// A removal is a large file on the real disk, and a gradualFS that counts its steps.
type removal struct {
	path     string
	contents []byte
	fs       gradualFS
	steps    int
}

const stepsInRemoval = 3

// newRemoval has the disk call hook before each of its operations.
func newRemoval(t *testing.T, hook func(op errorfs.Op) error) *removal {
	r := &removal{path: filepath.Join(t.TempDir(), "table"), contents: bytes.Repeat([]byte{7}, stepsInRemoval*removalStep)}
	check(os.WriteFile(r.path, r.contents, 0o600))
	r.fs = gradualFS{errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(hook)), isExt4WithoutJournal, func(time.Duration) { r.steps++ }}
	return r
}

func allowAll(errorfs.Op) error { return nil }

func TestLargeFileIsFreedInSteps(t *testing.T) {
	for name, remove := range map[string]func(r *removal) error{
		"alone":           func(r *removal) error { return r.fs.Remove(r.path) },
		"with its folder": func(r *removal) error { return r.fs.RemoveAll(filepath.Dir(r.path)) },
	} {
		r := newRemoval(t, allowAll)
		check(remove(r))
		if _, err := os.Stat(r.path); !errors.Is(err, os.ErrNotExist) || r.steps != stepsInRemoval {
			t.Errorf("%s it took %d steps, and looking for it gives %v", name, r.steps, err)
		}
	}
}

func TestFileThatSomebodyStillHasIsNotCut(t *testing.T) {
	// Each takes hold of the file, and returns a way to read it later.
	for name, hold := range map[string]func(path string) func() []byte{
		"linked": func(path string) func() []byte {
			check(os.Link(path, path+".link"))
			return func() []byte { return must(os.ReadFile(path + ".link")) }
		},
		"open": func(path string) func() []byte {
			file := must(os.Open(path))
			t.Cleanup(func() { check(file.Close()) })
			return func() []byte { return must(io.ReadAll(file)) }
		},
		"mapped": func(path string) func() []byte {
			file := must(os.Open(path))
			mapping := must(unix.Mmap(int(file.Fd()), 0, stepsInRemoval*removalStep, unix.PROT_READ, unix.MAP_SHARED))
			check(file.Close())
			t.Cleanup(func() { check(unix.Munmap(mapping)) })
			return func() []byte { return mapping }
		},
	} {
		var read func() []byte
		r := newRemoval(t, func(op errorfs.Op) error {
			if op.Kind == errorfs.OpRemove { // the last moment at which it has a name
				read = hold(op.Path)
			}
			return nil
		})
		check(r.fs.Remove(r.path))
		if r.steps > 0 || !bytes.Equal(read(), r.contents) {
			t.Errorf("a file that is %s was cut %d times", name, r.steps)
		}
	}
}

func TestFileBehindASymbolicLinkIsNotCut(t *testing.T) {
	r := newRemoval(t, allowAll)
	for _, target := range []string{r.path, filepath.Dir(r.path)} {
		link := filepath.Join(t.TempDir(), "link")
		check(os.Symlink(target, link))
		check(r.fs.RemoveAll(link))
		check(os.Symlink(target, link))
		check(r.fs.Remove(link))
	}
	if !bytes.Equal(must(os.ReadFile(r.path)), r.contents) {
		t.Error("the file has changed")
	}
}

// A segment that came back without its end would look like damage.
func TestFileIsNotCutWhileAPowerCutCouldBringItBack(t *testing.T) {
	r := newRemoval(t, func(op errorfs.Op) error {
		if isSync(op) {
			return syscall.EIO
		}
		return nil
	})
	if err := r.fs.Remove(r.path); !errors.Is(err, syscall.EIO) || r.steps > 0 {
		t.Errorf("it was cut %d times, and the result is %v", r.steps, err)
	}
}

func TestInodeIsKeptUntilItsNameHasGoneDurablyWithoutAJournal(t *testing.T) {
	for _, lacksJournal := range []bool{true, false} {
		keptAtSync := map[string]bool{}
		r := newRemoval(t, func(op errorfs.Op) error {
			for _, descriptor := range must(filepath.Glob("/proc/self/fd/*")) {
				target, _ := os.Readlink(descriptor) // some have just been closed
				if path, isGone := strings.CutSuffix(target, " (deleted)"); isGone && isSync(op) && op.Path == filepath.Dir(path) {
					keptAtSync[path] = true
				}
			}
			return nil
		})
		check(os.Truncate(r.path, 1))
		file := must(filepath.EvalSymlinks(r.path))
		r.fs.lacksJournal = func(string) bool { return lacksJournal }
		check(os.WriteFile(file+".old", nil, 0o600))
		check(os.WriteFile(file+".new", nil, 0o600))
		check(folder{r.fs, filepath.Dir(file)}.rename("table.new", "table.old"))
		wasReplacedKept := keptAtSync[file+".old"]
		check(folder{r.fs, filepath.Dir(filepath.Dir(file))}.removeDurably(filepath.Base(filepath.Dir(file))))
		if wasReplacedKept != lacksJournal || keptAtSync[file] != lacksJournal || keptAtSync[filepath.Dir(file)] != lacksJournal || r.steps > 0 {
			t.Errorf("lacks a journal: %v; kept while their folders were synced: %v, and as it was replaced: %v; cut %d times", lacksJournal, keptAtSync, wasReplacedKept, r.steps)
		}
	}
}

func TestRemovalPausesUnlessAWriteWaitsForRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := &fullDisk{}
		pause := func() time.Duration {
			began := time.Now()
			withGradualRemoval(vfs.Default, disk).(gradualFS).afterStep(time.Millisecond)
			return time.Since(began)
		}
		usual := pause()
		disk.waiting.Add(1)
		if full := pause(); usual != removalPauseFactor*time.Millisecond || full != 0 {
			t.Errorf("it pauses for %v, and on a full disk for %v", usual, full)
		}
	})
}
