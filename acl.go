package bastion

import (
	"context"

	"github.com/tallowmere/bastion/internal/pb"
)

// ListDir holds the lists that ACLs name. Each is a file with a principal on
// each line; blank lines, and those that begin with #, are ignored.
const ListDir = pb.ListDir

// Everyone stands for every principal that can connect: as a name in an ACL,
// as a line of a list, and in SetQuota.
const Everyone = pb.Everyone

// An ACL says who may use a node. Each field is Everyone, or the name of a list
// in ListDir, or empty. An empty name or a missing list admits nobody but
// administrators, who are always admitted.
//
// A new node takes its directory's ACL, and after that only its own counts.
type ACL struct {
	Read   string // Read, Stat, List, Watch and LockInfo
	Write  string // write, delete and lock it; in a directory, create
	Change string // SetACL
}

// SetACL replaces a node's ACL, and not those of the nodes below it.
//
// Like a change to a list, it returns once nobody who loses the right to read
// can answer from a cache. Their Watchers end with ErrPermission. Those who lose
// the right to write keep the locks that they hold, but are granted no more.
func (c *Client) SetACL(ctx context.Context, path string, acl ACL, opts ...WriteOption) (uint64, error) {
	return c.Commit(ctx, OpSetACL(path, acl, opts...))
}

// OpSetACL is SetACL as a step of a Commit. After OpCreate, it makes a file
// that never has its directory's ACL.
func OpSetACL(path string, acl ACL, opts ...WriteOption) Op {
	op := newOp(pb.Op_SET_ACL, path, nil, opts)
	op.op.Acl = &pb.ACL{Read: acl.Read, Write: acl.Write, Change: acl.Change}
	return op
}

// IfACLGeneration makes a change fail with ErrConflict unless the node has that ACLGeneration.
// No node has 0, and a change with that guard fails with ErrInvalid.
func IfACLGeneration(n uint64) WriteOption {
	return WriteOption{apply: func(op *pb.Op) { op.IfAclGeneration = &n }}
}
