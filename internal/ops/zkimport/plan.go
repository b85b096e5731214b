package zkimport

// An import stages its nodes and publishes them at once, so it never adds to a subtree that is in use.
// A mount's root is always there. An import to it stages each child, and writes the root as it publishes those.

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/core/session"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/ops/transfer"
	"github.com/tallowmere/bastion/internal/pb"
)

// A Destination is where an import goes.
type Destination struct {
	transfer.Options
	Mount, Root string
}

// base returns the path of the node whose children are staged.
func (d Destination) base() string {
	if d.Root == d.Mount {
		return d.Mount
	}
	return path.Dir(d.Root)
}

// An existing node is one of the cell's. The zero existing stands for a mount that has yet to be made.
type existing struct {
	stat *pb.Stat
	zk   *pb.ZKNodeRecord
}

// Import copies the tree, and returns how many nodes it has written.
func (t *Tree) Import(ctx context.Context, c *bastion.Client, to Destination, progress transfer.Progress) (written int, _ error) {
	batches, err := t.prepare(ctx, c, to, progress)
	if err != nil {
		return 0, fmt.Errorf("nothing was imported: %w", err)
	}
	written, err = transfer.CommitAll(ctx, c, batches, progress)
	if errors.Is(err, bastion.ErrExists) {
		err = fmt.Errorf("%w; a ZooKeeper's nodes are never merged with others, so delete it through ZooKeeper's port, or import to a new path", err)
	}
	return written, err
}

// prepare plans the import, and then clears away any unfinished one that is in its way.
func (t *Tree) prepare(ctx context.Context, c *bastion.Client, to Destination, progress transfer.Progress) ([]*transfer.Batch, error) {
	if _, err := c.Usage(ctx, bastion.Everyone); errors.Is(err, bastion.ErrPermission) {
		return nil, pb.Errorf(pb.Code_PERMISSION, "you may not import a ZooKeeper's nodes: only administrators may")
	}
	base, err := readNode(ctx, c, to.base())
	if err != nil {
		return nil, err
	}
	ops, last, err := t.plan(to, base)
	if err != nil {
		return nil, err
	}
	if to.Root == to.Mount && base.stat == nil { // the last operation is guarded by the generation of the mount's root
		blank := &pb.ZKImport{Mount: to.Mount, Acl: state.ZKGrants(nil)}
		op := &pb.Op{Kind: pb.Op_IMPORT_ZK, Path: to.Mount, Contents: pb.Encode(blank), IfGeneration: new(uint64)}
		*last[0].IfGeneration, err = transfer.Commit(ctx, c, &pb.Txn{Ops: []*pb.Op{op}, ImportNumber: transfer.NewNumber()})
		if errors.Is(err, bastion.ErrConflict) { // a client has just made it
			return t.prepare(ctx, c, to, progress)
		}
		if err != nil {
			return nil, err
		}
	}
	isInTheWay := func(root string) bool {
		return slices.ContainsFunc(ops, func(op *pb.Op) bool { return op.Stage && op.Path == root })
	}
	_, err = transfer.Abort(ctx, c, to.base(), isInTheWay, progress)
	return transfer.PlanStaged(ops, last...), err
}

func readNode(ctx context.Context, c *bastion.Client, at string) (existing, error) {
	reply, err := wire.Forward(ctx, c, &pb.Request{Feed: &pb.Feed{Path: at, Scan: at, StatOnly: true, ZkRecords: true}})
	if err != nil {
		return existing{}, err
	}
	page, err := (&session.Feed{Path: at}).Take(reply.Feed.GetPages())
	if err != nil || len(page.Nodes) == 0 {
		return existing{}, err
	}
	n := page.Nodes[0]
	record := &pb.ZKNodeRecord{}
	if len(n.ZkRecord) == 0 || record.UnmarshalVT(n.ZkRecord) != nil {
		return existing{}, pb.Errorf(pb.Code_INVALID, "%s already exists, and is not in a ZooKeeper tree", at)
	}
	return existing{n.Stat, record}, nil
}

// plan returns the operations that make the staged nodes, and any that comes with their publication.
func (t *Tree) plan(to Destination, base existing) (ops, last []*pb.Op, _ error) {
	roots := 0
	for _, n := range t.nodes {
		at := path.Join(to.Root, n.path)
		imported, err := to.importOf(at, n, base)
		if err != nil {
			return nil, nil, err
		}
		op := &pb.Op{Kind: pb.Op_IMPORT_ZK, Path: at, Stage: path.Dir(at) == to.base()}
		if at == to.Mount {
			op.IfGeneration = new(base.stat.GetGeneration())
			err = to.replaceMount(base, imported)
			last = append(last, op)
		} else {
			ops = append(ops, op)
		}
		if op.Stage {
			roots++
			err = to.checkRoot(at, t.nodes[0], base)
		}
		if err != nil {
			return nil, nil, err
		}
		op.Contents = pb.Encode(imported)
		if _, err := op.Imported(); err != nil {
			return nil, nil, err
		}
		if err := name.CheckLong(at); err != nil {
			return nil, nil, err
		}
	}
	if roots > transfer.MaxRoots {
		return nil, nil, pb.Errorf(pb.Code_LIMIT, "one import can add %d children to the mount, and this has %d; import them one by one, or all to a path below the mount", transfer.MaxRoots, roots)
	}
	return ops, last, nil
}

// checkRoot takes the path of a node that is to be staged, and the root of the source.
func (d Destination) checkRoot(at string, top *node, base existing) error {
	switch {
	case at == d.Mount+systemTree:
		return fmt.Errorf("%s: %w in every mount, as ZooKeeper's own; import to a path below the mount", at, bastion.ErrExists)
	case d.Root == d.Mount && pb.ZKSequence(at, top.created()) >= 0 && base.zk.GetCreated() > 0:
		return pb.Errorf(pb.Code_CONFLICT, "%s is sequential, and the mount has been in use, so it may have been imported before, and finished; import to a path below the mount", at)
	}
	return nil
}

func (d Destination) importOf(at string, n *node, base existing) (_ *pb.ZKImport, err error) {
	acl := base.zk.GetAcl()
	if !d.IgnoreACLs {
		acl, err = encodeACL(at, n.acl)
	}
	return &pb.ZKImport{Mount: d.Mount, Data: n.data, Acl: state.ZKGrants(acl), Stat: &pb.ZKStat{
		Ctime: n.stat.Ctime, Mtime: n.stat.Mtime, Version: n.stat.Version, Aversion: n.stat.Aversion, Cversion: n.stat.Cversion, NumChildren: n.stat.NumChildren,
	}}, err
}

// replaceMount refuses to lose the data or the ACL of a mount's root. It raises the import's
// versions so that none falls, and none that a client has read stands for other data or another ACL.
func (d Destination) replaceMount(old existing, imported *pb.ZKImport) error {
	imported.IfAversion = new(old.zk.GetAversion())
	if old.stat == nil {
		return nil
	}
	acl, _ := state.ImportedZKACL(imported.Acl)
	size := len(imported.Data)
	sameData := int(old.stat.GetSize()) == size && (size == 0 || old.stat.Checksum == xxhash.Sum64(imported.Data))
	sameACL := bytes.Equal(old.zk.GetAcl(), acl)
	imported.Stat.Version = versionAfter(old.zk.Version, imported.Stat.Version, sameData)
	imported.Stat.Aversion = versionAfter(old.zk.Aversion, imported.Stat.Aversion, sameACL)

	isBlank := old.stat.Size == 0 && len(old.zk.Acl) == 0 && old.zk.Version|old.zk.Aversion == 0
	isUnused := isBlank && old.zk.Children <= 1 // which is ZooKeeper's own
	if d.Overwrite || isUnused || sameData && sameACL {
		return nil
	}
	return fmt.Errorf("%s: %w, and is in use with other data or another ACL; to replace those, give --overwrite", d.Mount, bastion.ErrExists)
}

// versionAfter takes a node's version and the source's. Versions wrap, and so are compared without their signs.
func versionAfter(old, source int32, isSame bool) int32 {
	if !isSame {
		old++
	}
	return int32(max(uint32(old), uint32(source)))
}

// created returns how many children a node has ever had, which numbers the next sequential one.
func (n *node) created() int32 {
	return int32((uint32(n.stat.Cversion) + uint32(n.stat.NumChildren)) / 2)
}
