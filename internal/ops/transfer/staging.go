package transfer

// An import builds its new subtrees where nobody can see them, and publishes them all in one transaction: see state/staging.go.

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"path"
	"slices"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
)

// MaxRoots is how many subtrees one import can publish. It leaves room for one more operation.
const MaxRoots = pb.MaxOps - 1

// NewNumber returns one for an import's transactions.
func NewNumber() uint64 { return 1 + rand.Uint64N(math.MaxUint64-1) }

// rootsToStage returns the highest new directories, from the destination's root down.
//
// It refuses to merge sequential files. They are the items of queues, and one that is absent from
// a tree in use may have been finished. So they come only with the whole of their export's directories.
func (d *Destination) rootsToStage(nodes []line) (map[string]bool, error) {
	roots := map[string]bool{}
	var newItem, oldDir string
	for _, l := range nodes {
		var root, found string
		for at := l.Path; found == "" && name.IsWithin(at, d.Root) && at != name.Root; at = path.Dir(at) {
			switch f, exists := d.Tree.Get(at); {
			case exists && f.Dir:
				found = at
			case !exists && (l.Dir || at != l.Path):
				root = at
			}
		}
		if name.IsWithin(l.Path, bastion.ListDir) {
			continue
		}
		if root != "" {
			roots[root] = true
		}
		if found != "" && found != d.Root {
			oldDir = found
		}
		if _, exists := d.Tree.Get(l.Path); l.isItem && !exists {
			newItem = l.Path
			if root == "" {
				return nil, errMergesItem(path.Dir(l.Path), l.Path)
			}
		}
	}
	switch {
	case newItem != "" && oldDir != "":
		return nil, errMergesItem(oldDir, newItem)
	case len(roots) <= MaxRoots:
		return roots, nil
	case newItem != "":
		return nil, pb.Errorf(pb.Code_LIMIT, "an export with sequential files can add %d directories at most to one that exists, and this adds %d; import to a new path", MaxRoots, len(roots))
	}
	return nil, nil // plain files can be merged
}

func errMergesItem(dir, item string) error {
	return fmt.Errorf("%s: %w, so the sequential file %s may have been imported before, and finished; import to a new path, or remove that directory first", dir, bastion.ErrExists, item)
}

// has reports whether the export, put at a root, has a node at a path or below it.
func (e *Export) has(root, at string) bool {
	return slices.ContainsFunc(e.nodes, func(l line) bool { return name.IsWithin(path.Join(root, l.Path[len(e.root):]), at) })
}

// publication returns the Batch that publishes all that some others stage. Their nodes count as written only then.
func publication(number uint64, batches []*Batch) *Batch {
	last := &Batch{Number: number, goesAlone: true, publishes: true}
	for _, b := range batches {
		if b.Number == 0 {
			continue
		}
		last.Nodes += b.Nodes
		b.Nodes = 0
		for _, op := range b.Ops {
			if op.Stage {
				last.Ops = append(last.Ops, &pb.Op{Kind: pb.Op_PUBLISH, Path: op.Path})
			}
		}
	}
	return last
}

// PlanStaged divides operations that each make one staged node, parents first, and publishes them. The last ones follow in that transaction.
func PlanStaged(ops []*pb.Op, last ...*pb.Op) (batches []*Batch) {
	number := NewNumber()
	isParent := map[string]bool{}
	for _, op := range ops {
		isParent[path.Dir(op.Path)] = true
	}
	for _, op := range ops {
		if n := len(batches); n == 0 || !batches[n-1].hasRoom(1, op.SizeVT()) {
			batches = append(batches, &Batch{Number: number})
		}
		b := batches[len(batches)-1]
		b.Ops = append(b.Ops, op)
		b.Nodes++
		b.bytes += op.SizeVT()
		b.goesAlone = b.goesAlone || isParent[op.Path]
	}
	b := publication(number, batches)
	b.Ops = append(b.Ops, last...)
	b.Nodes += len(last)
	return append(batches, b)
}

// Unfinished returns the staged subtrees at or below a path that the caller may discard.
func Unfinished(ctx context.Context, c *bastion.Client, within string) ([]*pb.StagedTree, error) {
	reply, err := wire.Forward(ctx, c, &pb.Request{Usage: &pb.UsageQuery{StagedWithin: within}})
	if err != nil || len(reply.Usage) == 0 {
		return nil, err
	}
	return reply.Usage[0].Staged, nil
}

// Abort discards the chosen ones of those, and returns their roots. A run that is still building one then fails.
func Abort(ctx context.Context, c *bastion.Client, within string, isChosen func(root string) bool, progress Progress) (roots []string, _ error) {
	staged, err := Unfinished(ctx, c, within)
	if err != nil {
		return nil, err
	}
	for _, tree := range staged {
		if !isChosen(tree.Path) {
			continue
		}
		wasStaged, err := discard(ctx, c, tree.Path, tree.Instance, progress)
		if err != nil {
			return roots, err
		}
		if wasStaged { // or else it may have been published since it was listed
			roots = append(roots, tree.Path)
		}
	}
	return roots, nil
}

// discard goes by the root's instance, so that it spares a later import's subtree.
func discard(ctx context.Context, c *bastion.Client, root string, instance uint64, progress Progress) (wasStaged bool, _ error) {
	step := &pb.Txn{Ops: []*pb.Op{{Kind: pb.Op_DISCARD, Path: root, IfInstance: &instance}}}
	for {
		progress("removing the unfinished import to %s", root)
		switch _, err := Commit(ctx, c, step); {
		case errors.Is(err, bastion.ErrGone):
			return wasStaged, nil
		case err != nil:
			return wasStaged, err
		}
		wasStaged = true
	}
}

// discardOwn discards what some batches are known to have staged. If it cannot, it returns a root that is left.
func discardOwn(ctx context.Context, c *bastion.Client, batches []*Batch, progress Progress) (left string) {
	for _, b := range batches {
		for _, op := range b.Ops {
			if !op.Stage || b.revision == 0 {
				continue
			}
			if _, err := discard(ctx, c, op.Path, b.revision, progress); err != nil {
				return op.Path
			}
		}
	}
	return ""
}
