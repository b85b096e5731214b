package state

// Each child in the index has a seal of its own, and that of the child before it. So any run of children shows that
// none of them is altered and none is missing between them (S5). That proves one page of a listing, or that
// a path is absent, by looking only at the two neighbours beside. A sum in the directory could prove only a whole listing.

import (
	"cmp"
	"iter"
	"strings"

	"github.com/google/btree"

	"github.com/tallowmere/bastion/internal/listing"
	"github.com/tallowmere/bastion/internal/name"
)

// A child is a node's place in its parent's listing. It is small because the index may have room for two for each node.
type child struct {
	path           string
	baseLen        uint8 // name.MaxComponent fits
	kind           childKind
	seal, previous seal
}

type childKind uint8

const (
	dirChild childKind = 1 << iota
	ephemeralChild
)

func childAt(path string) child {
	_, base := name.Split(path)
	return child{path: path, baseLen: uint8(len(base))}
}

func (c *child) baseAt() int    { return len(c.path) - int(c.baseLen) }
func (c *child) parent() string { return c.path[:max(c.baseAt()-1, 1)] }
func (c *child) base() string   { return c.path[c.baseAt():] }

func (c *child) computeSeal() seal {
	return sealOf(uint64(derivedChecksum.number(uint64(c.baseLen)<<8 | uint64(c.kind)).text(c.path)))
}

func isBefore(a, b child) bool {
	if order := strings.Compare(a.parent(), b.parent()); order != 0 {
		return order < 0
	}
	return a.base() < b.base()
}

// A childIndex has every node but the root, with siblings side by side in order of name.
type childIndex struct {
	corruption *corruption

	children *btree.BTreeG[child]
	last     seal // of the last child; zero if there is none, as is the first one's previous
}

func newChildIndex(found *corruption) childIndex {
	return childIndex{corruption: found, children: btree.NewG(32, isBefore)}
}

// insert takes a node whose path is absent.
func (x *childIndex) insert(path string, n *node) {
	c := childAt(path)
	if n.dir {
		c.kind |= dirChild
	}
	if n.owner != 0 {
		c.kind |= ephemeralChild
	}
	c.seal = c.computeSeal()
	c.previous = x.relink(c, c.seal)
	if _, had := x.children.ReplaceOrInsert(c); had {
		x.corruption.report("%q is missing, but is still listed", path)
	}
}

// remove takes a path that is present.
func (x *childIndex) remove(path string) {
	c, had := x.children.Delete(childAt(path))
	if !had || x.relink(c, c.previous) != c.seal {
		x.corruption.report("the listing is broken at %q", path)
	}
}

// relink tells whatever follows the place of an absent child what now comes before it, and returns what did.
func (x *childIndex) relink(place child, previous seal) (old seal) {
	if last, ok := x.children.Max(); !ok || isBefore(last, place) { // as it mostly is while a tree is loaded
		old, x.last = x.last, previous
		return old
	}
	var next child
	x.children.AscendGreaterOrEqual(place, func(c child) bool {
		next = c
		return false
	})
	old, next.previous = next.previous, previous
	x.children.ReplaceOrInsert(next)
	return old
}

// ascend visits the children from a place on, for as long as visit asks for more. It checks that they are all that there should be.
func (x *childIndex) ascend(from child, visit func(child) (more bool)) {
	var previous seal
	isSound, more := true, true
	x.children.DescendLessOrEqual(from, func(c child) bool {
		isSound = c.computeSeal() == c.seal
		previous = c.seal
		if !isBefore(c, from) {
			previous = c.previous
		}
		return false
	})
	x.children.AscendGreaterOrEqual(from, func(c child) bool {
		isSound = isSound && c.previous == previous && c.computeSeal() == c.seal
		previous = c.seal
		more = isSound && visit(c)
		return more
	})
	if !isSound || more && previous != x.last { // mutant:S5-listing
		x.corruption.report("the listing is broken at or after %q", from.path)
	}
}

// has is a checked answer to whether a valid path other than the root's is present.
func (x *childIndex) has(path string) (found bool) {
	x.ascend(childAt(path), func(c child) bool {
		found = c.path == path
		return false
	})
	return found
}

// walk visits the paths from one on, or from the first if that is empty, for
// as long as visit asks for more. It returns where the next walk begins.
func (x *childIndex) walk(from string, visit func(path string) (more bool)) (next string) {
	more := true
	x.ascend(childAt(cmp.Or(from, name.Root)), func(c child) bool {
		if more {
			more = visit(c.path)
		} else {
			next = c.path
		}
		return next == ""
	})
	return next
}

// after yields the children of a directory that sort after a string, which need not be a name.
func (x *childIndex) after(dir, after string) iter.Seq[listing.Entry] {
	after = after[:min(len(after), name.MaxComponent)] // no name sorts between the two
	first := child{path: strings.TrimSuffix(dir, "/") + "/" + after, baseLen: uint8(len(after))}
	return func(yield func(listing.Entry) bool) {
		x.ascend(first, func(c child) bool {
			if c.parent() != dir {
				return false
			}
			return c.base() == after || yield(listing.Entry{Name: c.base(), Dir: c.kind&dirChild != 0, Ephemeral: c.kind&ephemeralChild != 0})
		})
	}
}
