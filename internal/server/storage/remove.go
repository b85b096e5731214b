package storage

// A file system that discards freed blocks at once keeps the disk from the Log's syncs meanwhile, for about half a millisecond
// a MiB. So a large file first loses its name, and is then cut down a step at a time. journal/disk-stalls.md has the measurements.
//
// No file is cut that anybody could still read: by another name, by a descriptor or mapping, or by a name that a power cut brings back.
//
// Without a journal, nothing orders a removal before the reuse of its inode and blocks. After a power cut the old name could lead to a new
// folder, or the old inode claim a block of the Log's, and fsck then mends the wrong one. So there what is removed or
// replaced is held open until the disk has both its name and its inode as gone. journal/no-journal.md has the cases, and the exceptions.

import (
	"cmp"
	"errors"
	"os"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// removalStep is how much is freed at once, and so the most that a sync of the Log can find queued ahead of it.
	removalStep = 2 << 20
	// After each step the disk is left alone for so many times as long as that took. So a disk that frees cheaply is hardly slowed.
	removalPauseFactor = 4
	maxRemovalPause    = 20 * time.Millisecond
)

// A gradualFS is a real disk on which large files are removed in steps. Their room is free when the call returns.
type gradualFS struct {
	vfs.FS
	lacksJournal func(path string) bool
	afterStep    func(took time.Duration)
}

// withGradualRemoval leaves a simulated disk as it is.
func withGradualRemoval(fs vfs.FS, disk *fullDisk) vfs.FS {
	if vfs.Root(fs) != vfs.Default {
		return fs
	}
	return gradualFS{fs, isExt4WithoutJournal, func(took time.Duration) {
		if disk.waiting.Load() == 0 && !disk.stopped() {
			time.Sleep(min(removalPauseFactor*took, maxRemovalPause))
		}
	}}
}

func (fs gradualFS) Unwrap() vfs.FS { return fs.FS }

func (fs gradualFS) Remove(path string) error {
	info, err := os.Lstat(path)
	if err != nil || !isLastName(info) {
		return fs.FS.Remove(path)
	}
	isLarge, needsOrder := info.Size() > removalStep, fs.lacksJournal(path)
	if !isLarge && needsOrder {
		return folder{fs, fs.PathDir(path)}.unname(fs.PathBase(path), func() error { return fs.FS.Remove(path) })
	}
	if !isLarge {
		return fs.FS.Remove(path)
	}
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return fs.FS.Remove(path)
	}
	defer func() { _ = file.Close() }() // which frees whatever is left
	if err := fs.FS.Remove(path); err != nil {
		return err
	}
	if err := (folder{fs.FS, fs.PathDir(path)}).sync(); err != nil { // mutant:S2-cut-durable
		return err
	}
	if needsOrder {
		if err := file.Sync(); err != nil {
			return err
		}
	}
	for size := claimNameless(file); size > 0 && isClaimed(file); { // mutant:S2-cut-open
		size = max(size-removalStep, 0)
		began := time.Now()
		if file.Truncate(size) != nil {
			break
		}
		fs.afterStep(time.Since(began))
	}
	return nil
}

// RemoveAll cuts only the files that are directly in the folder, as are all of a Log's or a Store's.
func (fs gradualFS) RemoveAll(path string) error {
	if info, err := os.Lstat(path); err != nil || !info.IsDir() {
		return fs.FS.RemoveAll(path)
	}
	entries, _ := os.ReadDir(path) // the last call reports what cannot be read
	var failure error
	for _, entry := range entries {
		if !entry.Type().IsRegular() {
			continue
		}
		if err := fs.Remove(fs.PathJoin(path, entry.Name())); !errors.Is(err, os.ErrNotExist) {
			failure = cmp.Or(failure, err)
		}
	}
	return cmp.Or(failure, fs.FS.RemoveAll(path))
}

// lacksJournal is false for a simulated disk, and if nothing is at the path.
func lacksJournal(fs vfs.FS, path string) bool {
	for ; fs != nil; fs = fs.Unwrap() {
		if disk, ok := fs.(gradualFS); ok {
			return disk.lacksJournal(path)
		}
	}
	return false
}

// unname makes a durable change that takes a name from whatever has it. Without a journal that is not reused until its inode has been written too.
func (f folder) unname(name string, change func() error) error {
	if lacksJournal(f.fs, f.join(name)) {
		if old, err := os.Open(f.join(name)); err == nil {
			defer func() { _ = old.Close() }()
			return inOrder(change, f.sync, old.Sync)
		}
	}
	return inOrder(change, f.sync)
}
