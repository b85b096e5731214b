package storage

// Pebble answers a failed write by retrying for ever, by ending the process or by
// panicking, depending on the file. We want one answer: stop, and report it. So a
// database reaches the disk through a latch. The first failure trips it, and from
// then on nothing on disk changes, just as if the process had died there. Pebble
// is told that every change succeeds, so that it can still be closed; the Store
// asks the latch before it believes that anything is durable.

import (
	"errors"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// retryDelay keeps Pebble from spinning on a compaction that cannot succeed, from
// when the latch trips until the database is closed.
const retryDelay = time.Millisecond

// A failureLatch remembers the first failure.
type failureLatch struct {
	once    sync.Once
	cause   error
	tripped chan struct{}
	// beforeFalseSync, unless nil, is called before Pebble is told of a sync that was not made.
	beforeFalseSync func()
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

// guardSync is guard for the sync of a file.
func (l *failureLatch) guardSync(sync func() error) {
	l.guard(sync)
	if l.err() != nil && l.beforeFalseSync != nil {
		l.beforeFalseSync()
	}
}

// failStopFS covers the changes that Pebble makes when it has no WAL and ingests nothing.
type failStopFS struct {
	vfs.FS
	latch *failureLatch
	pause func() // called between the steps in which a large file is written back
}

func (fs failStopFS) Unwrap() vfs.FS { return fs.FS }

// syncBeforeMarker orders a change to a marker after the folder's other changes, which Pebble trusts the disk to do. If the disk
// kept a marker and not the manifest that it names, or its removal and not its successor, a mere power cut would look like damage.
func (fs failStopFS) syncBeforeMarker(name string) {
	if strings.HasPrefix(fs.PathBase(name), "marker.") {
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
	return &failStopFile{file, fs.latch, fs.pause}, nil
}

func (fs failStopFS) OpenDir(name string) (vfs.File, error) {
	dir, err := fs.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return &failStopFile{dir, fs.latch, fs.pause}, nil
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
	latch *failureLatch
	pause func()
}

func (f *failStopFile) Write(p []byte) (int, error) {
	f.latch.guard(func() error {
		_, err := f.File.Write(p)
		return err
	})
	return len(p), nil
}

func (f *failStopFile) Sync() error {
	f.latch.guardSync(f.File.Sync)
	return nil
}

func (f *failStopFile) SyncData() error {
	f.latch.guardSync(f.File.SyncData)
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
