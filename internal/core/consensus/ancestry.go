package consensus

// A restored cell is a new cell, with an id of its own. But callers' settings still have the id of
// the cell that it replaces, so it remembers that id, and those that the old cell remembered.

import (
	"slices"

	"github.com/tallowmere/bastion/internal/pb"
)

// maxAncestors bounds what every report and greeting carries. The first cell's id is always kept. A restore adds two.
const maxAncestors = 64

// withAncestors returns the founding position of a cell that is restored from a backup with that lineage.
func (p Position) withAncestors(lineage []uint64) Position {
	next := p
	next.ancestors = slices.Clone(lineage)
	if excess := len(lineage) - maxAncestors; excess > 0 {
		next.ancestors = slices.Delete(next.ancestors, 1, 1+excess)
	}
	return next.sealed(p)
}

// Lineage returns the ids of the ancestors of a marshalled position's cell, oldest first, and then its own.
// A cell whose founders never met has no id of its own.
func Lineage(position []byte) []uint64 {
	var m pb.PeerPosition
	if m.UnmarshalVT(position) != nil {
		return nil
	}
	cell := foundingFrom(m.Founding).cell()
	if cell == 0 {
		return m.Ancestors
	}
	return append(m.Ancestors, cell)
}

// Ancestors returns the ids of the cells that this one was restored from, oldest first. The caller must not change them.
func (n *Node) Ancestors() []uint64 { return n.log.position.ancestors }
