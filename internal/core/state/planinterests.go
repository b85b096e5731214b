package state

import (
	"slices"

	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/prefetch"
)

// A foundInterest is what a plan has found of one that its entry adds or removes. The entry may change any of it.
type foundInterest struct {
	session *Session // or nil
	topic   int32    // or noTopic
	name    string   // the topic's own, which is equal to it without a look at the bytes
}

// findInterests appends what it finds of each.
func (s *State) findInterests(found []foundInterest, all []*pb.Interest, areLost bool) []foundInterest {
	p, it := &s.writePrefetcher, &s.Interests
	for part := range slices.Chunk(all, PrefetchBatch) {
		for _, in := range part {
			prefetch.Object(in)
		}
		for _, in := range part {
			p.Interest(in.Session, in.Name)
		}
		p.Prefetch(&s.View)
		if areLost {
			p.dropped = append(p.dropped, p.topics...)
			p.forDrops(&s.View)
		}
		for _, in := range part {
			f := foundInterest{session: s.Session(in.Session), topic: it.topics.find(in.Name)}
			if t := it.topics.inSlot(f.topic); t != nil {
				f.name = t.name
				prefetch.End(t.sessions)
			}
			found = append(found, f)
		}
	}
	return found
}

// each calls change for some interests, with the session and the topic that each has by then.
func (it *InterestTable) each(all []*pb.Interest, found []foundInterest, change func(in *pb.Interest, sess *Session, topic int32)) {
	for i, in := range all {
		it.prefetchAhead(all, found, i)
		f := found[i]
		if f.session == nil || it.sessions.bySlot[f.session.Slot] != f.session { // mutant:C1-found-session
			f.session = it.sessions.get(in.Session)
		}
		if f.topic == noTopic || it.topics.bySlot.at(f.topic).name != f.name { // mutant:C1-found-topic
			f.topic = it.topics.find(in.Name)
		}
		change(in, f.session, f.topic)
	}
}
