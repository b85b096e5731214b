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
	blankName   = "blank" + tempSuffix
)

// segmentRecycler does the Log's slow work: it turns unneeded segments into spares or
// removes them, and keeps the next segment's file open and ready.
//
// A spare already has the name under which it will be used. Files come and go
// one at a time, oldest first, so their numbers have no gaps after any crash.
type segmentRecycler struct {
	dir         folder
	secret      logSecret
	begins      func() bool // whether segments are to be begun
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
	next     *nextSegment
	err      error
}

// A nextSegment is a file that is ready for the Log.
type nextSegment struct {
	vfs.File
	synced int64 // the frame that begins it, if it has one
	length int64
}

// request hands over segments that recovery no longer needs, and says whether
// the next will be wanted soon, and whether it is worth filling with zeros.
func (r *segmentRecycler) request(unneeded []segmentID, wantNext, zeroNext bool) {
	r.mu.Lock()
	r.unneeded = append(r.unneeded, unneeded...)
	r.wantNext, r.zeroNext = wantNext, zeroNext
	start := !r.running && r.hasWork()
	r.running = r.running || start
	r.mu.Unlock()

	if start && r.inline {
		r.work()
	} else if start {
		r.worker.Go(r.work)
	}
}

// takeNext returns the next segment's file, or nil if it is not ready.
func (r *segmentRecycler) takeNext() *nextSegment {
	r.mu.Lock()
	defer r.mu.Unlock()
	next := r.next
	if next != nil {
		r.next, r.wantNext = nil, false
	}
	return next
}

func (r *segmentRecycler) failure() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.err
}

func (r *segmentRecycler) close() error {
	r.worker.Wait()
	if r.next == nil {
		return r.err
	}
	return errors.Join(r.err, r.next.Close())
}

func (r *segmentRecycler) needsNext() bool { return r.wantNext && r.next == nil }

func (r *segmentRecycler) hasWork() bool {
	return r.err == nil && (r.needsNext() || len(r.unneeded) > 0)
}

func (r *segmentRecycler) work() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for r.hasWork() {
		// The next segment comes first, unless waiting for a spare would save making a blank.
		if r.needsNext() && (r.newest > r.opened || len(r.unneeded) == 0) {
			zeroed := r.zeroNext
			r.mu.Unlock()
			next, err := r.openNext(zeroed)
			r.mu.Lock()
			r.next, r.err = next, err
			continue
		}
		id := r.unneeded[0]
		r.unneeded = r.unneeded[1:]
		r.mu.Unlock()
		err := r.retire(id)
		r.mu.Lock()
		r.err = err
	}
	r.running = false
}

func (r *segmentRecycler) retire(id segmentID) error {
	if r.newest-r.opened < maxSpares && !r.isOvergrown(id) {
		r.newest++
		return r.dir.rename(id.name(), r.newest.name())
	}
	if err := r.dir.fs.Remove(r.dir.join(id.name())); err != nil {
		return err
	}
	return r.dir.sync()
}

// isOvergrown reports whether a segment is too large to keep as a spare. One sync can take a small disk's segment to many
// times its size, and a file that is reused never shrinks. So such spares would come to take the room that a snapshot needs.
func (r *segmentRecycler) isOvergrown(id segmentID) bool {
	info, err := r.dir.fs.Stat(r.dir.join(id.name()))
	return err == nil && info.Size() > r.segmentSize*3/2
}

// openNext opens the next segment, whose name is then durable. If there is no
// spare it makes a file, full of zeros or empty.
func (r *segmentRecycler) openNext(zeroed bool) (*nextSegment, error) {
	// A killed process may have left a spare whose name is not durable yet.
	if err := r.dir.sync(); err != nil {
		return nil, err
	}
	r.opened++
	if r.opened > r.newest {
		r.newest++
		if err := r.createBlank(zeroed); err != nil {
			return nil, err
		}
		if err := r.dir.rename(blankName, r.newest.name()); err != nil {
			return nil, err
		}
	}
	file, err := r.dir.fs.OpenReadWrite(r.dir.join(r.opened.name()), anyWrite)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	if !r.begins() { // mutant:S2-begin
		return &nextSegment{File: file, length: info.Size()}, nil
	}
	if _, err = file.WriteAt(r.secret.tag(r.opened).begunFrame(), 0); err == nil {
		err = file.SyncData()
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &nextSegment{file, begunLen, info.Size()}, nil
}

func (r *segmentRecycler) createBlank(zeroed bool) error {
	file, err := r.dir.fs.Create(r.dir.join(blankName), anyWrite)
	if err != nil {
		return err
	}
	zeros := make([]byte, zeroingStep)
	for left := r.segmentSize; zeroed && left > 0 && err == nil; left -= zeroingStep {
		if _, err = file.Write(zeros[:min(left, zeroingStep)]); err == nil {
			err = file.SyncData()
		}
	}
	return errors.Join(err, file.Close())
}
