package listing

import (
	"iter"
	"slices"
	"strings"
)

// Since yields, in order of name, the changes that turn another tree into this one. It skips what the two share.
func (t Tree) Since(old Tree) iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		from, to := old.cursor(), t.cursor()
		for {
			for from.leaf != "" && strings.HasPrefix(string(to.leaf), string(from.leaf[:from.leaf.firstSize()])) { // as most of two leaves are
				from.leaf = from.leaf.rest()
				to.leaf = to.leaf.rest()
			}
			a, b := from.unopened(), to.unopened()
			switch {
			case a != nil && a == b:
				from.skip()
				to.skip()
			case a != nil && from.opensBefore(to):
				from.open()
			case b != nil && to.opensBefore(from):
				to.open()
			case from.ended() && to.ended():
				return
			default:
				if change, differs := step(from, to); differs && !yield(change) {
					return
				}
			}
		}
	}
}

// step moves past the lowest name at either cursor, which is in an open leaf.
func step(from, to *cursor) (change Entry, differs bool) {
	switch {
	case from.isBefore(to):
		change = from.take()
		change.Gone = true
		return change, true
	case to.isBefore(from):
		return to.take(), true
	}
	change = to.take()
	return change, change != from.take()
}

// A cursor is what is left of a tree: the rest of a leaf, and then whole nodes.
type cursor struct {
	leaf  Packed
	nodes []*node // the next is last
}

func (t Tree) cursor() *cursor {
	if t.root == nil {
		return &cursor{}
	}
	return &cursor{nodes: append(make([]*node, 0, 2*fanout), t.root)}
}

func (c *cursor) ended() bool { return c.leaf == "" && len(c.nodes) == 0 }

// unopened returns the node that comes next, or nil if none does.
func (c *cursor) unopened() *node {
	if c.leaf != "" || len(c.nodes) == 0 {
		return nil
	}
	return c.nodes[len(c.nodes)-1]
}

func (c *cursor) name() string {
	if n := c.unopened(); n != nil {
		return n.first
	}
	return c.leaf.firstName()
}

func (c *cursor) isBefore(other *cursor) bool {
	return !c.ended() && (other.ended() || c.name() < other.name())
}

// opensBefore reports whether the next node must be opened, since the other cursor cannot come to the same node.
func (c *cursor) opensBefore(other *cursor) bool {
	if other.ended() || c.name() != other.name() {
		return c.isBefore(other)
	}
	return other.unopened() == nil || c.unopened().count >= other.unopened().count
}

func (c *cursor) skip() { c.nodes = c.nodes[:len(c.nodes)-1] }

func (c *cursor) open() {
	n := c.unopened()
	c.skip()
	c.leaf = n.leaf
	for _, child := range slices.Backward(n.children) {
		c.nodes = append(c.nodes, child)
	}
}

func (c *cursor) take() Entry {
	e := c.leaf.first()
	c.leaf = c.leaf.rest()
	return e
}
