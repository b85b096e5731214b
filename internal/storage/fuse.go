package storage

// Pebble answers a failed write by retrying for ever, by ending the process or by
// panicking, depending on the file. We want one answer: stop, and report it. So a
// database reaches the disk through a fuse. The first failure blows it, and from
// then on nothing on disk changes, just as if the process had died there. Pebble
// is not told that writes and syncs fail; the Store asks the fuse before it
// believes that anything is durable.

import (
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// retryBrake slows Pebble's retries, which have no pause of their own, from when
// the fuse blows until the database is closed.
const retryBrake = 5 * time.Millisecond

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
	fuse *fuse
}

func (fs fusedFS) Unwrap() vfs.FS { return fs.FS }

func (fs fusedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := fs.fuse.err(); err != nil {
		time.Sleep(retryBrake)
		return nil, err
	}
	return fs.wrap(fs.FS.Create(name, category))
}

func (fs fusedFS) OpenDir(name string) (vfs.File, error) { return fs.wrap(fs.FS.OpenDir(name)) }

func (fs fusedFS) wrap(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		fs.fuse.blow(err)
		return nil, err
	}
	return &fusedFile{File: file, fuse: fs.fuse}, nil
}

func (fs fusedFS) Rename(from, to string) error {
	fs.fuse.guard(func() error { return fs.FS.Rename(from, to) })
	return fs.fuse.err()
}

// Remove does not blow the fuse: Pebble also removes files that may not exist.
func (fs fusedFS) Remove(name string) error {
	if err := fs.fuse.err(); err != nil {
		return err
	}
	return fs.FS.Remove(name)
}

type fusedFile struct {
	vfs.File
	fuse *fuse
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
		fullSync, err = f.File.SyncTo(length)
		return err
	})
	return fullSync, nil
}
