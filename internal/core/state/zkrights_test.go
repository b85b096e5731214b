package state

import (
	"testing"

	"github.com/tallowmere/bastion/internal/pb"
)

func TestAFeedSaysWhenAZooKeeperNodesChildrenComeOrGo(t *testing.T) {
	root := newZKCell(t)
	alice := root.open(principals[1])
	root.write(zkMake("/parent", 0), zkMake("/parent/child", 0), zkMake("/leaf", 0))
	for _, readers := range []string{"", pb.Everyone} {
		for path, isMissed := range map[string]bool{"/zk/parent": true, "/zk/leaf": false} {
			since := root.Revision()
			root.native(settingReaders(path, readers))
			page, _, err := root.Feed(root.Session(alice.token), &pb.Feed{Path: testMount, Since: since}, 0)
			if (err.GetCode() == pb.Code_MISSED) != isMissed {
				t.Errorf("once %q could read %s, the feed gave %v and the error %v", readers, path, decodeChanges(page.GetChanges()), err)
			}
		}
	}
}

func TestAHolderThatHasLostItsRightCanDeleteOnlyItsOwnNode(t *testing.T) {
	for version, own := range map[uint32]string{zkOwnerVersion - 1: "NO_AUTH", zkOwnerVersion: "OK"} {
		root := newZKCellAt(t, version)
		alice := root.open(principals[1])
		alice.write(zkMake("/own", pb.ZKOp_EPHEMERAL), zkMake("/kept", 0))
		root.open(principals[1]).write(zkMake("/other", pb.ZKOp_EPHEMERAL))
		for _, path := range []string{"", "/own", "/kept", "/other"} {
			root.native(settingReaders(testMount+path, ""))
		}
		alice.want("NO_AUTH NO_AUTH NO_AUTH "+own, alice.write(zkRemove("/kept"), zkRemove("/other"), zkSet("/own", nil), zkRemove("/own"))...)
	}
}

func TestALoadedStateRefusesEventsFromBeforeAChangeOfRights(t *testing.T) {
	writing := func(path, contents string) *pb.Op {
		return &pb.Op{Kind: pb.Op_WRITE, Path: path, Parents: true, Contents: []byte(contents)}
	}
	for op, isMissed := range map[*pb.Op]bool{
		settingReaders("/zk/a", ""):             true,
		writing("/acl/team", ""):                true,
		{Kind: pb.Op_DELETE, Path: "/acl/team"}: true,
		writing("/acl/unrelated", ""):           false,
	} {
		root := newZKCell(t)
		alice := root.open(principals[1])
		root.native(writing("/acl/team", principals[1].Name))
		root.write(zkMake("/a", 0))
		root.native(settingReaders("/zk/a", "team"))
		before := root.Revision()
		root.native(op)
		root.reloadZK(t)
		for since, want := range map[uint64]bool{before: isMissed, root.Revision(): false} {
			_, _, err := root.Feed(root.Session(alice.token), &pb.Feed{Path: testMount, Since: since, ZkEvents: true}, 0)
			if (err.GetCode() == pb.Code_MISSED) != want {
				t.Errorf("after %v, the events since %d of %d gave %v", op, since, root.Revision(), err)
			}
		}
	}
}

func TestALoadChangesNoRightsThoughAnACLNamesNoList(t *testing.T) {
	c := newZKCell(t)
	c.want("OK", c.write(zkMake("/a", 0))...)
	if err := c.native(&pb.Op{Kind: pb.Op_SET_ACL, Path: testMount + "/a", Acl: &pb.ACL{Read: "later"}}); err != nil || c.tree.find(pb.ListDir) != nil {
		t.Fatalf("got %v, or there are lists", err)
	}
	setAt := c.Revision()
	c.want("OK", c.write(zkSet("/a", nil))...)
	c.reloadZK(t)
	if got := c.zkRights.readersSet; got != setAt {
		t.Errorf("the rights last changed at %d, and not at %d", setAt, got)
	}
}
