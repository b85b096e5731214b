package storage

// A sync on ext4 without a journal writes a file's blocks, but not the map that says they are in use. After a power cut only
// fsck mends that. Without it the files read well, and the next to be written are laid over them. So a start that finds
// any of its blocks counted as free writes nothing (S3).

import (
	"cmp"
	"fmt"
	"io/fs"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A span is a range of bytes of a device.
type span struct{ start, end uint64 }

// checkAllocation fails if the file system takes a block of some file under path for free.
func checkAllocation(path string, log *slog.Logger) error {
	if !isExt4WithoutJournal(path) {
		return nil
	}
	isFreed, err := hasFreedBlock(path)
	if err != nil {
		log.Warn("this file system has no journal, and cannot say whether it needs fsck", "error", err)
	}
	if isFreed {
		return fmt.Errorf("%s has not been changed: its file system has no journal and was not checked after a crash, so it would write over this data; "+
			"unmount it, run 'e2fsck -f' on it, and start again", path)
	}
	return nil
}

func isExt4WithoutJournal(path string) bool {
	var volume unix.Statfs_t
	return unix.Statfs(path, &volume) == nil && volume.Type == unix.EXT4_SUPER_MAGIC && !ext4HasJournal(path)
}

func hasFreedBlock(path string) (bool, error) {
	dir, err := os.Open(path)
	if err != nil {
		return false, err
	}
	defer func() { _ = dir.Close() }()
	var root unix.Stat_t
	if err := unix.Fstat(int(dir.Fd()), &root); err != nil {
		return false, err
	}
	used, err := spansUnder(path, root.Dev)
	if err != nil || len(used) == 0 {
		return false, err
	}
	slices.SortFunc(used, func(a, b span) int { return cmp.Compare(a.start, b.start) })
	free, err := freeSpans(dir, uint32(root.Dev), span{used[0].start, used[len(used)-1].end})
	return overlap(used, free), err
}

// overlap takes two sorted lists.
func overlap(a, b []span) bool {
	for len(a) > 0 && len(b) > 0 {
		switch {
		case a[0].end <= b[0].start:
			a = a[1:]
		case b[0].end <= a[0].start:
			b = b[1:]
		default:
			return true
		}
	}
	return false
}

// spansUnder returns where the replica's data lies on a device. Nothing else changes those files while the directory is locked.
func spansUnder(path string, device uint64) (all []span, err error) {
	err = fs.WalkDir(os.DirFS(path), ".", func(name string, entry fs.DirEntry, err error) error {
		if filepath.Dir(name) == "." && name != "." && !isReplicaData(name) && name != HistoryName {
			if entry.IsDir() {
				return fs.SkipDir
			}
			return nil
		}
		if err != nil || !entry.IsDir() && !entry.Type().IsRegular() {
			return nil // whoever reads it reports the damage
		}
		spans, err := spansOf(filepath.Join(path, name), device)
		all = append(all, spans...)
		return err
	})
	return all, err
}

// These are the kernel's FS_IOC_FIEMAP and FS_IOC_GETFSMAP, with their structures.
const (
	ioctlFileMap   = 0xc020660b
	ioctlVolumeMap = 0xc0c0583b

	extentIsLast      = 0x1
	extentHasNoBlocks = 0x2 | 0x200 // it is unplaced, or in the inode
	regionIsLast      = 0x20
	regionIsSpecial   = 0x10
	ownerFree         = 1
)

type fileMap struct {
	start, length         uint64
	_, found, capacity, _ uint32
	extents               [64]struct {
		logical, physical, length uint64
		_                         [2]uint64
		flags                     uint32
		_                         [3]uint32
	}
}

type volumeMap struct {
	_, _, capacity, found uint32
	_                     [6]uint64
	low, high             region
	regions               [4096]region
}

type region struct {
	device, flags                   uint32
	physical, owner, offset, length uint64
	_                               [3]uint64
}

func spansOf(path string, device uint64) (spans []span, err error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, nil // whoever reads it reports the damage
	}
	defer func() { _ = f.Close() }()
	var stat unix.Stat_t
	if err := unix.Fstat(int(f.Fd()), &stat); err != nil || stat.Dev != device {
		return nil, err
	}
	for next := uint64(0); ; {
		m := &fileMap{start: next, length: math.MaxInt64}
		m.capacity = uint32(len(m.extents))
		if err := ioctl(f, ioctlFileMap, unsafe.Pointer(m)); err != nil || m.found == 0 {
			return spans, err
		}
		for _, e := range m.extents[:m.found] {
			if e.flags&extentHasNoBlocks == 0 {
				spans = append(spans, span{e.physical, e.physical + e.length})
			}
			if e.flags&extentIsLast != 0 {
				return spans, nil
			}
			next = e.logical + e.length
		}
	}
}

// freeSpans returns, in order, the free parts of the device that lie within a span.
func freeSpans(dir *os.File, device uint32, within span) (free []span, err error) {
	m := &volumeMap{
		low:  region{device: device, physical: within.start},
		high: region{device: device, flags: math.MaxUint32, physical: within.end, owner: math.MaxUint64, offset: math.MaxUint64},
	}
	m.capacity = uint32(len(m.regions))
	for {
		if err := ioctl(dir, ioctlVolumeMap, unsafe.Pointer(m)); err != nil || m.found == 0 {
			return free, err
		}
		for _, r := range m.regions[:m.found] {
			if r.flags&regionIsSpecial != 0 && r.owner == ownerFree {
				free = append(free, span{r.physical, r.physical + r.length})
			}
		}
		m.low = m.regions[m.found-1]
		if m.low.flags&regionIsLast != 0 || m.low.physical+m.low.length >= within.end {
			return free, nil
		}
	}
}

func ioctl(f *os.File, request uintptr, arg unsafe.Pointer) error {
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, f.Fd(), request, uintptr(arg)); errno != 0 {
		return errno
	}
	return nil
}
