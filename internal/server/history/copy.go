package history

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	copyPageBytes = 1 << 20
	copyRate      = 128 << 20 // bytes a second
	// A hole is shown as a gap once every peer has said that it lacks it, or has been asked so many times. It is still asked for.
	copyAttempts = 3
	retryLost    = 10 * beat
)

var errPageIsFull = errors.New("the page is full")

// keepCopying fills holes, the newest first, since that is what most queries want.
func (h *History) keepCopying(ctx context.Context) {
	builder := newBlockBuilder()
	for ctx.Err() == nil {
		var holes []span
		peers, _ := h.cell.Peers()
		findDue := func() bool {
			holes = slices.DeleteFunc(h.files.holes(h.floor), func(hole span) bool { return !h.searchOf(hole).isDue(peers) })
			return len(holes) > 0
		}
		idle, cancel := context.WithTimeout(ctx, beat)
		h.await(idle, findDue)
		cancel()
		for _, hole := range slices.Backward(holes) {
			h.fillSome(ctx, hole, builder)
		}
	}
}

// fillSome fills the first part of a hole, or notes that it could not.
func (h *History) fillSome(ctx context.Context, hole span, builder *blockBuilder) {
	began := time.Now()
	for attempt := 1; ; attempt++ {
		found := h.findCopy(ctx, hole)
		allLack := h.noteReplies(hole, found)
		var err error
		if found.from != nil {
			if err = h.copyFrom(ctx, found.from, found.first, hole, builder); h.report(err) {
				return
			}
		}
		for _, reply := range found.replies { // what it cannot copy may hide a purge
			for _, e := range reply.GetPurges() {
				h.notePurge(&record{op: pb.HistoryEvent_PURGE, at: e.Position(), path: e.Path}) // mutant:H2-told-purge
			}
		}
		if allLack || attempt == copyAttempts || time.Since(began) > beat || !clock.Sleep(ctx, beat/4) {
			h.noteFailure(hole, err)
			return
		}
	}
}

// askForCopy waits for as long as the peer answers other calls, since a page may take long to cross a narrow link.
func (h *History) askForCopy(ctx context.Context, from *pb.Address, wanted span) (*pb.HistoryReply, error) {
	ctx, cancel := context.WithCancel(ctx)
	var pinging sync.WaitGroup
	defer pinging.Wait()
	defer cancel()
	pinging.Go(func() {
		defer cancel()
		for clock.Sleep(ctx, beat/2) {
			if reply, _ := h.cell.Call(ctx, from, &pb.HistoryCall{Status: true}); reply == nil {
				return
			}
		}
	})
	return h.cell.Call(ctx, from, &pb.HistoryCall{Copy: &pb.HistoryBlock{After: wanted.after.Proto(), Through: wanted.through.Proto(), Newest: h.expiry()}})
}

// Offers are the peers' answers to one call for a hole.
type offers struct {
	peers   []*pb.Address
	replies []*pb.HistoryReply // nil where there was none
	from    *pb.Address        // the peer that has most of the earliest part, which is the master only if no other does; or nil
	first   *pb.HistoryReply   // its page
}

func (h *History) findCopy(ctx context.Context, hole span) offers {
	peers, master := h.cell.Peers()
	o := offers{peers: peers, replies: make([]*pb.HistoryReply, len(peers))}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var asking sync.WaitGroup
	for i, peer := range peers {
		asking.Go(func() {
			o.replies[i], _ = h.askForCopy(ctx, peer, hole) // one that fails is asked again
			switch {
			case o.replies[i].GetCopied() == nil:
			case isWholeFrom(hole.after, o.replies[i]) && peer != master:
				cancel() // no other can do better
			case isWholeFrom(hole.after, o.replies[i]):
				time.AfterFunc(beat, cancel)
			}
		})
	}
	asking.Wait()
	for i, reply := range o.replies {
		if reply.GetCopied() == nil {
			continue
		}
		if o.first == nil || compareCopies(reply, o.first) > 0 || o.from == master && compareCopies(reply, o.first) == 0 {
			o.from, o.first = peers[i], reply
		}
	}
	return o
}

// isWholeFrom reports whether a page, which may be nil, has every event from a position to its end.
func isWholeFrom(after pb.Position, page *pb.HistoryReply) bool {
	return page.GetCopied() != nil && page.Copied.After.Value() == after && len(page.Copied.Trims) == 0
}

// compareCopies is positive if a is the better page: it begins earlier, or has no trims, or has more of the events that both cover.
func compareCopies(a, b *pb.HistoryReply) int {
	through := earlier(a.Copied.Through.Value(), b.Copied.Through.Value())
	count := func(page *pb.HistoryReply) int {
		events := page.Page.GetEvents()
		return sort.Search(len(events), func(i int) bool { return through.Before(events[i].Position()) })
	}
	return cmp.Or(
		b.Copied.After.Value().Compare(a.Copied.After.Value()),
		min(len(b.Copied.Trims), 1)-min(len(a.Copied.Trims), 1),
		count(a)-count(b),
	)
}

// copyFrom fills the first part of a hole.
func (h *History) copyFrom(ctx context.Context, from *pb.Address, page *pb.HistoryReply, hole span, builder *blockBuilder) error {
	room, cancel := context.WithTimeout(ctx, lateAfter)
	defer cancel()
	if !h.awaitRoom(room) {
		return errNoRoom
	}
	s, err := h.fetch(ctx, from, page, hole, builder)
	if s != nil {
		h.replace(s)
		h.wakeKeeper()
	}
	return err
}

// fetch makes one segment of a peer's pages. It stops at any file with trims but the first, since another peer may have that whole.
// It makes none if it hears of a purge meanwhile, since the keeper erases nothing in a draft.
func (h *History) fetch(ctx context.Context, from *pb.Address, page *pb.HistoryReply, hole span, builder *blockBuilder) (*segment, error) {
	first, purges := page.Copied, len(h.snapshot().purges)
	w := h.newSegment(first.After.Value(), true, builder)
	follows := func(next *pb.HistoryBlock) bool {
		isOfFirstFile := len(first.Trims) > 0 && next.GetOldest() == first.Oldest && next.GetNewest() == first.Newest
		return next != nil && next.After.Value() == w.reached && h.isNear(next.Oldest, first.Oldest) && (len(next.Trims) == 0 || isOfFirstFile)
	}
	for follows(page.GetCopied()) {
		if err := h.addCopied(w, page); err != nil || len(h.snapshot().purges) > purges {
			w.discard()
			return nil, err
		}
		if w.reached == hole.through || w.size() >= h.segmentBytes() {
			break
		}
		clock.Sleep(ctx, time.Duration(page.SizeVT())*time.Second/copyRate)
		page, _ = h.askForCopy(ctx, from, span{w.reached, hole.through}) // after a failure the rest is another hole
	}
	s, err := w.finish(h.trimBytes())
	if err != nil {
		w.discard()
		return nil, err
	}
	return s, nil
}

func (h *History) addCopied(w *segmentWriter, page *pb.HistoryReply) error {
	purges := h.snapshot().purges
	w.setTimes(page.Copied.Oldest, page.Copied.Newest)
	w.trims.addAll(page.Copied.Trims)
	for _, e := range page.Page.GetEvents() {
		if e.Act != 0 {
			h.noteCopiedAct(e)
		}
		r := recordOf(e, nil)
		h.notePurge(&r) // mutant:H2-copied-purge
		if err := obey(purges, &r); err != nil {
			return err
		}
		if w.add(&r, h.blockBytes()) {
			w.endBlock()
		}
	}
	w.reached = page.Copied.Through.Value()
	return w.err
}

// giveCopy answers a peer with the first that it has of a span, from one segment.
func (h *History) giveCopy(wanted *pb.HistoryBlock) (*pb.HistoryReply, error) {
	files, after, through := h.snapshot(), wanted.After.Value(), wanted.Through.Value()
	reply := &pb.HistoryReply{End: files.end().Proto(), Page: &pb.HistoryPage{}}
	for _, p := range files.purges {
		if after.Before(p.at) && !through.Before(p.at) {
			reply.Purges = append(reply.Purges, &pb.HistoryEvent{Op: pb.HistoryEvent_PURGE, Path: p.path, Revision: p.at.Revision, Number: p.at.Number})
		}
	}
	i := slices.IndexFunc(files.segments, func(s *segment) bool {
		return after.Before(s.through) && s.after.Before(through) && s.newest >= wanted.Newest
	})
	if i < 0 {
		return reply, nil
	}
	s := files.segments[i]
	given := span{later(after, s.after), earlier(through, s.through)}
	reply.Copied = &pb.HistoryBlock{Oldest: s.oldest, Newest: s.newest}
	err := h.read(s, func(f segmentFile) (err error) {
		if reply.Copied.Trims, err = f.readTrims(); err == nil {
			reply.Page.Events, err = f.copyEvents(&given, files.purges)
		}
		return err
	})
	reply.Copied.Trims = slices.DeleteFunc(reply.Copied.Trims, func(t *pb.HistoryBlock_Trim) bool {
		return t.Until < given.after.Revision || t.From > given.through.Revision
	})
	reply.Copied.After, reply.Copied.Through = given.after.Proto(), given.through.Proto()
	return reply, err
}

// copyEvents returns a page of a span's events, and cuts the span short if they are not all.
func (f segmentFile) copyEvents(s *span, purges []purge) (events []*pb.HistoryEvent, err error) {
	bytes := 0
	overlaps := func(b *block) bool { return s.after.Before(b.Through.Value()) && b.After.Value().Before(s.through) }
	err = f.eachBlock(overlaps, func(b *block, records []record) error {
		if err := b.loadContents(f, records); err != nil {
			return err
		}
		for _, r := range records {
			if !s.after.Before(r.at) || s.through.Before(r.at) {
				continue
			}
			if err := obey(purges, &r); err != nil {
				return err
			}
			e, err := r.event()
			if err != nil {
				return err
			}
			events = append(events, e)
			if bytes += r.weight(); bytes >= copyPageBytes {
				s.through = r.at
				return errPageIsFull
			}
		}
		return nil
	})
	if errors.Is(err, errPageIsFull) {
		err = nil
	}
	return events, err
}
