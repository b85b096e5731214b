package storage

import (
	"bytes"
	"slices"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

const testPage = 4096

// A cachingDisk fails a sync as Linux does on ext4. The pages that were dirty can still be read and
// written, and later syncs succeed, but the disk keeps their old contents until they have left the cache.
type cachingDisk struct {
	*testDisk
	pinned bool // the kernel drops no page

	lostMu sync.Mutex
	lost   map[string]map[int][]byte // by path and offset, what the disk has of each such page
}

func newCachingDisk(mem *vfs.MemFS, pinned bool) *cachingDisk {
	return &cachingDisk{testDisk: newTestDisk(mem), pinned: pinned, lost: map[string]map[int][]byte{}}
}

// failSync fails the nth sync from now of a file that has dirty pages. The result reports whether that has happened.
func (d *cachingDisk) failSync(n int) (failed func() bool) {
	d.beforeChange(func(op errorfs.Op) error {
		if !isSync(op) || n < 0 {
			return nil
		}
		dirty := d.dirtyPages(op.Path)
		if len(dirty) == 0 {
			return nil
		}
		if n--; n >= 0 {
			return nil
		}
		d.swapLost(op.Path, dirty)
		return syscall.EIO
	})
	return func() bool {
		d.beforeChange(nil)
		return n < 0
	}
}

// dirtyPages returns what the disk has of the pages that have changed since the file was synced.
func (d *cachingDisk) dirtyPages(path string) map[int][]byte {
	if info, err := d.mem.Stat(path); err != nil || info.IsDir() {
		return nil
	}
	cached := readFile(d.mem, path)
	synced, _ := folder{afterPowerCut(d.mem), "/"}.read(path) // its name may not be durable
	synced = slices.Concat(synced, make([]byte, len(cached)))
	pages := map[int][]byte{}
	for at := 0; at < len(cached); at += testPage {
		if end := min(at+testPage, len(cached)); !bytes.Equal(cached[at:end], synced[at:end]) {
			pages[at] = slices.Concat(synced[at:end], make([]byte, at+testPage-end))
		}
	}
	return pages
}

func (d *cachingDisk) swapLost(path string, pages map[int][]byte) map[int][]byte {
	d.lostMu.Lock()
	defer d.lostMu.Unlock()
	old := d.lost[path]
	d.lost[path] = pages
	return old
}

func (d *cachingDisk) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	d.swapLost(path, nil)
	return d.FS.Create(path, category)
}

func (d *cachingDisk) Rename(from, to string) error {
	d.swapLost(to, d.swapLost(from, nil))
	return d.FS.Rename(from, to)
}

func (*cachingDisk) Unwrap() vfs.FS { return nil }

func (d *cachingDisk) evict(path string) bool {
	if !d.pinned {
		revertPages(d.mem, path, d.swapLost(path, nil))
	}
	return !d.pinned
}

// afterReboot returns what the disk itself has.
func (d *cachingDisk) afterReboot() *vfs.MemFS {
	d.lostMu.Lock()
	defer d.lostMu.Unlock()
	left := afterPowerCut(d.mem)
	for path, pages := range d.lost {
		revertPages(left, path, pages)
	}
	return left
}

func revertPages(mem *vfs.MemFS, path string, pages map[int][]byte) {
	data, err := folder{mem, "/"}.read(path)
	if err != nil || len(pages) == 0 {
		return
	}
	for at, page := range pages {
		copy(data[min(at, len(data)):], page)
	}
	file := must(mem.OpenReadWrite(path, anyWrite))
	must(file.WriteAt(data, 0))
	check(inOrder(file.Sync, file.Close))
}
