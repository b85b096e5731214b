package storage

// Pebble answers a failed write by retrying for ever, by ending the process or by
// panicking, depending on the file. We want one answer: stop, and report it. So a
// database reaches the disk through a latch. The first failure trips it, and from
// then on nothing on disk changes, just as if the process had died there. Pebble
// is told that every change succeeds, so that it can still be closed; the Store
// asks the latch before it believes that anything is durable.
//
// Only a new table does fail then. Otherwise Pebble would go over to files that were never written whole, and drop
// the memtable that a Rebuild still needs. A table is synced after its blob file, whose own failure would cause a panic.

import (
	"errors"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// retryDelay keeps Pebble from spinning on a compaction that cannot succeed, from
// when the latch trips until the database is closed.
const retryDelay = time.Millisecond

// maxFailedReads is how long a stopped database waits in all for reads that fail. It then does without the disk,
// since a Rebuild must be durable before anybody kills it. What it leaves unread is searched for later (kept.go).
const maxFailedReads = 5 * time.Second

// A failureLatch remembers the first failure.
type failureLatch struct {
	once        sync.Once
	cause       error
	tripped     chan struct{}
	failedReads atomic.Int64 // the time that they have taken since it tripped
}

func newFailureLatch() *failureLatch { return &failureLatch{tripped: make(chan struct{})} }

// trip does nothing if cause is nil.
func (l *failureLatch) trip(cause error) {
	if cause != nil {
		l.once.Do(func() { l.cause = cause; close(l.tripped) })
	}
}

func (l *failureLatch) err() error {
	select {
	case <-l.tripped:
		return l.cause
	default:
		return nil
	}
}

// guard runs a change to the disk, unless the latch has tripped, and trips it if that fails.
func (l *failureLatch) guard(change func() error) {
	if l.err() == nil {
		l.trip(change())
	}
}

// failStopFS covers the changes that Pebble makes when it has no WAL and ingests nothing.
type failStopFS struct {
	vfs.FS
	latch *failureLatch
	pause func() // called between the steps in which a large file is written back
}

func (fs failStopFS) Unwrap() vfs.FS { return fs.FS }

func (fs failStopFS) isMarker(name string) bool {
	return strings.HasPrefix(fs.PathBase(name), "marker.")
}

// syncBeforeMarker orders a change to a marker after the folder's other changes, which Pebble trusts the disk to do. If the disk
// kept a marker and not the manifest that it names, or its removal and not its successor, a mere power cut would look like damage.
func (fs failStopFS) syncBeforeMarker(name string) {
	if fs.isMarker(name) {
		fs.latch.guard(folder{fs.FS, fs.PathDir(name)}.sync)
	}
}

func (fs failStopFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if fs.latch.err() != nil {
		time.Sleep(retryDelay)
	}
	fs.syncBeforeMarker(name)
	file := vfs.NewMemFile(nil) // stands in if the latch trips, and so is never written
	fs.latch.guard(func() error {
		created, err := fs.FS.Create(name, category)
		if err == nil {
			file = created
		}
		return err
	})
	if fs.isMarker(name) { // Pebble syncs only its name, which without a journal would lead to no file // mutant:S3-marker
		fs.latch.guard(file.Sync)
	}
	isTable := strings.HasSuffix(name, tableSuffix)
	if isTable && fs.latch.err() != nil {
		return nil, errors.Join(errStopped, file.Close())
	}
	return &failStopFile{file, fs.latch, fs.pause, isTable}, nil
}

var errStopped = errors.New("the database has stopped")

func (fs failStopFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, opts...)
	if err != nil {
		return nil, err
	}
	return impatientFile{file, name, fs.latch}, nil
}

// An impatientFile keeps to maxFailedReads.
type impatientFile struct {
	vfs.File
	name  string
	latch *failureLatch
}

func (f impatientFile) ReadAt(p []byte, offset int64) (int, error) {
	if f.latch.err() == nil {
		return f.File.ReadAt(p, offset)
	}
	if time.Duration(f.latch.failedReads.Load()) >= maxFailedReads { // mutant:S6-impatient
		return 0, &os.PathError{Op: "read", Path: f.name, Err: syscall.EIO}
	}
	began := time.Now()
	n, err := f.File.ReadAt(p, offset)
	if err != nil {
		f.latch.failedReads.Add(int64(time.Since(began)))
		return n, err
	}
	if isDataFile(f.name) {
		err = checkBlock(p)
	}
	return n, err
}

func (fs failStopFS) OpenDir(name string) (vfs.File, error) {
	dir, err := fs.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return &failStopFile{dir, fs.latch, fs.pause, false}, nil
}

func (fs failStopFS) Rename(from, to string) error {
	fs.latch.guard(func() error { return fs.FS.Rename(from, to) })
	return nil
}

func (fs failStopFS) Remove(name string) error {
	fs.syncBeforeMarker(name) // mutant:S2-marker
	fs.latch.guard(func() error {
		if err := fs.FS.Remove(name); !errors.Is(err, os.ErrNotExist) {
			return err
		}
		return nil
	})
	return nil
}

type failStopFile struct {
	vfs.File
	latch   *failureLatch
	pause   func()
	isTable bool
}

func (f *failStopFile) Write(p []byte) (int, error) {
	f.latch.guard(func() error {
		_, err := f.File.Write(p)
		return err
	})
	return len(p), nil
}

func (f *failStopFile) Sync() error     { return f.sync(f.File.Sync) }
func (f *failStopFile) SyncData() error { return f.sync(f.File.SyncData) }

func (f *failStopFile) sync(sync func() error) error {
	f.latch.guard(sync)
	if f.isTable && f.latch.err() != nil {
		return errStopped
	}
	return nil
}

func (f *failStopFile) SyncTo(length int64) (fullSync bool, _ error) {
	f.latch.guard(func() (err error) {
		defer f.pause()
		fullSync, err = f.File.SyncTo(length)
		return err
	})
	return fullSync, nil
}
