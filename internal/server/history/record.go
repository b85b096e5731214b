package history

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
)

// maxOpenCount is how many blocks the file that is being appended to may have, however small they are.
const maxOpenCount = 1024

var errNoRoom = errors.New("it is over its size")

// A recorder appends chunks to the last segment.
type recorder struct {
	history *History
	builder *blockBuilder
	open    *segmentWriter // nil between segments
	began   uint64         // the time of the first that it was given
	noted   *chunk         // the last whose trims it has
	body    []byte         // its memory is used again
	reader  contentsReader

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
		h.recordedIndex.Store(c.index)
		h.queue.bytes.Add(-c.bytes)
		c.close()
		r.noted = nil
	}
	if r.finish() != nil {
		r.abandon()
	}
}

func (r *recorder) write(ctx context.Context, c *chunk) error {
	end := r.history.snapshot().end()
	if r.open != nil {
		end = r.open.reached
	}
	if !end.Before(c.through) { // the log is being replayed
		return r.syncIfDue(c)
	}
	if time.Since(c.queued) > lateAfter {
		c.thin()
	}
	reached := later(end, c.after)
	if end != reached || c.trims != nil && r.open != nil && !r.open.isDraft {
		if err := r.finish(); err != nil {
			return err
		}
	}
	now := timeOfDay()
	date, hasPurge := now, false
	for e := range r.reader.withContents(c.store, c.eventsAfter(reached)) {
		e.Time = cmp.Or(e.Time, now) // it has none if its entry had no commands
		// It is not dated now, or a replica that catches up would keep it for longer.
		date = e.Time // mutant:H2-dated
		if err := r.begin(ctx, c, reached, date); err != nil {
			return err
		}
		reached = e.Position()
		hasPurge = hasPurge || e.Op == pb.HistoryEvent_PURGE
		if err := r.add(e); err != nil {
			return err
		}
	}
	if date < r.history.expiry() { // their file is then finished, and the history's end is in another
		date = now
	}
	if err := r.begin(ctx, c, reached, date); err != nil {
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

// begin sees that there is an open segment, which has come to a position, for events of some time. A thinned
// chunk's is a draft, which nobody reads until it is finished, since only then does it have its trims.
func (r *recorder) begin(ctx context.Context, c *chunk, at pb.Position, date uint64) error {
	if r.open != nil && !r.history.isNear(r.began, date) {
		if err := r.finish(); err != nil {
			return err
		}
	}
	if r.open == nil {
		ctx, cancel := context.WithDeadline(ctx, c.queued.Add(2*lateAfter))
		defer cancel()
		if !r.history.awaitRoom(ctx) {
			return errNoRoom
		}
		r.open = r.history.newSegment(at, c.trims != nil, r.builder)
		r.began = date
		r.noted = nil
		if r.open.err == nil && !r.open.isDraft {
			r.open.err = r.history.dir.sync()
		}
	}
	if r.noted != c {
		r.noted = c
		r.open.trims.addAll(c.trims.list()) // mutant:H1-thinned
	}
	r.open.setTimes(date, date)
	return r.open.err
}

func (r *recorder) add(e *pb.HistoryEvent) error {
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
	if !w.isDraft {
		h.replace(&sofar, &sofar)
	}
	if w.size() >= h.segmentBytes() || len(w.blocks) >= maxOpenCount {
		return r.finish()
	}
	return nil
}

func (r *recorder) syncIfDue(c *chunk) error {
	if r.open != nil && r.open.isDraft {
		if c.written == nil && len(r.history.queue.chunks) > 0 {
			return nil
		}
		return r.finish()
	}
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
	s, err := r.open.finish(r.history.trimBytes())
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
	if s := r.open.segment; len(s.blocks) > 0 && !r.open.isDraft {
		s.isOpen = false
		r.history.replace(&s, &s)
	}
	r.open.discard()
	r.open = nil
}
