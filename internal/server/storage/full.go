package storage

// A full disk is treated as a slow one. Once WaitForSpace has been called, a write that
// finds no room is tried again until there is some, so the replica keeps its memory and
// its right to vote, and carries on by itself. The rest of the cell already copes with a
// disk that is stuck.
//
// A failed sync is never tried again: the kernel may have dropped the pages, and a second
// sync would succeed without them. Few file systems report a lack of room that late.

import (
	"errors"
	"fmt"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	retryFullDisk = 100 * time.Millisecond
	probeName     = "PROBE"
	probeBytes    = 1 << 20
)

// ErrStoppedWaiting is in the error of a write that was told to wait for room no longer.
// No sync has failed, so the files are as a crash of the process would have left them.
var ErrStoppedWaiting = errors.New("stopped waiting for room")

// IsFull reports whether an error means that the disk, or the user's quota on it, has no room.
func IsFull(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

// WaitForSpace makes writes wait while the disk is full. Before the call, and once stop is closed, they fail.
func (d *Dir) WaitForSpace(stop <-chan struct{}) { d.opts.fullDisk.stop.Store(&stop) }

// WaitingForSpace reports whether some write is waiting. It may be called beside any other method.
func (d *Dir) WaitingForSpace() bool { return d.opts.fullDisk.waiting.Load() > 0 }

// ProbeSpace writes a file in the data directory at path, to see whether there is room to open it.
// The free space that a file system reports allows for neither quotas nor a lack of inodes.
func ProbeSpace(path string, opts Options) error {
	root := folder{opts.withDefaults().FS, path}
	if err := root.create(); err != nil {
		return err
	}
	file, err := root.fs.Create(root.join(probeName), anyWrite)
	if err != nil {
		return err
	}
	_, err = file.Write(make([]byte, probeBytes))
	return errors.Join(err, file.Close(), root.fs.RemoveAll(root.join(probeName)))
}

// InMemory returns the Options for a data directory that is on no disk.
func InMemory() Options { return Options{FS: vfs.NewMem(), FlushSize: 128 << 10} }

// fullDisk is shared by all the writers in one data directory.
type fullDisk struct {
	stop    atomic.Pointer[<-chan struct{}] // nil until writes may wait
	waiting atomic.Int32
}

// stopped reports whether writes are to wait no longer.
func (d *fullDisk) stopped() bool {
	stop := d.stop.Load()
	if stop == nil {
		return false
	}
	select {
	case <-*stop:
		return true
	default:
		return false
	}
}

// retryingFS tries again each change that fails for lack of room, for as long as it is wanted.
type retryingFS struct {
	vfs.FS
	disk   *fullDisk // nil if no write may ever wait
	wanted func() bool
}

func always() bool { return true }

func (fs retryingFS) retry(change func() error) error {
	err := change()
	if !IsFull(err) || fs.disk == nil || fs.disk.stop.Load() == nil || !fs.wanted() {
		return err
	}
	fs.disk.waiting.Add(1)
	defer fs.disk.waiting.Add(-1)
	for IsFull(err) && fs.wanted() {
		select {
		case <-*fs.disk.stop.Load():
			return fmt.Errorf("%w: %w", ErrStoppedWaiting, err)
		case <-time.After(retryFullDisk):
			err = change()
		}
	}
	return err
}

func (fs retryingFS) Unwrap() vfs.FS { return fs.FS }

func (fs retryingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.open(func() (vfs.File, error) { return fs.FS.Create(name, category) })
}

func (fs retryingFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	return fs.open(func() (vfs.File, error) { return fs.FS.OpenReadWrite(name, category, opts...) })
}

func (fs retryingFS) open(open func() (vfs.File, error)) (vfs.File, error) {
	var file vfs.File
	err := fs.retry(func() (err error) {
		file, err = open()
		return err
	})
	if err != nil {
		return nil, err
	}
	return &retryingFile{file, fs}, nil
}

func (fs retryingFS) Rename(from, to string) error {
	return fs.retry(func() error { return fs.FS.Rename(from, to) })
}

type retryingFile struct {
	vfs.File
	fs retryingFS
}

// Write goes on from where a partial write stopped.
func (f *retryingFile) Write(p []byte) (written int, err error) {
	err = f.fs.retry(func() error {
		n, err := f.File.Write(p[written:]) // mutant:B2-Write
		written += n
		return err
	})
	return written, err
}

func (f *retryingFile) WriteAt(p []byte, offset int64) (written int, err error) {
	err = f.fs.retry(func() (err error) {
		written, err = f.File.WriteAt(p, offset)
		return err
	})
	return written, err
}
