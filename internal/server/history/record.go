package history

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	// A Save that finds the queue full becomes a hole.
	maxQueuedChunks = 256
	maxQueuedBytes  = 64 << 20
	eventBytes      = 400 // of memory, besides its contents

	// Once events have waited so long, or half fill the queue, the store is read only so often
	// in a Save for each writer in each top directory. The other events are kept without their contents.
	lateAfter    = 10 * beat
	readsIfLate  = 32
	maxOpenCount = 1024 // blocks in the file that is being appended to, however small they are

	// flushWait is how long a Save that will cut the log waits for its events to be written.
	flushWait = beat / 10
)

var errNoRoom = errors.New("it is over its size")

// A Store is the replica's, as it is just before a Save.
type Store interface {
	// Get returns a record's value, or nil, which is good until the next call.
	Get(key string) ([]byte, error)
	Close() error
}

// A Save is what the history is told of one.
type Save struct {
	state.Events
	StoreIndex, Index uint64 // where the store is, and where it will be
	Flush             bool   // it is about to be made durable, after which the log cannot replay these events
	View              func() (Store, error)
}

// A chunk is a Save's events, on their way to the disk.
type chunk struct {
	span
	events  []*pb.HistoryEvent
	store   Store // nil unless some contents are only there
	bytes   int64
	queued  time.Time
	written chan struct{} // nil unless the Save is a flush
}

func (c *chunk) close() {
	if c.store != nil {
		_ = c.store.Close() // it was only read
	}
	if c.written != nil {
		close(c.written)
	}
}

type queue struct {
	chunks chan *chunk
	bytes  atomic.Int64
}

func (q *queue) discard() {
	for c := range q.chunks {
		c.close()
	}
}

func needsStore(e *pb.HistoryEvent) bool {
	return e.Old.GetHasContents() && len(e.Old.Contents) < int(e.Old.Size)
}

// Record takes a Save's events, before the store has that Save. One goroutine makes all the calls. It does not wait, but briefly for a flush.
func (h *History) Record(s Save) {
	c := &chunk{events: s.List, queued: time.Now()}
	c.after = pb.EndOfEntry(s.Revision, max(s.StoreIndex, s.AfterIndex))
	c.through = pb.EndOfEntry(s.LastRevision, s.Index)
	for _, e := range s.List {
		c.bytes += eventBytes + int64(len(e.Old.GetContents()))
	}
	if h.queue.bytes.Load() >= maxQueuedBytes || len(h.queue.chunks) == maxQueuedChunks {
		h.report(errors.New("its disk is too slow"))
		return
	}
	if slices.ContainsFunc(s.List, needsStore) {
		view, err := s.View()
		if err != nil {
			return // the replica is about to stop for that
		}
		c.store = view
	}
	if s.Flush {
		c.written = make(chan struct{})
	}
	h.queue.bytes.Add(c.bytes)
	h.queue.chunks <- c
	if s.Flush {
		select {
		case <-c.written:
		case <-clock.After(flushWait):
		}
	}
}

// EndRecording follows the last Record.
func (h *History) EndRecording() { close(h.queue.chunks) }

// A recorder appends chunks to the last segment.
type recorder struct {
	history *History
	builder *blockBuilder
	open    *segmentWriter // nil between segments
	body    []byte         // its memory is used again

	isUnsynced bool // some events are
	syncedAt   time.Time
}

func (r *recorder) run(ctx context.Context) {
	h := r.history
	for c := range h.queue.chunks {
		err := r.write(ctx, c)
		if err != nil {
			r.abandon()
		}
		h.report(err)
		h.queue.bytes.Add(-c.bytes)
		c.close()
	}
	if r.finish() != nil {
		r.abandon()
	}
}

func (r *recorder) write(ctx context.Context, c *chunk) error {
	h := r.history
	end := h.snapshot().end()
	if !end.Before(c.through) { // the log is being replayed
		return r.syncIfDue(c)
	}
	reached := later(end, c.after)
	if end != reached {
		if err := r.finish(); err != nil {
			return err
		}
	}
	now := timeOfDay()
	reads := map[[2]string]int{}
	hasPurge := false
	for _, e := range c.events {
		if !reached.Before(e.Position()) {
			continue
		}
		if err := r.begin(ctx, reached, now); err != nil {
			return err
		}
		reached = e.Position()
		hasPurge = hasPurge || e.Op == pb.HistoryEvent_PURGE
		if needsStore(e) {
			r.readContents(c, e, reads)
		}
		if err := r.add(e, now); err != nil {
			return err
		}
	}
	if err := r.begin(ctx, reached, now); err != nil {
		return err
	}
	r.open.reached = c.through
	if err := r.endBlock(); err != nil {
		return err
	}
	if hasPurge { // only finished files are rewritten
		return r.finish()
	}
	return r.syncIfDue(c)
}

// begin sees that there is an open segment, which has come to a position.
func (r *recorder) begin(ctx context.Context, at pb.Position, now uint64) error {
	if r.open == nil {
		ctx, cancel := context.WithTimeout(ctx, lateAfter)
		defer cancel()
		if !r.history.awaitRoom(ctx) {
			return errNoRoom
		}
		r.open = r.history.newSegment(at, false, r.builder)
		if r.open.err == nil {
			r.open.err = r.history.dir.sync()
		}
	}
	r.open.setTimes(now, now)
	return r.open.err
}

// readContents gives an event the old contents, or else says that it lacks them.
func (r *recorder) readContents(c *chunk, e *pb.HistoryEvent, reads map[[2]string]int) {
	if r.history.queue.bytes.Load()-c.bytes > maxQueuedBytes/2 || time.Since(c.queued) > lateAfter {
		top, _, _ := strings.Cut(e.Path[1:], "/")
		writer := [2]string{e.Principal, top}
		if reads[writer]++; reads[writer] > readsIfLate {
			e.Old.HasContents = false
			return
		}
	}
	contents, err := c.store.Get(state.ContentsKey(e.Path))
	e.Old.HasContents = err == nil && xxhash.Sum64(contents) == e.Old.Checksum
	if e.Old.HasContents {
		e.Old.Contents = contents
	}
}

func (r *recorder) add(e *pb.HistoryEvent, now uint64) error {
	if e.Time == 0 { // its entry had no commands
		e.Time = now
	}
	r.open.setTimes(now, max(now, e.Time))
	if e.Act != 0 {
		r.history.noteAct(e)
	}
	rec := recordOf(e, r.body)
	r.body = rec.body
	r.history.notePurge(&rec)
	r.isUnsynced = true
	if r.open.add(&rec, r.history.blockBytes()) {
		return r.endBlock()
	}
	return nil
}

// endBlock lets queries find all that has been added.
func (r *recorder) endBlock() error {
	h, w := r.history, r.open
	if w.endBlock(); w.err != nil {
		return w.err
	}
	sofar := w.segment
	h.replace(&sofar, &sofar)
	if w.size() >= h.segmentBytes() || len(w.blocks) >= maxOpenCount || w.oldest > sofar.oldest+h.segmentTime() {
		return r.finish()
	}
	return nil
}

func (r *recorder) syncIfDue(c *chunk) error {
	if r.open == nil || c.written == nil && (!r.isUnsynced || time.Since(r.syncedAt) < beat) {
		return nil
	}
	r.open.sync()
	r.isUnsynced = false
	r.syncedAt = time.Now()
	return r.open.err
}

func (r *recorder) finish() error {
	if r.open == nil {
		return nil
	}
	s, err := r.open.finish(0)
	if err != nil {
		return err
	}
	r.open = nil
	r.isUnsynced = false
	r.history.replace(s, s)
	r.history.wakeKeeper()
	return nil
}

// abandon keeps as much of the open segment as was written.
func (r *recorder) abandon() {
	if r.open == nil {
		return
	}
	if s := r.open.segment; len(s.blocks) > 0 {
		s.isOpen = false
		r.history.replace(&s, &s)
	}
	r.open.discard()
	r.open = nil
}
