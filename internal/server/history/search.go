package history

// A replica remembers what each peer has said of each hole. A failure to ask is no answer:
// a member is not removed while it may have the only copy of some events.

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
)

// silentAfter is how long a peer that does not answer is expected back.
const silentAfter = 60 * beat

// A search is what is known of a hole, and so of any part of it. The zero search has asked nobody.
type search struct {
	span
	peers    map[string]source // those that have been asked; never changed in place
	failedAt time.Time         // of the last attempt, unless that filled some
}

// A source is what one peer has said.
type source struct {
	has, lacks      bool      // by its last answer; neither if it has given none
	unansweredSince time.Time // zero if it answered when last asked
}

func (s source) isSilent() bool {
	return !s.unansweredSince.IsZero() && time.Since(s.unansweredSince) >= silentAfter
}

// isUnderWay reports whether one of the peers has yet to be asked, or has some of the hole and is expected to give it.
func (s search) isUnderWay(peers []*pb.Address) bool {
	return s.peers == nil || slices.ContainsFunc(peers, func(peer *pb.Address) bool {
		source, wasAsked := s.peers[peer.Name]
		return !wasAsked || source.has && !source.isSilent()
	})
}

func (s search) isDue(peers []*pb.Address) bool {
	wait := retryLost
	if s.isUnderWay(peers) {
		wait = beat / 2
	}
	return s.failedAt.IsZero() || time.Since(s.failedAt) >= wait
}

// searchOf needs the lock.
func (h *History) searchOf(hole span) search {
	for _, s := range slices.Backward(h.searches) {
		if !hole.after.Before(s.after) && !s.through.Before(hole.through) {
			return s
		}
	}
	return search{}
}

// changeSearch also forgets the holes that have gone.
func (h *History) changeSearch(hole span, change func(*search)) {
	h.update(func() {
		var searches []search
		for _, present := range h.files.holes(h.floor) {
			s := h.searchOf(present)
			s.span = present
			if !present.after.Before(hole.after) && !hole.through.Before(present.through) {
				peers := map[string]source{}
				maps.Copy(peers, s.peers)
				s.peers = peers
				change(&s)
			}
			searches = append(searches, s)
		}
		h.searches = searches
	})
}

// noteReplies reports whether every peer has said that it lacks the hole.
func (h *History) noteReplies(hole span, o offers) (allLack bool) {
	lacks := func(reply *pb.HistoryReply) bool {
		return reply != nil && reply.Error == nil && reply.Copied == nil && !reply.End.Value().Before(hole.through)
	}
	h.changeSearch(hole, func(s *search) {
		if o.from != nil {
			s.failedAt = time.Time{}
		}
		for i, peer := range o.peers {
			said := s.peers[peer.Name]
			if reply := o.replies[i]; reply.GetCopied() != nil || lacks(reply) {
				said = source{has: reply.Copied != nil, lacks: lacks(reply)}
			} else if said.unansweredSince.IsZero() && o.from == nil { // or else the call may have been cut short
				said.unansweredSince = time.Now()
			}
			s.peers[peer.Name] = said
		}
	})
	return !slices.ContainsFunc(o.replies, func(reply *pb.HistoryReply) bool { return !lacks(reply) })
}

// noteFailure takes the error of this replica's own disk, if that was the cause.
// It then holds up no removal by copying, and with no room at all it needs nobody: a full cell is mended by replacing its members.
func (h *History) noteFailure(hole span, own error) {
	h.changeSearch(hole, func(s *search) {
		s.failedAt = time.Now()
		for name, said := range s.peers {
			if own != nil {
				s.peers[name] = source{lacks: said.lacks || errors.Is(own, errNoRoom) && h.isHopeless()}
			}
		}
	})
}

// NoteStoreIndex says where the store is. If no Save took it there, the history may have a hole that only the next Save will show.
func (h *History) NoteStoreIndex(index uint64) {
	if index > h.queuedIndex.Load() {
		h.jumpedTo.Store(index)
	}
}

// IsCopying reports whether the history lacks events that a peer is expected to give it.
func (h *History) IsCopying() bool {
	var peers []*pb.Address
	if len(h.snapshot().holes(pb.Position{})) > 0 {
		peers, _ = h.cell.Peers()
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.isCopying(peers)
}

func (h *History) isCopying(peers []*pb.Address) bool {
	if h.jumpedTo.Load() > max(h.recordedIndex.Load(), h.files.end().WholeIndex()) {
		return h.files.isLoaded
	}
	return slices.ContainsFunc(h.files.holes(h.floor), func(hole span) bool { return h.searchOf(hole).isUnderWay(peers) })
}

// status says which peers this replica does not need in order to have the history as far as a revision.
func (h *History) status(ctx context.Context, revision uint64) *pb.HistoryReply {
	ctx, cancel := context.WithTimeout(ctx, beat/2)
	defer cancel()
	hasCaughtUp := revision <= 1 || h.hurry(ctx, func() bool { return h.files.end().Revision >= revision })
	peers, _ := h.cell.Peers()
	h.mu.Lock()
	defer h.mu.Unlock()
	reply, holes := &pb.HistoryReply{IsCopying: h.isCopying(peers)}, h.files.holes(h.floor)
	trimmed := h.mendable(h.files)
	if revision != 0 && len(trimmed) > 0 { // a removal may be waiting
		h.mending.isAwaited = true
		h.wakeKeeper()
	}
	if !hasCaughtUp || len(holes)+len(trimmed) > 0 {
		reply.Sources = &pb.HistorySources{}
	}
	if !hasCaughtUp || reply.Sources == nil {
		return reply
	}
	for _, peer := range peers {
		isExhausted := h.mending.lacksAll(peer.Name, trimmed) // mutant:H1-leaves-with-trimmed
		isSilent := isExhausted || h.mending.peers[peer.Name].isSilent()
		for _, hole := range holes {
			said := h.searchOf(hole).peers[peer.Name]
			isExhausted = isExhausted && said.lacks
			isSilent = isSilent && (said.lacks || said.isSilent())
		}
		if isExhausted {
			reply.Sources.Exhausted = append(reply.Sources.Exhausted, peer.Name)
		} else if isSilent {
			reply.Sources.Silent = append(reply.Sources.Silent, peer.Name)
		}
	}
	return reply
}
