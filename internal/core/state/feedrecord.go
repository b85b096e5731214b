package state

// Every replica keeps its last changes, contents and all, so that any master can go on with a feed (P14).
// The record is neither saved nor summed. It is bytes in blocks that are used again, so a write
// pays for one copy and one hash, and the collector for nothing.
//
// Each revision is sealed, and names the one before it. So a walk shows that none is altered or missing (S5).

import (
	"encoding/binary"
	"iter"
	"sort"

	"github.com/cespare/xxhash/v2"

	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/prefetch"
)

const (
	feedBlockBytes = 1 << 20
	minFeedBytes   = 4 * feedBlockBytes
	// A revision begins with its seal, its number, and the number of the one before.
	revisionHeader = 3 * 8
)

// A feedRecord has every change to the tree after one revision.
type feedRecord struct {
	limit, bytes int
	blocks       []feedBlock // oldest first; none is empty
	floor        uint64      // that revision
	latest       uint64      // the last that it has, or else the floor
	rights       rightsHistory
	published    publicationHistory
	purges       purgeHistory

	trail   trail
	unadded []byte // for each revision its number, a field with its entries and links, and the hash of those
}

// A feedBlock is whole revisions, end to end.
type feedBlock struct {
	data  []byte
	ends  []uint32
	index subtreeIndex // empty in the record of ZooKeeper's events
}

// weight is what a block counts toward the record's limit. A usual index is within a quarter of the data,
// and comes on top. A larger one, of very deep paths, takes the place of older changes.
func (b *feedBlock) weight() int { return cap(b.data) + max(b.index.bytes()-cap(b.data)/4, 0) }

// A sealedRevision is a header, a field with each feedEntry of the revision, and the links of their guards.
type sealedRevision []byte

func (r sealedRevision) number() uint64   { return binary.LittleEndian.Uint64(r[8:]) }
func (r sealedRevision) previous() uint64 { return binary.LittleEndian.Uint64(r[16:]) }

func (r sealedRevision) isSound() bool {
	return binary.LittleEndian.Uint64(r) == revisionSeal(r.number(), r.previous(), xxhash.Sum64(r[revisionHeader:]))
}

func revisionSeal(number, previous, entriesHash uint64) uint64 {
	return derivedChecksum.number(number).number(previous).number(entriesHash).end()
}

func (b *feedBlock) at(i int) sealedRevision {
	if i == 0 {
		return b.data[:b.ends[0]]
	}
	return b.data[b.ends[i-1]:b.ends[i]]
}

func (b *feedBlock) latest() uint64 { return b.at(len(b.ends) - 1).number() }

// beginAt takes the revision of a state that has been loaded.
func (q *feedRecord) beginAt(revision uint64) {
	q.floor = revision
	q.latest = revision
}

// add takes the hash that the entries had when they were made, so that the seal covers their wait too (S5).
func (q *feedRecord) add(revision uint64, entries []byte, hash uint64) {
	b := q.blockFor(revisionHeader + len(entries))
	b.data = append(appendNumbers(b.data, revisionSeal(revision, q.latest, hash), revision, q.latest), entries...)
	b.ends = append(b.ends, uint32(len(b.data)))
	q.latest = revision
	room := b.data[len(b.data):cap(b.data)]
	prefetch.Slice(room[:min(len(room), revisionHeader+len(entries))]) // for the next, which may well be alike
}

// blockFor returns the last block, once that has room for so many bytes.
func (q *feedRecord) blockFor(size int) *feedBlock {
	if n := len(q.blocks); n > 0 && len(q.blocks[n-1].data)+size <= cap(q.blocks[n-1].data) {
		return &q.blocks[n-1]
	}
	size = max(size, min(q.bytes, feedBlockBytes)) // a cell that seldom changes has small blocks
	var next feedBlock
	for len(q.blocks) > 0 && q.bytes+size > q.limit {
		next = q.blocks[0]
		q.blocks[0] = feedBlock{}
		q.blocks = q.blocks[1:]
		q.floor = next.latest()
		q.bytes -= next.weight()
	}
	if cap(next.data) != size {
		next.data = make([]byte, 0, size)
	}
	if next.weight() > size {
		next.index = subtreeIndex{}
	}
	q.bytes += size
	q.blocks = append(q.blocks, feedBlock{next.data[:0], next.ends[:0], next.index.emptied()})
	return &q.blocks[len(q.blocks)-1]
}

// after yields the revisions that may have changed a subtree, after one that is not below the floor.
// If the record is broken it reports that, and stops.
func (q *feedRecord) after(since uint64, subtree subtreeID, found *corruption) iter.Seq[sealedRevision] {
	return func(yield func(sealedRevision) bool) {
		for i := sort.Search(len(q.blocks), func(i int) bool { return q.blocks[i].latest() > since }); i < len(q.blocks); i++ {
			b := &q.blocks[i]
			first := sort.Search(len(b.ends), func(i int) bool { return b.at(i).number() > since })
			if first == len(b.ends) || b.at(first).previous() > since {
				found.report("the change after revision %d is missing", since)
				return
			}
			for position := range b.positions(subtree, first, found) {
				r := b.at(position)
				if !r.isSound() || r.number() <= since { // mutant:S5-feed
					found.report("a change after revision %d is altered", since)
					return
				}
				if !yield(r) {
					return
				}
			}
			since = b.latest()
		}
		if since < q.latest {
			found.report("the changes after revision %d are missing", since)
		}
	}
}

// positions yields those of a subtree's revisions, from one on.
func (b *feedBlock) positions(subtree subtreeID, from int, found *corruption) iter.Seq[int] {
	return func(yield func(int) bool) {
		if subtree == wholeTree {
			for from < len(b.ends) && yield(from) {
				from++
			}
			return
		}
		var few [32]int
		for _, position := range b.index.appendPositions(few[:0], subtree, from, found) {
			if !yield(position) {
				return
			}
		}
	}
}

// A feedEntry is what a revision did to one path. One that is read from the record is good only until the next Apply.
type feedEntry struct {
	path          string
	kind          pb.FeedChange_Kind
	before, after readGuard // with no link if there was no node, or is none
	node          []byte    // from appendNode
}

func (r sealedRevision) entries(yield func(feedEntry) bool) {
	links := fields(r[revisionHeader:])
	for rest := fields(links.bytes()); len(rest) > 0; {
		e := feedEntry{path: asString(rest.bytes()), kind: pb.FeedChange_Kind(rest.take(1)[0])}
		guards := rest.number()
		e.before = readGuard{links, linkRef(guards >> 32)}
		e.after = readGuard{links, linkRef(guards)}
		e.node = rest.bytes()
		if !yield(e) {
			return
		}
	}
}

// leave takes what is to be unadded, once the record has settled. It returns an empty slice with some room.
func (q *feedRecord) leave(unadded []byte) []byte {
	if len(unadded) == 0 {
		return unadded
	}
	spare := q.unadded[:0]
	q.unadded = unadded
	q.trail.fallBehind()
	return spare
}

// settle must come before any look at the revisions, or at the floor.
func (q *feedRecord) settle(t *tree) {
	q.trail.catchUp(func() {
		for rest := fields(q.unadded); len(rest) > 0; {
			revision := rest.number()
			entries := rest.bytes()
			q.add(revision, entries, rest.number())
			q.indexLatest(t)
		}
	})
}

// recordForFeeds takes a draft whose edits are in the overlay. It reports whether that sets the readers of a node.
func (p *planner) recordForFeeds(d *draft) (setsReaders bool) {
	const lengthBytes = 4
	b := appendNumbers(p.feed, d.revision)
	start := len(b)
	b = beginField(beginField(b))
	emptyLen := len(b)
	w := newGuardWriter(d, p.links, &p.above)
	for e := range d.shownEdits {
		kind := pb.FeedChange_ACL_SET
		switch {
		case e.next == nil:
			kind = pb.FeedChange_DELETED
		case !e.old.sameInstance(e.next):
			kind = pb.FeedChange_CREATED
		case e.next.generation == d.revision:
			kind = pb.FeedChange_WRITTEN
		case e.next.aclGeneration != d.revision:
			continue // only its listing has changed
		}
		if e.old.sameInstance(e.next) && e.next.aclGeneration == d.revision && e.old.readers() != e.next.readers() {
			setsReaders = true
		}
		if e.old.isStagedRoot() { // to a subscriber, it and all below it have become visible // mutant:import-feed
			e.old = nil
		}
		b = append(appendText(b, e.path), byte(kind))
		before, after := w.guards(e)
		b = appendNumbers(b, uint64(before)<<32|uint64(after))
		b = endField(appendNode(beginField(b), e.next, kind), len(b))
		if e.last != nil {
			b = appendLastReaders(b, e.path, e.last)
			setsReaders = true
		}
	}
	if len(b) > emptyLen {
		b = endField(append(endField(b, start+lengthBytes), w.links...), start)
		p.feed = appendNumbers(b, xxhash.Sum64(b[start+lengthBytes:]))
	}
	p.links = w.links
	return setsReaders
}

// parentNode marks, in the record alone, a directory or a ZooKeeper node that has children.
const parentNode childKind = 1 << 7

// guardsOthers reports whether the entry leaves a node whose ACL decides who sees nodes below it.
func (e feedEntry) guardsOthers() bool {
	return len(e.node) > 0 && childKind(e.node[0])&parentNode != 0
}

// appendNode takes a node that may be nil. It leaves out contents that are neither new nor sure to be in memory.
func appendNode(b []byte, n *node, kind pb.FeedChange_Kind) []byte {
	if n == nil {
		return b
	}
	own := n.childKind()
	if !n.dir {
		own &^= dirChild
	}
	if n.hasListing() && n.childCount() > 0 {
		own |= parentNode
	}
	b = appendNumbers(append(b, byte(own)), n.instance, n.generation, n.aclGeneration, n.checksum, uint64(n.size()))
	b = appendText(appendNumbers(b, uint64(n.created), uint64(n.modified)), n.lastWriter())
	b = appendText(appendText(appendText(b, n.acl.GetRead()), n.acl.GetWrite()), n.acl.GetChange())
	if kind == pb.FeedChange_ACL_SET && (n.isExternal() || n.size() > maxPackedContents) {
		return b
	}
	return append(b, n.contents...)
}

// parseNode undoes appendNode, into a Stat and an ACL that the caller can use again.
func parseNode(f fields, stat *pb.Stat, acl *pb.ACL) (contents []byte) {
	kind := childKind(f.take(1)[0])
	stat.Dir = kind&dirChild != 0
	stat.Ephemeral = kind&ephemeralChild != 0
	stat.Instance = f.number()
	stat.Generation = f.number()
	stat.AclGeneration = f.number()
	stat.Checksum = f.number()
	stat.Size = uint32(f.number())
	stat.Created = f.number()
	stat.Modified = f.number()
	stat.Writer = asString(f.bytes())
	acl.Read = asString(f.bytes())
	acl.Write = asString(f.bytes())
	acl.Change = asString(f.bytes())
	stat.Acl = acl
	if sameACL(acl, nil) {
		stat.Acl = nil
	}
	return f
}

// fields are numbers of eight bytes, and strings of bytes that follow a length of four.
type fields []byte

func (f *fields) take(n int) []byte {
	taken := (*f)[:n]
	*f = (*f)[n:]
	return taken
}

func (f *fields) number() uint64 { return binary.LittleEndian.Uint64(f.take(8)) }
func (f *fields) bytes() []byte  { return f.take(int(binary.LittleEndian.Uint32(f.take(4)))) }

func appendNumbers(b []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		b = binary.LittleEndian.AppendUint64(b, n)
	}
	return b
}

func appendText(b []byte, s string) []byte { return endField(append(beginField(b), s...), len(b)) }
func beginField(b []byte) []byte           { return append(b, 0, 0, 0, 0) }

// endField sets the length of the field that was begun at an offset.
func endField(b []byte, start int) []byte {
	binary.LittleEndian.PutUint32(b[start:], uint32(len(b)-start-4))
	return b
}
