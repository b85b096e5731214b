package mirror

// A runner makes the source's changes in order, so it never gets past a state for which the destination has no
// room. If the source is now sure to fit, a comparison goes straight to the present.
// One that might not fit is never begun, since it would spoil the last whole copy.

import (
	"context"
	"errors"
	"math"

	"github.com/tallowmere/bastion"
)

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

func (e extent) fitsIn(room extent) bool { return e.nodes <= room.nodes && e.bytes <= room.bytes }

// sureRoom returns an extent for which the destination has room, given the copy's and one that was refused.
// Only a quota can be read. If it was the cell that was full, all that is sure is what the copy has.
func sureRoom(ctx context.Context, destination *bastion.Client, have, refused extent) (extent, error) {
	if _, err := destination.Usage(ctx, bastion.Everyone); !errors.Is(err, bastion.ErrPermission) {
		return have, err // no quota binds an administrator
	}
	own, err := destination.Usage(ctx, "")
	if err != nil || len(own) != 1 {
		return have, err
	}
	room := have.plus(extent{unused(own[0].Quota.Files, own[0].Files), unused(own[0].Quota.Bytes, own[0].Bytes)})
	if refused.fitsIn(room) {
		return have, nil
	}
	return room, nil
}

func unused(quota, used uint64) int {
	const plenty = math.MaxInt / 2
	if quota == 0 {
		return plenty
	}
	return int(min(quota-min(used, quota), plenty))
}

// A noRoomError is a refusal of the transaction that would have given the copy an extent.
type noRoomError struct {
	refusal error
	wanted  extent
}

func (e *noRoomError) Error() string { return e.refusal.Error() }
func (e *noRoomError) Unwrap() error { return e.refusal }
