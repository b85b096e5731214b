package history

// What a replica has trimmed because its own disk was full or slow, the others may still have.
// It takes that back once it has room, or each replica's bad hour would add to the cell's loss.

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
)

// A mendAttempt says when a segment is next to be asked for. The wait doubles, since most trims are every replica's.
type mendAttempt struct {
	at   time.Time
	wait time.Duration

	isAwaited bool // by a removal, so it is worth the time that a narrow link takes
}

// A mending is what the peers have said of the segments with trims. A member is not removed while it alone may have one whole.
type mending struct {
	lacking   map[uint64][]string // by segment: the peers that have no whole copy, or none for which there is room
	peers     map[string]source   // for their silence
	isAwaited bool                // by a removal, since the keeper last looked
}

func (m *mending) lacksAll(peer string, segments []*segment) bool {
	return !slices.ContainsFunc(segments, func(s *segment) bool { return !slices.Contains(m.lacking[s.id], peer) })
}

// hasRoomToMend holds only well below the size at which trimming ends, so that the two do not take turns.
func (h *History) hasRoomToMend(files snapshot) bool { return files.size() <= h.limit.Load()/8*5 }

// mendable returns the segments that it would take back.
func (h *History) mendable(files snapshot) []*segment {
	if !h.hasRoomToMend(files) {
		return nil
	}
	return slices.DeleteFunc(files.finished(), func(s *segment) bool { return len(s.trims) == 0 })
}

// noteMendReplies takes the last offers for a segment that has not been mended, which were for what follows a position.
func (h *History) noteMendReplies(s *segment, after pb.Position, o offers, hasRoom bool) {
	h.update(func() {
		m := &h.mending
		lacking, peers := map[uint64][]string{}, map[string]source{}
		for _, present := range h.files.segments {
			lacking[present.id] = m.lacking[present.id]
		}
		for i, peer := range o.peers {
			reply := o.replies[i]
			if hasRoom && (reply == nil || reply.Error != nil) {
				peers[peer.Name] = source{unansweredSince: cmp.Or(m.peers[peer.Name].unansweredSince, time.Now())}
				continue
			}
			lacking[s.id] = slices.DeleteFunc(lacking[s.id], func(name string) bool { return name == peer.Name })
			if !hasRoom || !isWholeFrom(after, reply) {
				lacking[s.id] = append(lacking[s.id], peer.Name)
			}
		}
		m.lacking, m.peers = lacking, peers
	})
}

// takeAwaited returns the segments for which a removal may be waiting.
func (h *History) takeAwaited() []*segment {
	peers, _ := h.cell.Peers()
	h.mu.Lock()
	defer h.mu.Unlock()
	if !h.mending.isAwaited {
		return nil
	}
	h.mending.isAwaited = false
	return slices.DeleteFunc(h.mendable(h.files), func(s *segment) bool {
		return !slices.ContainsFunc(peers, func(peer *pb.Address) bool { return !h.mending.lacksAll(peer.Name, []*segment{s}) })
	})
}

// mend puts the peers' whole copies in place of one segment that has trims.
func (k *keeper) mend(ctx context.Context) error {
	limit, files := k.limit.Load(), k.snapshot()
	if !k.hasRoomToMend(files) {
		return nil
	}
	if k.droppedAtLimit != 0 && limit > 2*k.droppedAtLimit { // the files that it dropped are a hole again
		k.droppedAtLimit = 0
		k.update(func() { k.floor = pb.Position{} })
	}
	for _, s := range k.takeAwaited() {
		k.mendAttempts[s.id] = mendAttempt{at: k.mendAttempts[s.id].at, wait: retryLost, isAwaited: true}
	}
	for _, s := range slices.Backward(k.mendable(files)) {
		last := k.mendAttempts[s.id]
		if time.Since(last.at) < last.wait {
			continue
		}
		k.mendAttempts[s.id] = mendAttempt{at: time.Now(), wait: min(max(2*last.wait, retryLost), time.Hour)}
		k.wakeKeeper()
		patience := beat
		if last.isAwaited {
			patience = pb.HistoryCopyTime
		}
		return k.mendSegment(ctx, s, limit/4*3-files.size()+s.size(), patience)
	}
	return nil
}

// mendSegment does nothing unless the peers have all of it between them, in so many bytes. After a crash half way, the rest is a hole.
// It has so much patience for a first page.
func (k *keeper) mendSegment(ctx context.Context, old *segment, room int64, patience time.Duration) error {
	fetching, cancel := context.WithTimeout(ctx, 3*retryLost+patience)
	var watching sync.WaitGroup
	defer watching.Wait()
	defer cancel()
	purges := len(k.snapshot().purges)
	watching.Go(func() { // it gives way to the keeper's other steps
		k.await(fetching, func() bool { return len(k.files.purges) > purges || k.files.size() > k.limit.Load()/8*7 })
		cancel()
	})
	var copies []*segment
	for rest := (span{old.after, old.through}); rest.after.Before(rest.through); {
		var s *segment
		var err error
		finding, cancel := context.WithTimeout(fetching, patience)
		found := k.findCopy(finding, rest)
		if cancel(); isWholeFrom(rest.after, found.first) {
			s, err = k.fetch(fetching, found.from, found.first, rest, k.builder)
		}
		if s != nil {
			copies = append(copies, s)
			room -= s.size()
			rest.after = s.through
		}
		if s == nil || room < 0 {
			k.noteMendReplies(old, rest.after, found, room >= 0)
			return errors.Join(err, k.swap(ctx, nil, copies...))
		}
	}
	if len(copies) == 0 {
		return nil
	}
	k.forgetUsage()
	return k.swap(ctx, copies, old)
}
