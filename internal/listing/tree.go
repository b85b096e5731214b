package listing

import (
	"iter"
	"slices"
)

// A node is made with about so much, and split when it has twice that. So a new tree has room everywhere.
const (
	leafBytes = 512
	fanout    = 16
)

// A Tree is a listing that never changes: a B-tree whose leaves are packed. Each version shares with the
// last all that its changes did not touch. So to make it, or to find how two versions differ, costs in
// proportion to the changes. The zero Tree is empty.
type Tree struct{ root *node }

// A node is a leaf, or else has children that are all of one height. It is never empty.
type node struct {
	leaf     Packed
	children []*node
	// A name between each child and the next, which belongs in the next. A search touches no other memory.
	bounds Packed
	// checksum is of the leaf or of the bounds, whichever it has.
	checksum uint64

	first        string // the lowest name below it
	count, bytes int    // of the entries below it
}

// Len returns the number of entries.
func (t Tree) Len() int {
	if t.root == nil {
		return 0
	}
	return t.root.count
}

// Bytes returns the size of the entries, packed.
func (t Tree) Bytes() int {
	if t.root == nil {
		return 0
	}
	return t.root.bytes
}

// IsIntact reports whether the tree is still as it was made. It reads all of it.
func (t Tree) IsIntact() bool { return t.root == nil || t.root.isIntact() }

func (n *node) isIntact() bool {
	if n.children == nil {
		return n.checksum == n.leaf.checksum()
	}
	count := 0
	for _, child := range n.children {
		if !child.isIntact() {
			return false
		}
		count += child.count
	}
	return count == n.count && n.checksum == n.bounds.checksum()
}

// At returns the i'th entry.
func (t Tree) At(i int) Entry {
	if i < 0 || i >= t.Len() {
		panic("listing: index out of range")
	}
	n := t.root
	for n.children != nil {
		for _, n = range n.children {
			if i < n.count {
				break
			}
			i -= n.count
		}
	}
	p := n.leaf
	for range i {
		p = p.rest()
	}
	return p.first()
}

// From yields the entries that do not sort before a name.
func (t Tree) From(name string) iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		if t.root != nil {
			t.root.each(name, yield)
		}
	}
}

func (n *node) each(from string, yield func(Entry) bool) (more bool) {
	if n.children == nil {
		_, rest := n.leaf.cut(from)
		return rest.each(yield)
	}
	for _, child := range n.children[n.place(from):] {
		if !child.each(from, yield) {
			return false
		}
	}
	return true
}

// place returns which child a name belongs in.
func (n *node) place(name string) (i int) {
	for rest := n.bounds; rest != "" && rest.firstName() <= name; rest = rest.rest() {
		i++
	}
	return i
}

// With returns the tree with each of the changes in place of any entry of its name.
func (t Tree) With(changes Packed) Tree {
	if changes == "" {
		return t
	}
	root := t.root
	if root == nil {
		root = &node{}
	}
	level := root.appendChanged(nil, changes)
	for len(level) > 1 {
		level = appendParents(nil, level)
	}
	if len(level) == 0 {
		return Tree{}
	}
	root = level[0]
	for len(root.children) == 1 {
		root = root.children[0]
	}
	return Tree{root}
}

// appendChanged appends the nodes that take this one's place: none, one or several.
func (n *node) appendChanged(to []*node, changes Packed) []*node {
	if n.children == nil {
		var room [4 * leafBytes]byte
		return appendLeaves(to, n.leaf.appendChanged(slices.Grow(room[:0], len(n.leaf)+len(changes)), changes))
	}
	next := &node{children: make([]*node, 0, len(n.children)), bounds: n.bounds, checksum: n.checksum, count: n.count, bytes: n.bytes}
	bounds, sameShape := n.bounds, true
	for _, child := range n.children {
		own := changes
		if bounds != "" {
			own, changes = changes.cut(bounds.firstName())
			bounds = bounds.rest()
		}
		if own == "" {
			next.children = append(next.children, child)
			continue
		}
		at := len(next.children)
		next.children = child.appendChanged(next.children, own)
		sameShape = sameShape && len(next.children) == at+1
		if sameShape {
			next.count += next.children[at].count - child.count
			next.bytes += next.children[at].bytes - child.bytes
		}
	}
	if !sameShape {
		return appendParents(to, next.children)
	}
	next.first = next.children[0].first
	return append(to, next)
}

// evenPart returns the size of each part, when a total is split evenly into parts of no less than the usual size.
func evenPart(total, usual int) int {
	parts := max(total/usual, 1)
	return max((total+parts-1)/parts, 1)
}

func appendLeaves(to []*node, packed []byte) []*node {
	for size := evenPart(len(packed), leafBytes); len(packed) > 0; {
		n := &node{}
		for n.bytes < min(size, len(packed)) {
			n.bytes += headerBytes + int(packed[n.bytes+1])
			n.count++
		}
		n.leaf = Packed(packed[:n.bytes])
		n.checksum = n.leaf.checksum()
		n.first = n.leaf.firstName()
		to = append(to, n)
		packed = packed[n.bytes:]
	}
	return to
}

func appendParents(to, children []*node) []*node {
	for some := range slices.Chunk(children, evenPart(len(children), fanout)) {
		if len(some) < len(children) {
			some = slices.Clone(some) // or it would keep its siblings' old children in memory
		}
		n := &node{children: some, first: some[0].first}
		var firsts []byte
		for _, child := range some {
			n.count += child.count
			n.bytes += child.bytes
			firsts = Entry{Name: child.first}.Append(firsts)
		}
		n.bounds = Packed(firsts).rest()
		n.checksum = n.bounds.checksum()
		to = append(to, n)
	}
	return to
}
