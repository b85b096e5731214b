package state

import (
	"testing"

	"github.com/tallowmere/bastion/internal/pb"
)

func TestAGuardOfADirectoryIsLoggedOnlyAtAVersionThatHasThem(t *testing.T) {
	change := &pb.Change{Txn: &pb.Txn{Ops: []*pb.Op{{Kind: pb.Op_CREATE, Path: "/a", IfDirAclGeneration: 1}}}}
	if newZKCellAt(t, DirGuardVersion-1).RefuseTooNew(change) == nil {
		t.Error("an earlier version would log it")
	}
	if err := newZKCellAt(t, DirGuardVersion).RefuseTooNew(change); err != nil {
		t.Error(err)
	}
}
