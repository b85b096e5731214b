package state

// Install may run on another processor than its plan did, and a long plan crowds its own start out of the caches.
// So as Install works through each list it asks for the memory of later items, in three steps that each follow the last one's pointers.

import (
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/prefetch"
)

// How many items ahead each step is.
const firstAhead, secondAhead, thirdAhead = 12, 8, 4

// Prefetch is for a caller that is about to Install a plan which another thread has made. It counts as a query, and nothing depends on it but speed.
func (s *State) Prefetch(p *Plan) {
	for i := -firstAhead; i < 0; i++ {
		p.prefetchAhead(i)
		s.prefetchEditsAhead(i)
		s.Interests.prefetchAhead(p.batch.RemovedInterests, p.lost, i)
		s.Interests.prefetchAhead(p.batch.AddedInterests, p.gained, i)
	}
	s.writePrefetcher.forLocksAndEnds(&s.View, p.batch.Commands, p.decisions)
}

// isIn reports whether a list has a place.
func isIn[T any](list []T, i int) bool { return uint(i) < uint(len(list)) }

func (p *Plan) prefetchAhead(from int) {
	commands, decisions := p.batch.Commands, p.decisions
	if i := from + firstAhead; isIn(decisions, i) {
		prefetch.Object(&decisions[i])
		prefetch.Object(&p.outcomes[i])
		prefetch.Object(commands[i])
	}
	if i := from + secondAhead; isIn(decisions, i) {
		prefetch.Object(decisions[i].session)
		prefetch.Object(p.outcomes[i].Reply)
		prefetch.Object(commands[i].Change)
	}
	if i := from + thirdAhead; isIn(decisions, i) && decisions[i].session != nil {
		if lanes, lane := decisions[i].session.lanes, int(commands[i].Change.GetLane()); isIn(lanes, lane) {
			prefetch.Object(&lanes[lane])
		}
	}
}

func (s *State) prefetchEditsAhead(from int) {
	edits, nodes := s.planner.overlay.edits, &s.tree.nodes
	if i := from + firstAhead; isIn(edits, i) {
		prefetch.Object(&edits[i])
	}
	if i := from + secondAhead; isIn(edits, i) {
		nodes.byPath.prefetchBucket(edits[i].hash)
		prefetch.Object(edits[i].next)
		prefetch.String(edits[i].path)
	}
	if i := from + thirdAhead; isIn(edits, i) {
		prefetch.Slice(nodes.items.at(nodes.byPath.likely(edits[i].hash)))
		if n := edits[i].next; n != nil && n.hasPackedContents() {
			prefetch.String(n.contents)
		}
	}
}

func (it *InterestTable) prefetchAhead(all []*pb.Interest, found []foundInterest, from int) {
	if i := from + firstAhead; isIn(found, i) {
		prefetch.Object(all[i])
		prefetch.Object(found[i].session)
		prefetch.Object(it.topics.inSlot(found[i].topic))
	}
	i := from + thirdAhead
	if !isIn(found, i) {
		return
	}
	if sess := found[i].session; sess != nil {
		prefetch.Object(&it.sessions.bySlot[sess.Slot])
		prefetch.Slice(few(sess.interests))
	}
	if t := it.topics.inSlot(found[i].topic); t != nil {
		prefetch.End(t.sessions)
	} else {
		it.topics.byName.prefetchBucket(it.topics.byName.hashName(all[i].Name))
	}
}
