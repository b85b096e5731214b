package storage

import (
	"errors"
	"math/rand/v2"
	"path"
	"slices"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.uber.org/goleak"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

const testPath = "/srv/data"

var testID = Identity{Cell: "test", Replica: "r1"}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func testOptions(fs vfs.FS) Options {
	return Options{FS: fs, SegmentSize: 16 << 10, FlushSize: 64 << 10, InlineMaintenance: true}
}

// openFormatted opens the test directory as a replica would.
func openFormatted(opts Options) *Dir {
	d := must(OpenDir(testPath, testID, opts))
	if d.Empty() {
		check(d.Format())
	}
	return d
}

// A testDisk forgets unsynced writes, and lets a test step in before each change.
type testDisk struct {
	vfs.FS
	mem *vfs.MemFS

	mu   sync.Mutex
	hook func(op errorfs.Op) error
}

func newTestDisk(mem *vfs.MemFS) *testDisk {
	d := &testDisk{mem: mem}
	d.FS = errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
		d.mu.Lock()
		defer d.mu.Unlock()
		if d.hook == nil || op.Kind.ReadOrWrite() != errorfs.OpIsWrite || op.Kind == errorfs.OpFileClose {
			return nil
		}
		return d.hook(op)
	}))
	return d
}

func (d *testDisk) beforeChange(hook func(op errorfs.Op) error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.hook = hook
}

// swap is one change, since no hook sees it half done.
func (d *testDisk) swap(path, otherPath string) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.hook != nil {
		if err := d.hook(errorfs.Op{Kind: errorfs.OpRename, Path: path}); err != nil {
			return err
		}
	}
	return swapByRenames(d.mem, path, otherPath)
}

func swapByRenames(fs vfs.FS, path, otherPath string) error {
	return errors.Join(fs.Rename(path, path+tempSuffix), fs.Rename(otherPath, path), fs.Rename(path+tempSuffix, otherPath))
}

func isSync(op errorfs.Op) bool {
	return op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData
}

// cutPowerAtEverySync passes on, just before each sync, what a power cut would
// leave if none, some or all of the unsynced writes reached the disk.
func (d *testDisk) cutPowerAtEverySync(survivor func(*vfs.MemFS)) {
	rng := rand.New(rand.NewPCG(1, 2))
	d.beforeChange(func(op errorfs.Op) error {
		if isSync(op) {
			for _, percent := range []int{0, 50, 100} {
				survivor(d.mem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: rng}))
			}
		}
		return nil
	})
}

// failAt refuses the nth change from now, and with lasting all later ones too.
// The result reports whether that has happened.
func (d *testDisk) failAt(n int, lasting bool) (failed func() bool) {
	d.beforeChange(func(errorfs.Op) error {
		if n--; n == -1 || n < 0 && lasting {
			return syscall.ENOSPC
		}
		return nil
	})
	return func() bool {
		d.mu.Lock()
		defer d.mu.Unlock()
		return n < 0
	}
}

func afterPowerCut(mem *vfs.MemFS) *vfs.MemFS { return mem.CrashClone(vfs.CrashCloneCfg{}) }

// filesIn lists the paths in a folder of the test directory, sorted.
func filesIn(fs vfs.FS, name string) []string {
	paths := must(fs.List(path.Join(testPath, name)))
	slices.Sort(paths)
	for i := range paths {
		paths[i] = path.Join(testPath, name, paths[i])
	}
	return paths
}

func readFile(fs vfs.FS, file string) []byte { return must(folder{fs, "/"}.read(file)) }

func writeFile(fs vfs.FS, file string, data []byte) { check(folder{fs, "/"}.write(file, data)) }

func flipBit(fs vfs.FS, file string, offset int) {
	data := readFile(fs, file)
	data[offset] ^= 1 << (offset % 8)
	writeFile(fs, file, data)
}

func randomBytes(rng *rand.Rand, n int) []byte {
	b := make([]byte, n+8)
	for i := 0; i < n; i += 8 {
		le.PutUint64(b[i:], rng.Uint64())
	}
	return b[:n]
}
