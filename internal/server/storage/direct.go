package storage

// A check must read the disk itself, since the kernel goes on showing a page that has rotted beneath it (S5).
// It must not drop that page either: it may be the last right copy, and a rebuild needs it.
// So checks read past the cache, which also leaves there what the replica is using.

import (
	"errors"
	"io"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallowmere/bastion/internal/pagecache"
)

// directStep is how much is read at once, and so the most that a sync of the Log can find queued ahead of it.
const directStep = writeBackStep

// direct returns the folder with reads that bypass the page cache. They call pause after each whole step.
func (f folder) direct(pause func()) folder { return folder{directFS{f.fs, pause}, f.path} }

func noPause() {}

type directFS struct {
	vfs.FS
	pause func()
}

func (fs directFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, opts...)
	if err != nil || file.Fd() == vfs.InvalidFd { // it is not on a real disk
		return file, err
	}
	if err := pagecache.Bypass(file.Fd()); err != nil { // mutant:S5-direct
		return nil, errors.Join(err, file.Close())
	}
	return &directFile{File: file, pause: fs.pause, step: pagecache.AlignedBuffer(directStep), stepAt: -1}, nil
}

// A directFile makes aligned reads for a caller who need not. It is for one goroutine.
type directFile struct {
	vfs.File
	pause  func()
	step   []byte // the last that was read
	stepAt int64  // its offset, or -1
	next   int64  // for Read
}

func (f *directFile) Read(p []byte) (int, error) {
	n, err := f.ReadAt(p, f.next)
	f.next += int64(n)
	return n, err
}

func (f *directFile) ReadAt(p []byte, offset int64) (n int, err error) {
	for n < len(p) {
		within := offset % directStep
		if err := f.readStep(offset - within); err != nil {
			return n, err
		}
		if within >= int64(len(f.step)) {
			return n, io.EOF
		}
		copied := copy(p[n:], f.step[within:])
		n += copied
		offset += int64(copied)
	}
	return n, nil
}

func (f *directFile) readStep(at int64) error {
	if at == f.stepAt {
		return nil
	}
	f.stepAt = -1
	n, err := f.File.ReadAt(f.step[:directStep], at)
	// At the end of the file Go asks for the rest, which is not aligned. A log may have grown meanwhile.
	if isAtEnd := errors.Is(err, io.EOF) || n > 0 && errors.Is(err, syscall.EINVAL); err != nil && !isAtEnd {
		return err
	}
	f.step, f.stepAt = f.step[:n], at
	if n == directStep {
		f.pause()
	}
	return nil
}
