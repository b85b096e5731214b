package mirror

// A runner makes the source's changes in order, so it never gets past a state for which the destination has no
// room. If the source fits by now, a comparison goes straight to the present.
// One that does not fit would spoil the last whole copy.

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

// weight is about what a cell is charged for an extent.
func (e extent) weight() int { return e.nodes*editFraming + e.bytes }

// A prospect says whether a copy of the source as it is now would fit in the destination.
type prospect int

const (
	unknown prospect = iota
	fits
	doesNotFit
)

// judgeRoom takes the extents of the source, the copy, and a state that was refused. Only a quota can be read.
// If it was the cell that was full, the room is what the copy has, since the runner went on until it was stopped.
func judgeRoom(ctx context.Context, destination *bastion.Client, source, have, refused extent) (prospect, error) {
	own, err := ownUsage(ctx, destination)
	allowed := have.plus(extent{unused(own.Quota.Files, own.Files), unused(own.Quota.Bytes, own.Bytes)})
	switch {
	case err != nil:
		return unknown, err
	case !source.fitsIn(allowed):
		return doesNotFit, nil
	case !refused.fitsIn(allowed) || source.weight() <= have.weight(): // mutant:mirror-room
		return fits, nil
	}
	return unknown, nil
}

// ownUsage returns zero for an administrator, whom no quota binds.
func ownUsage(ctx context.Context, c *bastion.Client) (bastion.Usage, error) {
	if _, err := c.Usage(ctx, bastion.Everyone); !errors.Is(err, bastion.ErrPermission) {
		return bastion.Usage{}, err
	}
	own, err := c.Usage(ctx, "")
	if err != nil || len(own) != 1 {
		return bastion.Usage{}, err
	}
	return own[0], nil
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
