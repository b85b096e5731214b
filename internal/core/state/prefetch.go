package state

import (
	"unsafe"

	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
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

	read       []string // names whose nodes have yet to be put among the paths
	interested []int    // in tokens

	// Each of these has an item for each of the above, in the same order.
	tokenHashes, pathHashes, nameHashes []uint32
	sessions                            []*Session // likely to be those, or nil
	items                               []packedNode
	topics                              []*topic

	slots []int32 // of the sessions, or -1
	list  prefetch.List
}

// Session notes one whose own record will be needed.
func (p *Prefetcher) Session(token uint64) { p.tokens = append(p.tokens, token) }

// Node notes a name that will be read.
func (p *Prefetcher) Node(of string) { p.read = append(p.read, of) }

// Topic notes a name whose cachers will be looked at.
func (p *Prefetcher) Topic(of string) { p.names = append(p.names, of) }

// Interest notes a session and a topic, and that its interest in that will be looked for.
func (p *Prefetcher) Interest(token uint64, of string) {
	p.interested = append(p.interested, len(p.tokens))
	p.Session(token)
	p.Topic(of)
}

// Checks notes the holders of some sequencers. Go's maps cannot be prefetched, but lookups that come close together overlap.
func (p *Prefetcher) Checks(s *View, all []*pb.Sequencer) {
	claims := &s.Locks.claims
	for _, seq := range all {
		prefetch.String(seq.Path)
		prefetch.Object(claims.granted[seq.Number])
		claims.grants.has(seq.Number)
	}
	for _, seq := range all {
		if c := claims.granted[seq.Number]; c != nil {
			prefetch.String(c.path)
			p.Session(c.Token)
		}
	}
}

// Prefetch asks for what has been noted.
func (p *Prefetcher) Prefetch(s *View) {
	for _, of := range p.read {
		path, _ := name.Parse(of)
		p.paths = append(p.paths, path)
	}
	p.read = emptied(p.read)
	p.find(s, ownRecord)
	for _, i := range p.interested {
		if sess := p.sessions[i]; sess != nil && len(sess.interests) <= PrefetchBatch {
			prefetch.Slice(sess.interests[:min(len(sess.interests)+1, cap(sess.interests))])
		}
	}
	p.interested = p.interested[:0]
}

// How much of a Session is needed, from its start.
const (
	ownRecord    = unsafe.Offsetof(Session{}.namesHash) // and where its interests are
	wholeSession = unsafe.Sizeof(Session{})
)

// find asks for the sessions, items and topics that have been noted, and forgets the notes. The three take turns, so that none waits.
func (p *Prefetcher) find(s *View, sessionBytes uintptr) {
	sessions, nodes, topics, l := &s.Sessions, &s.tree.nodes, &s.Interests.topics, &p.list
	prefetchStrings(p.paths)
	prefetchStrings(p.names)
	p.tokenHashes = p.tokenHashes[:0]
	for _, token := range p.tokens {
		p.tokenHashes = append(p.tokenHashes, sessions.byToken.hashToken(token))
		prefetch.AddSlice(l, sessions.byToken.likelyBuckets(sessions.byToken.hashToken(token)))
	}
	p.pathHashes = nodes.byPath.listBuckets(l, p.pathHashes[:0], p.paths)
	p.nameHashes = topics.byName.listBuckets(l, p.nameHashes[:0], p.names)
	l.Fetch()
	p.tokens = p.tokens[:0]
	p.paths = emptied(p.paths)
	p.names = emptied(p.names)

	p.findSlots(sessions)
	p.items = nodes.listItems(l, emptied(p.items), p.pathHashes)
	p.findTopics(topics)
	l.Fetch()

	p.findSessions(sessions, sessionBytes)
	nodes.listHeld(l, p.items)
	for _, t := range p.topics {
		if t != nil {
			prefetch.AddString(l, t.name)
		}
	}
	l.Fetch()
}

func (p *Prefetcher) findSlots(all *SessionTable) {
	p.slots = p.slots[:0]
	for _, hash := range p.tokenHashes {
		p.slots = append(p.slots, all.byToken.likely(hash))
	}
	all.prefetchSlots(p.slots)
}

func (p *Prefetcher) findSessions(all *SessionTable, bytes uintptr) {
	p.sessions = emptied(p.sessions)
	for _, slot := range p.slots {
		sess := all.inSlot(slot)
		p.sessions = append(p.sessions, sess)
		prefetch.AddStart(&p.list, sess, bytes)
	}
}

func (p *Prefetcher) findTopics(all *topicSet) {
	p.topics = emptied(p.topics)
	for _, hash := range p.nameHashes {
		t := all.inSlot(all.byName.likelyOrAbsent(&p.list, hash))
		p.topics = append(p.topics, t)
		prefetch.AddObject(&p.list, t)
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
		prefetch.Start(st.inSlot(slot), ownRecord)
	}
}

// likelyBuckets returns those in which a search is likely to end.
func (x *hashIndex) likelyBuckets(hash uint32) []bucket {
	s := x.shard(hash)
	return s.buckets[s.home(hash):min(s.home(hash)+2, len(s.buckets))]
}

// likelyParity returns that which it takes to add or remove a slot, or to be sure of its absence.
func (x *hashIndex) likelyParity(hash uint32) *uint32 {
	s := x.shard(hash)
	return &s.parity[s.home(hash)/groupBuckets]
}

func (x *hashIndex) prefetchBucket(hash uint32) { prefetch.Slice(x.likelyBuckets(hash)) }

// listBuckets adds the buckets of some names to a list, and appends their hashes.
func (x *hashIndex) listBuckets(l *prefetch.List, hashes []uint32, names []string) []uint32 {
	for _, of := range names {
		hash := x.hashName(of)
		hashes = append(hashes, hash)
		prefetch.AddSlice(l, x.likelyBuckets(hash))
	}
	return hashes
}

// listForRemoval adds all that it takes to remove a name.
func (x *hashIndex) listForRemoval(l *prefetch.List, of string) {
	hash := x.hashName(of)
	prefetch.AddSlice(l, x.likelyBuckets(hash))
	prefetch.AddObject(l, x.likelyParity(hash))
}

// likelyOrAbsent is likely, and adds the parity to a list if there is no such slot.
func (x *hashIndex) likelyOrAbsent(l *prefetch.List, hash uint32) int32 {
	slot := x.likely(hash)
	if slot < 0 {
		prefetch.AddObject(l, x.likelyParity(hash))
	}
	return slot
}

// listItems appends the items that are likely to have some hashes, or nils, and adds them to a list.
func (t *nodeTable) listItems(l *prefetch.List, items []packedNode, hashes []uint32) []packedNode {
	for _, hash := range hashes {
		item := t.items.at(t.byPath.likelyOrAbsent(l, hash))
		items = append(items, item)
		prefetch.AddSlice(l, item)
	}
	return items
}

// listHeld adds the slots of some items' contents, and not the contents.
func (t *nodeTable) listHeld(l *prefetch.List, items []packedNode) {
	for _, item := range items {
		if item != nil && item.header().held-1 < uint32(len(t.held.values)) {
			prefetch.AddObject(l, t.held.in(item.header().held))
		}
	}
}

// prefetchPaths is a Prefetcher for no more than PrefetchBatch nodes, and nothing else.
func (t *nodeTable) prefetchPaths(paths []string) {
	var l prefetch.List
	prefetchStrings(paths)
	hashes := t.byPath.listBuckets(&l, make([]uint32, 0, PrefetchBatch), paths)
	l.Fetch()
	items := t.listItems(&l, make([]packedNode, 0, PrefetchBatch), hashes)
	l.Fetch()
	t.listHeld(&l, items)
	l.Fetch()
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
