package transfer

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"path"
	"slices"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
)

// A Destination is what a plan must know of the place to which it imports.
type Destination struct {
	Root string
	Tree bastion.Tree

	base     string // the nearest directory above the root
	baseNode planned
	mounts   map[string]bool // ZooKeeper's nodes that have children
	tenant   *bastion.Usage  // the importer's, or nil for an administrator
	rehearse func([]*pb.Op) error
	admitted map[string]bool // whether an ACL name admits the importer, if that is known
	hasLeft  map[string]bool // the lists from which the steps so far will have dropped the importer
}

// Survey reads a Destination. The context bounds the planning too.
func Survey(ctx context.Context, c *bastion.Client, root string, progress func(nodes int)) (*Destination, error) {
	tree, err := c.ReadTree(ctx, root, bastion.WithProgress(progress))
	if err != nil {
		return nil, err
	}
	d := &Destination{Root: root, Tree: tree, mounts: map[string]bool{}, admitted: map[string]bool{bastion.Everyone: true}}
	for mount := range filesWithChildren(tree) {
		d.mounts[mount] = true
	}
	d.rehearse = func(ops []*pb.Op) error {
		progress(tree.Len())
		return rehearse(ctx, c, 0, ops)
	}
	if _, err = c.Usage(ctx, bastion.Everyone); errors.Is(err, bastion.ErrPermission) {
		var own []bastion.Usage
		if own, err = c.Usage(ctx, ""); len(own) == 1 {
			d.tenant = &own[0]
		}
	}
	if err != nil {
		return nil, err
	}
	return d, d.findBase(ctx, c)
}

func (d *Destination) findBase(ctx context.Context, c *bastion.Client) error {
	for d.base = d.Root; d.base != name.Root; {
		d.base, _ = name.Split(d.base)
		switch stat, err := c.Stat(ctx, d.base); {
		case errors.Is(err, bastion.ErrNotFound):
		case errors.Is(err, bastion.ErrPermission):
			return nil
		case err != nil:
			return err
		case !stat.Dir:
			return fmt.Errorf("%s is a file, or a ZooKeeper node: %w", d.base, bastion.ErrNotDir)
		default:
			d.baseNode = *asRead(bastion.File{Stat: stat})
			return nil
		}
	}
	return nil
}

// overlook takes the roots of unfinished imports that are about to be removed. The cell
// refuses every step in those, so steps are rehearsed at other names in the same directories.
func (d *Destination) overlook(staged []string) {
	if len(staged) == 0 {
		return
	}
	if d.tenant != nil { // the cell does not say what they take of the quota, so count only what surely stays
		d.tenant.Files, d.tenant.Bytes = 0, 0
		for _, f := range d.Tree.All() {
			if f.Writer == d.tenant.Principal {
				d.tenant.Files++
				d.tenant.Bytes += uint64(f.Size)
			}
		}
	}
	standIns := map[string]string{}
	for _, root := range staged {
		dir, base := name.Split(root)
		standIns[root] = path.Join(dir, rand.Text()[:min(max(len(base), 4), 16)])
	}
	rehearseAsIs := d.rehearse
	d.rehearse = func(ops []*pb.Op) error {
		ops = slices.Clone(ops)
		for i, op := range ops {
			for root, standIn := range standIns {
				if name.IsWithin(op.Path, root) {
					ops[i] = &pb.Op{Kind: op.Kind, Path: standIn + op.Path[len(root):], Acl: op.Acl, IfInstance: op.IfInstance}
				}
			}
		}
		return rehearseAsIs(ops)
	}
}

// checkNoneStaged refuses a plan that would meet another principal's unfinished import, which a tenant can neither list nor remove.
func (d *Destination) checkNoneStaged(batches []*Batch) error {
	if d.tenant == nil || len(batches) <= 1 {
		return nil
	}
	var checks []*pb.Op
	for _, b := range batches {
		for _, op := range b.Ops {
			dir, _ := name.Split(op.Path)
			_, exists := d.Tree.Get(op.Path)
			_, dirExists := d.Tree.Get(dir)
			if (op.Kind == pb.Op_MKDIR || op.Kind == pb.Op_WRITE) && !exists && dirExists {
				checks = append(checks, &pb.Op{Kind: pb.Op_CHECK, Path: op.Path})
			}
		}
	}
	for some := range slices.Chunk(checks, pb.MaxOps-1) {
		if err := d.rehearse(some); err != nil {
			return err
		}
	}
	return nil
}

// rehearse has the cell judge some steps, and take none of them.
func rehearse(ctx context.Context, c *bastion.Client, number uint64, ops []*pb.Op) error {
	_, err := Commit(ctx, c, &pb.Txn{ImportNumber: number, Ops: append(slices.Clip(ops), surelyFails(absentPath()))})
	if errors.Is(err, bastion.ErrGone) {
		return nil
	}
	return err
}

// surelyFails returns a step that fails with ErrGone, unless there is a node that may not be read.
func surelyFails(path string) *pb.Op {
	return &pb.Op{Kind: pb.Op_CHECK, Path: path, IfInstance: new(uint64(math.MaxUint64))}
}

func absentPath() string { return "/" + rand.Text() }

// bare returns the steps without their contents, or the guards of their generations.
func bare(ops []*pb.Op) (bare []*pb.Op) {
	for _, op := range ops {
		bare = append(bare, &pb.Op{Kind: op.Kind, Path: op.Path, Acl: op.Acl, IfInstance: op.IfInstance})
	}
	return bare
}

// permit refuses steps that a node's ACL will not allow the importer. That may be
// unable to read the lists, so the first steps that depend on each list are rehearsed.
func (d *Destination) permit(judge *planned, ops []*pb.Op) error {
	if d.tenant == nil {
		return nil
	}
	for _, op := range ops {
		if judge.acl != nil && d.hasLeft[judge.acl.listFor(op)] {
			return fmt.Errorf("%w: %s needs the list %q, from which this import drops you; import it first, by itself",
				bastion.ErrPermission, op.Path, judge.acl.listFor(op))
		}
	}
	isDoubtful := func(op *pb.Op) bool { return judge.acl == nil || !d.admitted[judge.acl.listFor(op)] }
	if !slices.ContainsFunc(ops, isDoubtful) {
		return nil
	}
	if err := d.rehearse(slices.Concat(judge.rehearsal, bare(ops))); err != nil || judge.acl == nil {
		return err
	}
	for _, op := range ops {
		d.admitted[judge.acl.listFor(op)] = true
	}
	return nil
}

// mayRead reports whether the importer will be able to read a node, as it must to guard a step by it.
func (d *Destination) mayRead(path string, n *planned) (bool, error) {
	if n.acl == nil {
		return false, nil
	}
	if admits, isKnown := d.admitted[n.acl.Read]; isKnown {
		return admits, nil
	}
	err := d.permit(n, []*pb.Op{surelyFails(path)})
	if errors.Is(err, bastion.ErrPermission) {
		d.admitted[n.acl.Read] = false
		return false, nil
	}
	return err == nil, err
}

func (a acl) listFor(op *pb.Op) string {
	switch op.Kind {
	case pb.Op_CHECK:
		return a.Read
	case pb.Op_SET_ACL:
		return a.Change
	default:
		return a.Write
	}
}

func (d *Destination) isAnothers(n *planned) bool {
	return d.tenant != nil && n.writer != "" && n.writer != d.tenant.Principal
}

// checkQuota refuses a plan with any batch for which the importer surely has no room.
func (d *Destination) checkQuota(batches []*Batch) error {
	u := d.tenant
	if u == nil {
		return nil
	}
	exceeds := func(total, added int, limit uint64) bool {
		return limit != 0 && added > 0 && uint64(max(total, 0)) > limit
	}
	nodes, bytes := int(u.Files), int(u.Bytes)
	for _, b := range batches {
		nodes += b.newNodes
		bytes += b.newBytes
		switch {
		case exceeds(nodes, b.newNodes, u.Quota.Files):
			return state.OverQuota(u.Principal, u.Quota.Files, "files")
		case exceeds(bytes, b.newBytes, u.Quota.Bytes):
			return state.OverQuota(u.Principal, u.Quota.Bytes, "bytes")
		}
	}
	return nil
}
