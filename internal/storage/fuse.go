package storage

// Pebble answers a failed write by retrying for ever, by ending the process or by
// panicking, depending on the file. We want one answer: stop, and report it. So a
// database reaches the disk through a fuse. The first failure blows it, and from
// then on nothing on disk changes, just as if the process had died there. Pebble
// is told that every change succeeds, so that it can still be closed; the Store
// asks the fuse before it believes that anything is durable.

import (
	"errors"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// retryBrake keeps Pebble from spinning on a compaction that cannot succeed, from
// when the fuse blows until the database is closed.
const retryBrake = time.Millisecond

// A fuse remembers the first failure.
type fuse struct {
	once  sync.Once
	cause error
	blown chan struct{}
}

func newFuse() *fuse { return &fuse{blown: make(chan struct{})} }

// blow does nothing if cause is nil.
func (f *fuse) blow(cause error) {
	if cause != nil {
		f.once.Do(func() { f.cause = cause; close(f.blown) })
	}
}

func (f *fuse) err() error {
	select {
	case <-f.blown:
		return f.cause
	default:
		return nil
	}
}

// guard runs a change to the disk, unless the fuse has blown, and blows it if that fails.
func (f *fuse) guard(change func() error) {
	if f.err() == nil {
		f.blow(change())
	}
}

// fusedFS covers the changes that Pebble makes when it has no WAL and ingests nothing.
type fusedFS struct {
	vfs.FS
	fuse  *fuse
	pause func() // called between the steps in which a large file is written back
}

func (fs fusedFS) Unwrap() vfs.FS { return fs.FS }

func (fs fusedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if fs.fuse.err() != nil {
		time.Sleep(retryBrake)
	}
	// Pebble trusts the disk to keep new names in order. If it kept a marker and
	// not the manifest that this names, a mere power cut would look like damage.
	if strings.HasPrefix(fs.PathBase(name), "marker.") {
		fs.fuse.guard(folder{fs.FS, fs.PathDir(name)}.sync)
	}
	file := vfs.NewMemFile(nil) // stands in if the fuse blows, and so is never written
	fs.fuse.guard(func() error {
		created, err := fs.FS.Create(name, category)
		if err == nil {
			file = created
		}
		return err
	})
	return &fusedFile{file, fs.fuse, fs.pause}, nil
}

func (fs fusedFS) OpenDir(name string) (vfs.File, error) {
	dir, err := fs.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return &fusedFile{dir, fs.fuse, fs.pause}, nil
}

func (fs fusedFS) Rename(from, to string) error {
	fs.fuse.guard(func() error { return fs.FS.Rename(from, to) })
	return nil
}

func (fs fusedFS) Remove(name string) error {
	fs.fuse.guard(func() error {
		if err := fs.FS.Remove(name); !errors.Is(err, os.ErrNotExist) {
			return err
		}
		return nil
	})
	return nil
}

type fusedFile struct {
	vfs.File
	fuse  *fuse
	pause func()
}

func (f *fusedFile) Write(p []byte) (int, error) {
	f.fuse.guard(func() error {
		_, err := f.File.Write(p)
		return err
	})
	return len(p), nil
}

func (f *fusedFile) Sync() error {
	f.fuse.guard(f.File.Sync)
	return nil
}

func (f *fusedFile) SyncData() error {
	f.fuse.guard(f.File.SyncData)
	return nil
}

func (f *fusedFile) SyncTo(length int64) (fullSync bool, _ error) {
	f.fuse.guard(func() (err error) {
		defer f.pause()
		fullSync, err = f.File.SyncTo(length)
		return err
	})
	return fullSync, nil
}
