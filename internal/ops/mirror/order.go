package mirror

// A copy's sequential files have the source's revisions in their names. If the destination's are
// lower, the files that it makes after a promotion sort first, and a queue gives its oldest items last.

import (
	"context"
	"fmt"
	"slices"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
)

// surveyOrder reads a copy, and returns the files that are to be renamed, in order. It fails if any are ahead of
// this cell's revisions, and the options do not say what to do.
func surveyOrder(ctx context.Context, c *bastion.Client, root string, o PromoteOptions) (tree bastion.Tree, items []string, err error) {
	if tree, err = o.read(ctx, c, root); err != nil || o.KeepSequential {
		return tree, nil, err
	}
	r, err := Status(ctx, c, root) // afterwards, so that the tree has nothing later
	if err != nil {
		return tree, nil, err
	}
	highest := r.Revision
	if r.State == Copying || o.Partial { // it may have part of a later revision
		highest = 2 * max(r.Revision, tree.Revision) // revisions follow the time of day, so that is decades ahead
	}
	hasItemAhead := map[string]bool{}
	for path, f := range tree.All() {
		number, ok := name.NumberInName(path)
		if !ok || f.Dir || f.Ephemeral || number == f.Instance || number > highest {
			continue
		}
		if number > tree.Revision && !o.RenameSequential {
			return tree, nil, pb.Errorf(pb.Code_CONFLICT, "%s has the name of a sequential file, and those that this cell makes next would sort before it; "+
				"run 'bastion handover', which moves the cell's numbers up to the time of day, and if that is not enough give --rename-sequential or --keep-sequential", path)
		}
		items = append(items, path)
		hasItemAhead[sequenceOf(path)] = hasItemAhead[sequenceOf(path)] || number > tree.Revision
	}
	items = slices.DeleteFunc(items, func(path string) bool { return !hasItemAhead[sequenceOf(path)] })
	for _, path := range items {
		if err := pb.CheckPath(name.Renamed(path)); err != nil {
			return tree, nil, fmt.Errorf("%s cannot be renamed: %w", path, err)
		}
	}
	return tree, items, nil
}

// sequenceOf returns the prefix that a sequential file was made with.
func sequenceOf(path string) string { return path[:len(path)-len(name.SequentialEnd(path))] }

// renameItems takes the oldest first, so they are in order wherever it stops. Each
// transaction writes the record too, by which a revert knows the files for copied ones.
func renameItems(ctx context.Context, c *bastion.Client, root string, items []string, progress func()) error {
	const stepsPerItem = 3
	for len(items) > 0 {
		r, err := Status(ctx, c, root)
		if err != nil {
			return err
		}
		ops := []bastion.Op{r.write(root)}
		for bytes := 0; len(items) > 0 && len(ops)+stepsPerItem <= pb.MaxOps && bytes+pb.MaxFile+stepsPerItem*name.MaxPath < maxBytes; items = items[1:] {
			f, err := c.Fetch(ctx, items[0])
			if err != nil {
				return err
			}
			renamed := name.Renamed(items[0])
			ops = append(ops, bastion.OpDelete(items[0], bastion.IfGeneration(f.Generation)), bastion.OpCreate(renamed, f.Bytes()), bastion.OpSetACL(renamed, f.ACL))
			bytes += f.Size + stepsPerItem*len(renamed) + editFraming
		}
		if _, err := c.Commit(ctx, ops...); err != nil {
			return err
		}
		progress()
	}
	return nil
}
