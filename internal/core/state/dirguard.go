package state

import (
	"slices"

	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
)

// DirGuardVersion is the first cell version in which the operation that makes a node can test the ACL that it inherits.
const DirGuardVersion = 9

// checkDirACL takes an operation that has just made its node, so only those who may write the directory learn anything.
func (d *draft) checkDirACL(op *pb.Op) *pb.Error {
	if op.IfDirAclGeneration == 0 {
		return nil
	}
	if dir, _ := name.Split(op.Path); d.at(dir).aclGeneration != op.IfDirAclGeneration { // mutant:H3-dirGuard
		return pb.Errorf(pb.Code_CONFLICT, "%s is not at ACL generation %d", dir, op.IfDirAclGeneration)
	}
	return nil
}

// RefuseTooNew refuses a change that the cell's version does not have. A master must log that in its place (V1).
func (s *View) RefuseTooNew(c *pb.Change) *pb.Error {
	if s.meta.version < DirGuardVersion && slices.ContainsFunc(c.Txn.GetOps(), func(op *pb.Op) bool { return op.IfDirAclGeneration != 0 }) {
		return pb.Errorf(pb.Code_INVALID, "a test of a directory's ACL needs cell version %d, and this cell is at %d", DirGuardVersion, s.meta.version)
	}
	return nil
}
