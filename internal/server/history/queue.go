package history

// Saves wait here for the disk. If they come faster than it takes them, the busiest paths' events are
// trimmed at once, by the rule of usage.go. A hole, which concerns every path, is left only if the disk hangs.

import (
	"errors"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	maxQueuedChunks = 256
	eventBytes      = 400 // of memory, besides its contents

	// A Save is thinned, to thinBytes, if it finds so many bytes ahead of it, or has waited so long.
	thinAbove = 128 << 20
	lateAfter = 10 * beat
	thinBytes = 256 << 10

	// flushWait is how long a Save that will cut the log waits for its events to be written.
	flushWait = beat / 10
)

// A Store is the replica's, as it is just before a Save.
type Store interface {
	// Get returns a record's value, or nil, which is good until the next call.
	Get(key string) ([]byte, error)
	// ReadPlaced is quicker, and reports whether it has filled a slice of the value's size. It may give wrong bytes.
	ReadPlaced(key string, into []byte) bool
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
	index   uint64 // the Save's
	events  []*pb.HistoryEvent
	trims   trimSet // nil unless it has been thinned
	store   Store   // nil unless some contents are only there
	bytes   int64
	queued  time.Time
	written chan struct{} // nil unless the Save is a flush
}

// Thin is a state.EventThinner. It works on a goroutine of its own, and waits only if the earlier one has yet to finish.
func Thin(earlier state.ThinnedEvents, events []*pb.HistoryEvent, most int) state.ThinnedEvents {
	c := &chunk{events: events}
	c.prepend(earlier)
	var thinning sync.WaitGroup
	thinning.Go(func() { c.thinTo(int64(most), func(*pb.HistoryEvent) int { return 1 }) })
	return func() ([]*pb.HistoryEvent, []*pb.HistoryBlock_Trim) {
		thinning.Wait()
		return c.events, c.trims.list()
	}
}

// prepend takes events that may be nil.
func (c *chunk) prepend(earlier state.ThinnedEvents) {
	if earlier != nil {
		kept, trims := earlier()
		c.events, c.trims = slices.Concat(kept, c.events), newTrimSet(trims)
	}
}

func (c *chunk) thin() {
	c.thinTo(thinBytes, func(e *pb.HistoryEvent) int { return eventBytes + int(e.Old.GetSize()) })
}

// thinTo drops the events of the paths that have more than their shares of some room.
func (c *chunk) thinTo(room int64, weight func(*pb.HistoryEvent) int) {
	var u usage
	for _, e := range c.events {
		u.add(e.Path, weight(e))
	}
	if u.root.bytes <= room {
		return
	}
	u.root.divide(room)
	c.trims = newTrimSet(c.trims.list())
	dropped := newTrimGatherer(c.trims, maxTrimBytes)
	var kept []*pb.HistoryEvent
	for _, e := range c.events {
		if mayBeTrimmed(e.Op) && u.leafOf(e.Path).isOver() {
			dropped.add(&record{op: e.Op, at: e.Position(), path: e.Path})
		} else {
			kept = append(kept, proto.CloneOf(e)) // or it would keep its neighbours in memory
		}
	}
	c.events = kept
	dropped.finish()
}

func (c *chunk) eventsAfter(at pb.Position) []*pb.HistoryEvent {
	return c.events[sort.Search(len(c.events), func(i int) bool { return at.Before(c.events[i].Position()) }):]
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

// Record takes a Save's events, before the store has that Save. One goroutine makes all the calls. It does not wait, but briefly for a flush or for Thin.
func (h *History) Record(s Save) {
	h.NoteStoreIndex(s.StoreIndex)
	h.queuedIndex.Store(s.Index)
	c := &chunk{index: s.Index, events: s.List, queued: time.Now()}
	c.after = pb.EndOfEntry(s.Revision, max(s.StoreIndex, s.AfterIndex))
	c.through = pb.EndOfEntry(s.LastRevision, s.Index)
	if len(h.queue.chunks) == maxQueuedChunks {
		h.report(errors.New("its disk is too slow"))
		return
	}
	c.prepend(s.Earlier)
	if h.queue.bytes.Load() > thinAbove { // mutant:H1-thin
		c.thin()
	}
	for _, e := range c.events {
		c.bytes += eventBytes + int64(len(e.Old.GetContents()))
	}
	if slices.ContainsFunc(c.events, needsStore) {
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
