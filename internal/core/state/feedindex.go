package state

// Each block of the feeds' record has an index from a subtree to its revisions in that block. So a page costs
// what its own subtree's changes do, however busy the rest of the cell is, and however long its call has waited (P11).

import (
	"slices"

	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/prefetch"
)

// A subtreeID is the seeded hash of a subtree's root. If two are the same, each only pays for the other's changes.
type subtreeID uint32

// wholeTree needs no index, for every revision changes it.
const wholeTree subtreeID = 0

func (t *tree) subtreeID(root string) subtreeID {
	if root == name.Root {
		return wholeTree
	}
	return subtreeID(t.nodes.byPath.hashName(root))
}

// An indexWord is a key of 32 bits, the number of a posting in 24, and a byte of parity (S5).
// Postings are numbered from 1, and the zero indexWord is an empty one.
type indexWord uint64

const (
	indexWordBytes = 8
	minIndexHeads  = 16
)

func newIndexWord(key uint32, posting int) indexWord {
	w := indexWord(key)<<32 | indexWord(posting)<<8
	return w | indexWord(w.parity())
}

func (w indexWord) key() uint32  { return uint32(w >> 32) }
func (w indexWord) posting() int { return int(uint32(w) >> 8) }

func (w indexWord) parity() byte {
	w ^= w >> 32
	w ^= w >> 16
	return byte(w ^ w>>8)
}

// verified returns the word, or an empty one if it is altered.
func (w indexWord) verified(found *corruption) indexWord {
	if w.parity() != 0 {
		found.report("the index of recent changes is altered")
		return 0
	}
	return w
}

// A subtreeIndex is that of one block. The zero subtreeIndex is empty.
type subtreeIndex struct {
	heads    []indexWord // an open hash table, at most 3/4 full: a subtreeID, and its newest posting
	subtrees int         // in heads
	postings []indexWord // a revision's position in the block, and the same subtree's posting before
}

func (x *subtreeIndex) bytes() int { return indexWordBytes * (len(x.heads) + cap(x.postings)) }

// emptied returns an empty index in the same memory.
func (x *subtreeIndex) emptied() subtreeIndex {
	clear(x.heads)
	return subtreeIndex{heads: x.heads, postings: x.postings[:0]}
}

// head returns a subtree's place in heads, or the empty one that it would take.
func (x *subtreeIndex) head(id subtreeID, found *corruption) *indexWord {
	for i := int(id); ; i++ {
		place := &x.heads[i&(len(x.heads)-1)]
		if w := place.verified(found); w == 0 || subtreeID(w.key()) == id {
			return place
		}
	}
}

func (x *subtreeIndex) prefetchHead(id subtreeID) {
	if len(x.heads) > 0 {
		prefetch.Object(&x.heads[int(id)&(len(x.heads)-1)])
	}
}

// add notes that the block's newest revision, at a position, changes a subtree.
func (x *subtreeIndex) add(id subtreeID, position int, found *corruption) {
	if 4*x.subtrees >= 3*len(x.heads) {
		x.grow(found)
	}
	head := x.head(id, found)
	newest := head.verified(found).posting()
	if newest == 0 {
		x.subtrees++
	} else if int(x.postings[newest-1].verified(found).key()) == position {
		return
	}
	x.postings = append(x.postings, newIndexWord(uint32(position), newest))
	*head = newIndexWord(uint32(id), len(x.postings))
}

func (x *subtreeIndex) grow(found *corruption) {
	old := x.heads
	x.heads = make([]indexWord, max(2*len(old), minIndexHeads))
	for _, w := range old {
		if w.verified(found) != 0 {
			*x.head(subtreeID(w.key()), found) = w
		}
	}
}

// appendPositions adds, in order, those of a subtree's revisions from one on.
func (x *subtreeIndex) appendPositions(positions []int, id subtreeID, from int, found *corruption) []int {
	if len(x.heads) == 0 { // only the root has changed
		return positions
	}
	first := len(positions)
	for w := x.head(id, found).verified(found); w.posting() != 0; {
		w = x.postings[w.posting()-1].verified(found)
		if int(w.key()) < from {
			break
		}
		positions = append(positions, int(w.key()))
	}
	slices.Reverse(positions[first:])
	return positions
}

// indexLatest enters the revision that has just been added under each path that it changes, and each directory above.
func (q *feedRecord) indexLatest(t *tree) {
	b := &q.blocks[len(q.blocks)-1]
	position := len(b.ends) - 1
	q.bytes -= b.weight()
	const usualDepth = 16
	var entered map[string]bool // by path, since two with one hash have other directories; nil for the first few entries
	entries := 0
	for e := range b.at(position).entries {
		if entries++; entries == fewEdits {
			entered = map[string]bool{}
		}
		if e.setsReaders() {
			b.index.add(t.readersID(e.path), position, t.corruption)
		}
		ids := make([]subtreeID, 0, usualDepth)
		for path := e.path; path != name.Root && !entered[path]; path, _ = name.Split(path) {
			ids = append(ids, t.subtreeID(path))
			b.index.prefetchHead(ids[len(ids)-1])
			if entered != nil {
				entered[path] = true
			}
		}
		for _, id := range slices.Backward(ids) { // the highest are likely to be at hand
			b.index.add(id, position, t.corruption)
		}
	}
	q.bytes += b.weight()
}
