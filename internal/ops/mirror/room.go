package mirror

// A runner makes the source's changes in order, so it never gets past a state for which the destination has no
// room. If the source has become smaller than that state, a comparison goes straight to the present.

import "github.com/tallowmere/bastion"

// An extent is what a copy takes of a quota, or of a cell.
type extent struct{ nodes, bytes int }

func (n node) extent() extent {
	if n.kind == absent {
		return extent{}
	}
	return extent{1, n.size}
}

func (e extent) plus(other extent) extent {
	return extent{e.nodes + other.nodes, e.bytes + other.bytes}
}
func (e extent) minus(other extent) extent {
	return extent{e.nodes - other.nodes, e.bytes - other.bytes}
}

// extentOfTree returns that of a copy of a tree.
func extentOfTree(tree bastion.Tree, root string) (e extent) {
	for path := range tree.All() {
		e = e.plus(nodeIn(tree, root, path).extent())
	}
	return e
}

func (e extent) mayFitInPlaceOf(refused extent) bool {
	return e.nodes < refused.nodes || e.bytes < refused.bytes
}

// A noRoomError is a refusal of the transaction that would have given the copy an extent.
type noRoomError struct {
	refusal error
	wanted  extent
}

func (e *noRoomError) Error() string { return e.refusal.Error() }
func (e *noRoomError) Unwrap() error { return e.refusal }
