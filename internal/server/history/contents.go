package history

import (
	"iter"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

// maxReadBytes is about the most old contents that are read from the store before their events are written.
const maxReadBytes = 8 << 20

func needsStore(e *pb.HistoryEvent) bool {
	return e.Old.GetHasContents() && len(e.Old.Contents) < int(e.Old.Size)
}

// A contentsReader reads old contents in the store's order. Neighbours then share its filters, indexes and blocks, which
// a large store's cache is too small to keep from one read to the next otherwise. journal/follower-cpu.md has the measurements.
type contentsReader struct {
	wanted []*pb.HistoryEvent
	buffer []byte
}

// withContents yields events in order. Each has its old contents, until the next is asked for, or else says that it lacks them.
func (cr *contentsReader) withContents(store Store, events []*pb.HistoryEvent) iter.Seq[*pb.HistoryEvent] {
	return func(yield func(*pb.HistoryEvent) bool) {
		for len(events) > 0 {
			n := cr.readFirst(store, events)
			for _, e := range events[:n] {
				if !yield(e) {
					return
				}
			}
			events = events[n:]
		}
	}
}

// readFirst returns how many of the events it has dealt with.
func (cr *contentsReader) readFirst(store Store, events []*pb.HistoryEvent) (n int) {
	size := 0
	for ; n < len(events) && size < maxReadBytes; n++ {
		if e := events[n]; needsStore(e) {
			cr.wanted = append(cr.wanted, e)
			size += int(e.Old.Size)
		}
	}
	slices.SortFunc(cr.wanted, func(a, b *pb.HistoryEvent) int { return strings.Compare(a.Path, b.Path) })
	cr.buffer = slices.Grow(cr.buffer[:0], size)
	for _, e := range cr.wanted {
		contents, err := store.Get(state.ContentsKey(e.Path))
		e.Old.HasContents = err == nil && xxhash.Sum64(contents) == e.Old.Checksum
		if e.Old.HasContents {
			start := len(cr.buffer)
			cr.buffer = append(cr.buffer, contents...)
			e.Old.Contents = cr.buffer[start:]
		}
	}
	clear(cr.wanted)
	cr.wanted = cr.wanted[:0]
	return n
}
