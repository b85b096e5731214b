package history

import (
	"iter"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/prefetch"
)

// maxReadBytes is about the most old contents that are read from the store before their events are written.
const maxReadBytes = 8 << 20

// prefetchAhead is how many events ahead their paths and contents are asked of memory. They were written up to a second ago.
const prefetchAhead = 4

func needsStore(e *pb.HistoryEvent) bool {
	return e.Old.GetHasContents() && len(e.Old.Contents) < int(e.Old.Size)
}

func isOld(e *pb.HistoryEvent, contents []byte) bool {
	return len(contents) == int(e.Old.Size) && xxhash.Sum64(contents) == e.Old.Checksum
}

// A contentsReader reads old contents from the store, into memory that it uses again.
type contentsReader struct {
	wanted []*pb.HistoryEvent
	buffer []byte
}

// withContents yields events in order. Each has its old contents, until the next is asked for, or else says that it lacks them.
func (cr *contentsReader) withContents(store Store, events []*pb.HistoryEvent) iter.Seq[*pb.HistoryEvent] {
	return func(yield func(*pb.HistoryEvent) bool) {
		for len(events) > 0 {
			n := cr.readFirst(store, events)
			for i, e := range events[:n] {
				soon := events[min(i+prefetchAhead, n-1)]
				prefetch.String(soon.Path)
				prefetch.Slice(soon.Old.GetContents())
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
		prefetch.Object(events[min(n+prefetchAhead, len(events)-1)].Old)
		if e := events[n]; needsStore(e) {
			cr.wanted = append(cr.wanted, e)
			size += int(e.Old.Size)
		}
	}
	cr.buffer = slices.Grow(cr.buffer[:0], size)
	room, unplaced := cr.buffer[:size], cr.wanted[:0]
	for i, e := range cr.wanted {
		prefetch.String(cr.wanted[min(i+1, len(cr.wanted)-1)].Path)
		e.Old.Contents, room = room[:e.Old.Size], room[e.Old.Size:]
		if !store.ReadPlaced(state.ContentsKey(e.Path), e.Old.Contents) || !isOld(e, e.Old.Contents) {
			unplaced = append(unplaced, e)
		}
	}
	// Neighbours share the store's filters, indexes and blocks. journal/follower-cpu.md has the measurements.
	slices.SortFunc(unplaced, func(a, b *pb.HistoryEvent) int { return strings.Compare(a.Path, b.Path) })
	for _, e := range unplaced {
		if contents, err := store.Get(state.ContentsKey(e.Path)); err == nil && isOld(e, contents) {
			copy(e.Old.Contents, contents)
		} else {
			e.Old.HasContents, e.Old.Contents = false, nil
		}
	}
	clear(cr.wanted)
	cr.wanted = cr.wanted[:0]
	return n
}
