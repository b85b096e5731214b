package state

import (
	"fmt"
	"testing"

	"github.com/tallowmere/bastion/internal/pb"
)

func importOf(path string, node *pb.ZKImport) *pb.Op {
	node.Mount = testMount
	node.Acl = zkACL("").grants()
	return &pb.Op{Kind: pb.Op_IMPORT_ZK, Path: testMount + path, Contents: pb.Encode(node)}
}

func TestAnImportedNodeIsNeverReaped(t *testing.T) {
	for _, made := range []*pb.ZKOp{zkMake("/a", pb.ZKOp_CONTAINER), {Kind: pb.ZKOp_CREATE, Path: "/a", Mode: pb.ZKOp_PERSISTENT_WITH_TTL, Ttl: 10, OpenAcl: true}} {
		op := importOf("/a", &pb.ZKImport{Stat: &pb.ZKStat{Cversion: 2}})
		c := newZKCellAt(t, zkImportVersion)
		c.want("OK", c.write(made)...)
		if err, reap := c.native(op), c.tree.find(op.Path).isReapable(); err != nil || reap {
			t.Errorf("an import over %v gave %v, and would be reaped: %v", made, err, reap)
		}
	}
}

func TestEachImportedChildRaisesTheCversion(t *testing.T) {
	c := newZKCellAt(t, zkImportVersion)
	c.native(importOf("/a", &pb.ZKImport{Awaited: 2, Stat: &pb.ZKStat{Cversion: 12, NumChildren: 2}}))
	for i := range int32(5) {
		if got := c.read(pb.ZKOp_EXISTS, "/a").Stat.Cversion; got != 10+i {
			t.Errorf("with %d children the cversion is %d", i, got)
		}
		child := fmt.Sprint("/a/", i)
		c.native(importOf(child, &pb.ZKImport{Awaited: 1, Origin: 1 << 31}))
		if z := c.tree.find(testMount + child).zk; z.origin != 1<<31 || z.awaited != 1 || *znodeOf(z.record()) != *z {
			t.Errorf("%s is %+v, and is saved as %v", child, z, z.record())
		}
	}
}

func TestAnImportDoesNotUndoASetACLThatItHasNotSeen(t *testing.T) {
	c := newZKCellAt(t, zkImportVersion)
	c.want("OK", c.write(zkMake("/a", 0))...)
	c.want("OK", c.write(&pb.ZKOp{Kind: pb.ZKOp_SET_ACL, Path: "/a", Acl: []*pb.ZKGrant{grantAnyone(pb.ZKPermAdmin)}})...)
	if err := c.native(importOf("/a", &pb.ZKImport{IfAversion: new(int32)})); err.GetCode() != pb.Code_CONFLICT {
		t.Errorf("it gave %v", err)
	}
}

func TestAParentKnowsHowFarItsImportHasGot(t *testing.T) {
	c := newZKCellAt(t, zkImportVersion)
	parent := func(ctime int64, created int32, awaited uint32) *pb.Op {
		return importOf("/q", &pb.ZKImport{Awaited: awaited, Stat: &pb.ZKStat{Ctime: ctime, Cversion: 2 * created}})
	}
	item := func(n int) *pb.Op { return importOf(fmt.Sprintf("/q/%010d", n), &pb.ZKImport{}) }
	for i, step := range []struct {
		op     *pb.Op
		copied int32
	}{
		{parent(5, 10, 3), 0}, {item(1700000000), 0}, {item(4), 5}, {parent(5, 10, 1), 5}, {item(7), 0},
		{parent(5, 12, 2), 10}, {item(10), 11}, {parent(6, 2, 2), 0},
	} {
		c.native(step.op)
		c.reloadZK(t)
		if z := c.tree.find(testMount + "/q").zk; z.copied != step.copied || z.idleFrom != 0 {
			t.Errorf("after step %d it is %+v", i, z)
		}
	}
}
