package storage

import (
	"errors"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// maxSpares bounds the files kept for reuse. It covers what one compaction
	// frees even at the peak, so that under steady load no segment is created or removed.
	maxSpares = 16
	// zeroingStep is how much of a new segment is written between syncs, and so
	// the most that a sync of the Log can find queued ahead of it.
	zeroingStep = 256 << 10
	blankName   = "blank" + draftSuffix
)

// upkeep does the Log's slow work: it turns unneeded segments into spares or
// removes them, and keeps the next segment's file open and ready.
//
// A spare already has the name under which it will be used. Files come and go
// one at a time, oldest first, so their numbers have no gaps after any crash.
type upkeep struct {
	dir         folder
	segmentSize int64
	inline      bool
	worker      sync.WaitGroup

	// These belong to the one running worker.
	opened segmentID // the newest that has been opened for the Log
	newest segmentID // the newest file; those after opened are spares

	mu       sync.Mutex
	running  bool
	unneeded []segmentID
	wantNext bool
	zeroNext bool // if it has to be made
	next     vfs.File
	err      error
}

func newUpkeep(dir folder, opts Options, current, newest segmentID) *upkeep {
	return &upkeep{dir: dir, segmentSize: opts.SegmentSize, inline: opts.InlineUpkeep, opened: current, newest: newest}
}

// request hands over segments that recovery no longer needs, and says whether
// the next will be wanted soon, and whether it is worth filling with zeros.
func (u *upkeep) request(unneeded []segmentID, wantNext, zeroNext bool) {
	u.mu.Lock()
	u.unneeded = append(u.unneeded, unneeded...)
	u.wantNext, u.zeroNext = wantNext, zeroNext
	start := !u.running && u.hasWork()
	u.running = u.running || start
	u.mu.Unlock()

	if start && u.inline {
		u.work()
	} else if start {
		u.worker.Go(u.work)
	}
}

// takeNext returns the next segment's file, or nil if it is not ready.
func (u *upkeep) takeNext() vfs.File {
	u.mu.Lock()
	defer u.mu.Unlock()
	next := u.next
	if next != nil {
		u.next, u.wantNext = nil, false
	}
	return next
}

func (u *upkeep) failure() error {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.err
}

func (u *upkeep) close() error {
	u.worker.Wait()
	if u.next == nil {
		return u.err
	}
	return errors.Join(u.err, u.next.Close())
}

func (u *upkeep) needsNext() bool { return u.wantNext && u.next == nil }

func (u *upkeep) hasWork() bool { return u.err == nil && (u.needsNext() || len(u.unneeded) > 0) }

func (u *upkeep) work() {
	u.mu.Lock()
	defer u.mu.Unlock()
	for u.hasWork() {
		// The next segment comes first, unless waiting for a spare would save making a blank.
		if u.needsNext() && (u.newest > u.opened || len(u.unneeded) == 0) {
			zeroed := u.zeroNext
			u.mu.Unlock()
			next, err := u.openNext(zeroed)
			u.mu.Lock()
			u.next, u.err = next, err
			continue
		}
		id := u.unneeded[0]
		u.unneeded = u.unneeded[1:]
		u.mu.Unlock()
		err := u.retire(id)
		u.mu.Lock()
		u.err = err
	}
	u.running = false
}

func (u *upkeep) retire(id segmentID) error {
	if u.newest-u.opened < maxSpares {
		u.newest++
		return u.dir.rename(id.name(), u.newest.name())
	}
	if err := u.dir.fs.Remove(u.dir.join(id.name())); err != nil {
		return err
	}
	return u.dir.sync()
}

// openNext opens the next segment, whose name is then durable. If there is no
// spare it makes a file, full of zeros or empty.
func (u *upkeep) openNext(zeroed bool) (vfs.File, error) {
	// A killed process may have left a spare whose name is not durable yet.
	if err := u.dir.sync(); err != nil {
		return nil, err
	}
	u.opened++
	if u.opened > u.newest {
		u.newest++
		if err := u.createBlank(zeroed); err != nil {
			return nil, err
		}
		if err := u.dir.rename(blankName, u.newest.name()); err != nil {
			return nil, err
		}
	}
	return u.dir.fs.OpenReadWrite(u.dir.join(u.opened.name()), anyWrite)
}

func (u *upkeep) createBlank(zeroed bool) error {
	file, err := u.dir.fs.Create(u.dir.join(blankName), anyWrite)
	if err != nil {
		return err
	}
	for left := u.segmentSize; zeroed && left > 0 && err == nil; left -= zeroingStep {
		if _, err = file.Write(make([]byte, min(left, zeroingStep))); err == nil {
			err = file.SyncData()
		}
	}
	return errors.Join(err, file.Close())
}
