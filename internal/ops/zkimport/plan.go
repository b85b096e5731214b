package zkimport

import (
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/go-zookeeper/zk"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/ops/transfer"
	"github.com/tallowmere/bastion/internal/pb"
)

// Plan returns the transactions that put the tree at a root within a mount, given what is there. They delete nothing.
func (t *Tree) Plan(mount, root string, there bastion.Tree, o transfer.Options) ([]*pb.Txn, error) {
	var txns []*pb.Txn
	size := 0
	for _, n := range t.nodes {
		op, err := n.operation(mount, path.Join(root, n.path), o)
		if err != nil {
			return nil, err
		}
		old, exists := there.Get(op.Path)
		isUnusedRoot := op.Path == mount && old.Generation == old.Instance
		if exists && !isUnusedRoot && !o.Overwrite {
			return nil, fmt.Errorf("%s: %w; to replace what is there, give --overwrite", op.Path, bastion.ErrExists)
		}
		op.IfGeneration = &old.Generation
		size += op.SizeVT()
		if len(txns) == 0 || len(txns[len(txns)-1].Ops) == pb.MaxOps || size > pb.MaxFile {
			txns = append(txns, &pb.Txn{})
			size = op.SizeVT()
		}
		last := txns[len(txns)-1]
		last.Ops = append(last.Ops, op)
	}
	return txns, nil
}

func (n *node) operation(mount, at string, o transfer.Options) (*pb.Op, error) {
	imported := &pb.ZKImport{Mount: mount, Data: n.data, Stat: &pb.ZKStat{
		Ctime: n.stat.Ctime, Mtime: n.stat.Mtime, Version: n.stat.Version, Aversion: n.stat.Aversion, Cversion: n.stat.Cversion, NumChildren: n.stat.NumChildren,
	}}
	acl := n.acl
	if o.IgnoreACLs {
		acl = zk.WorldACL(zk.PermAll)
	}
	for _, grant := range acl {
		if !slices.Contains([]string{"world", "digest", "ip", "x509"}, grant.Scheme) {
			return nil, fmt.Errorf("the ACL of %s has the scheme %q, which Bastion lacks; change it, or give --ignore-acls", n.path, grant.Scheme)
		}
		if grant.Scheme == "digest" && strings.HasSuffix(grant.ID, ":x") {
			return nil, fmt.Errorf("the ZooKeeper hides the ACL of %s; give --zookeeper-digests of a user who may change it, or --ignore-acls", n.path)
		}
		imported.Acl = append(imported.Acl, &pb.ZKGrant{Perms: grant.Perms, Scheme: grant.Scheme, Id: grant.ID})
	}
	op := &pb.Op{Kind: pb.Op_IMPORT_ZK, Path: at, Contents: pb.Encode(imported)}
	if _, err := op.Imported(); err != nil {
		return nil, err
	}
	return op, name.CheckLong(at)
}
