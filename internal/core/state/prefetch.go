package state

import (
	"github.com/tallowmere/bastion/internal/prefetch"
)

// PrefetchBatch is how many calls are best prefetched at once. What a whole entry needs
// is more than the processor's nearest caches hold.
const PrefetchBatch = 128

// A Prefetcher brings parts of a State into the processor's caches: see package prefetch. It only
// reads the state, and checks nothing. The zero Prefetcher is ready, and its buffers are used again.
type Prefetcher struct {
	tokens []uint64
	paths  []string // of nodes
	names  []string // of topics

	// Each of these has an item for each of the above, in the same order.
	tokenHashes, pathHashes, nameHashes []uint32
	sessions                            []*Session // likely to be those, or nil
	items                               []packedNode
	topics                              []*topic

	slots []int32 // of the sessions that are not nil
}

// Sessions notes sessions that will be needed.
func (p *Prefetcher) Sessions(tokens ...uint64) { p.tokens = append(p.tokens, tokens...) }

// Names notes names that will be read, or in which an interest will be gained.
func (p *Prefetcher) Names(names ...string) {
	p.paths = append(p.paths, names...)
	p.names = append(p.names, names...)
}

// Prefetch asks for what has been noted. It returns the likely slots of the sessions
// that are open, in a slice that is good until the next call.
func (p *Prefetcher) Prefetch(s *View) []int32 {
	p.find(s)
	if len(p.topics) > 0 {
		p.prefetchInterests()
	}
	return p.slots
}

func (p *Prefetcher) prefetchInterests() {
	for _, sess := range p.sessions {
		if sess != nil && len(sess.interests) <= PrefetchBatch {
			prefetch.Slice(sess.interests[:min(len(sess.interests)+1, cap(sess.interests))])
		}
	}
}

// find asks for the sessions, items and topics that have been noted, and forgets the notes. The three take turns, so that none waits.
func (p *Prefetcher) find(s *View) {
	sessions, nodes, topics := &s.Sessions, &s.tree.nodes, &s.Interests.topics
	prefetchStrings(p.paths)
	prefetchStrings(p.names)
	p.tokenHashes = p.tokenHashes[:0]
	for _, token := range p.tokens {
		p.tokenHashes = append(p.tokenHashes, sessions.byToken.hashToken(token))
		sessions.byToken.prefetchBucket(sessions.byToken.hashToken(token))
	}
	p.pathHashes = nodes.byPath.prefetchNames(p.pathHashes[:0], p.paths)
	p.nameHashes = topics.byName.prefetchNames(p.nameHashes[:0], p.names)
	p.tokens = p.tokens[:0]
	p.paths = emptied(p.paths)
	p.names = emptied(p.names)

	p.findSlots(sessions)
	p.items = nodes.prefetchItems(emptied(p.items), p.pathHashes)
	p.findTopics(topics)
	p.findSessions(sessions)
	nodes.prefetchHeld(p.items)
	for _, t := range p.topics {
		if t != nil {
			prefetch.String(t.name)
		}
	}
}

// findSlots leaves -1 for a session that is not open, which findSessions takes out.
func (p *Prefetcher) findSlots(all *SessionTable) {
	p.slots = p.slots[:0]
	for _, hash := range p.tokenHashes {
		p.slots = append(p.slots, all.byToken.likely(hash))
	}
	all.prefetchSlots(p.slots)
}

func (p *Prefetcher) findSessions(all *SessionTable) {
	p.sessions = emptied(p.sessions)
	open := p.slots[:0]
	for _, slot := range p.slots {
		sess := all.inSlot(slot)
		p.sessions = append(p.sessions, sess)
		if sess != nil {
			prefetch.Object(sess)
			open = append(open, slot)
		}
	}
	p.slots = open
}

func (p *Prefetcher) findTopics(all *topicSet) {
	p.topics = emptied(p.topics)
	for _, hash := range p.nameHashes {
		t := all.inSlot(all.byName.likely(hash))
		p.topics = append(p.topics, t)
		prefetch.Object(t)
	}
}

// inSlot takes any number, and may return nil.
func (st *SessionTable) inSlot(slot int32) *Session {
	if int(uint32(slot)) >= len(st.bySlot) {
		return nil
	}
	return st.bySlot[slot]
}

// inSlot takes any number, and may return nil.
func (ts *topicSet) inSlot(slot int32) *topic {
	if int(uint32(slot)) >= ts.bySlot.len {
		return nil
	}
	return ts.bySlot.at(slot)
}

// prefetchSlots is the step before prefetchSessions.
func (st *SessionTable) prefetchSlots(slots []int32) {
	for _, slot := range slots {
		if int(uint32(slot)) < len(st.bySlot) {
			prefetch.Object(&st.bySlot[slot])
		}
	}
}

func (st *SessionTable) prefetchSessions(slots []int32) {
	for _, slot := range slots {
		prefetch.Object(st.inSlot(slot))
	}
}

func (x *hashIndex) prefetchBucket(hash uint32) {
	s := x.shard(hash)
	prefetch.Slice(s.buckets[s.home(hash):min(s.home(hash)+2, len(s.buckets))])
}

// prefetchNames asks for all that is needed to find names, or that they are absent. It appends their hashes.
func (x *hashIndex) prefetchNames(hashes []uint32, names []string) []uint32 {
	for _, of := range names {
		hashes = append(hashes, x.prefetchName(of))
	}
	return hashes
}

func (x *hashIndex) prefetchName(of string) (hash uint32) {
	hash = x.hashName(of)
	x.prefetchBucket(hash)
	s := x.shard(hash)
	prefetch.Object(&s.parity[s.home(hash)/groupBuckets])
	return hash
}

// prefetchItems appends the items that are likely to have some hashes, or nils.
func (t *nodeTable) prefetchItems(items []packedNode, hashes []uint32) []packedNode {
	for _, hash := range hashes {
		item := t.items.at(t.byPath.likely(hash))
		items = append(items, item)
		prefetch.Slice(item)
	}
	return items
}

// prefetchHeld asks for the slots of some items' contents, and not for the contents.
func (t *nodeTable) prefetchHeld(items []packedNode) {
	for _, item := range items {
		if item != nil && item.header().held-1 < uint32(len(t.held.values)) {
			prefetch.Object(t.held.in(item.header().held))
		}
	}
}

// prefetchPaths is a Prefetcher for no more than PrefetchBatch nodes, and nothing else.
func (t *nodeTable) prefetchPaths(paths []string) {
	var hashes [PrefetchBatch]uint32
	var items [PrefetchBatch]packedNode
	prefetchStrings(paths)
	t.prefetchHeld(t.prefetchItems(items[:0], t.byPath.prefetchNames(hashes[:0], paths)))
}

func prefetchStrings(all []string) {
	for _, s := range all {
		prefetch.String(s)
	}
}

// emptied returns a slice's room, which keeps nothing alive.
func emptied[T any](s []T) []T {
	clear(s)
	return s[:0]
}
