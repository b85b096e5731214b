package state

// With a million sessions, nearly every step from one object to the next misses
// the processor's caches, and in a virtual machine that takes as long as a
// thousand instructions. A processor can wait for many misses at once, but only
// if they come close together and none depends on another. So before a batch is
// worked through, all that it will need is touched, one step of the way at a
// time. Nothing depends on this but speed.

// PrefetchBatch is how many calls are best prefetched at once. What a whole entry needs
// is more than the processor's nearest caches hold.
const PrefetchBatch = 128

// A Prefetcher brings parts of a State into the processor's caches. The zero Prefetcher
// is ready, and its buffers are used again.
type Prefetcher struct {
	tokens []uint64
	names  []string

	hashes           []uint32
	sessions, topics []int32 // their slots
	sink             int     // or the compiler would leave the loads out
}

// Sessions notes sessions that will be needed.
func (p *Prefetcher) Sessions(tokens ...uint64) { p.tokens = append(p.tokens, tokens...) }

// Names notes names that will be read, or in which an interest will be gained.
func (p *Prefetcher) Names(names ...string) { p.names = append(p.names, names...) }

// Prefetch touches what has been noted. It returns the likely slots of the sessions
// that are open, in a slice that is good until the next call.
func (p *Prefetcher) Prefetch(s *State) []int32 {
	p.sink += s.tree.nodes.prefetch(p.names)
	p.prefetchLookups(&s.Sessions, &s.Interests.topics)
	return p.sessions
}

// prefetchInterestChanges is Prefetch for interests that will be gained or lost, and not read.
func (p *Prefetcher) prefetchInterestChanges(sessions *SessionTable, topics *topicSet) {
	p.prefetchLookups(sessions, topics)
	for _, slot := range p.topics {
		all := topics.bySlot.at(slot).sessions
		p.sink += int(all[len(all)-1])
	}
}

func (p *Prefetcher) prefetchLookups(sessions *SessionTable, topics *topicSet) {
	p.prefetchSessions(sessions)
	p.topics = p.topics[:0]
	if len(p.names) > 0 {
		p.prefetchInterests(sessions)
		p.prefetchTopics(topics)
	}
	clear(p.names)
	p.tokens, p.names = p.tokens[:0], p.names[:0]
}

// likelySlots appends the slots that have the hashes, whatever their keys are.
func (p *Prefetcher) likelySlots(slots []int32, x *hashIndex) []int32 {
	for _, hash := range p.hashes {
		s := x.shard(hash)
		p.sink += int(s.buckets[s.home(hash)].slot)
	}
	for _, hash := range p.hashes {
		if slot, ok := x.find(hash, func(int32) bool { return true }); ok {
			slots = append(slots, slot)
		}
	}
	p.hashes = p.hashes[:0]
	return slots
}

func (p *Prefetcher) prefetchSessions(all *SessionTable) {
	for _, token := range p.tokens {
		p.hashes = append(p.hashes, all.byToken.hashToken(token))
	}
	p.sessions = p.likelySlots(p.sessions[:0], all.byToken)
	p.touchSessions(all, p.sessions)
}

func (p *Prefetcher) touchSessions(all *SessionTable, slots []int32) {
	for _, slot := range slots {
		sess := all.bySlot[slot]
		p.sink += int(sess.Token+sess.bar.through) + len(sess.interests)
	}
}

func (p *Prefetcher) prefetchInterests(all *SessionTable) {
	for _, slot := range p.sessions {
		if ins := all.bySlot[slot].interests; len(ins) > 0 {
			p.sink += int(ins[0].topic + ins[len(ins)/2].topic + ins[len(ins)-1].topic)
		}
	}
}

func (p *Prefetcher) prefetchTopics(all *topicSet) {
	for _, of := range p.names {
		p.sink += loadEnds(of)
	}
	for _, of := range p.names {
		p.hashes = append(p.hashes, all.byName.hashName(of))
	}
	p.topics = p.likelySlots(p.topics, all.byName)
	for _, slot := range p.topics {
		t := all.bySlot.at(slot)
		p.sink += len(t.name) + cap(t.sessions)
	}
	for _, slot := range p.topics {
		p.sink += loadEnds(all.bySlot.at(slot).name)
	}
}

func loadEnds(name string) int {
	if name == "" {
		return 0
	}
	return int(name[0] + name[len(name)-1])
}
