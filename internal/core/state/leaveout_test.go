package state

import (
	"bytes"
	"slices"
	"testing"

	"github.com/tallowmere/bastion/internal/pb"
)

func TestLeavingOutFilesOfEveryKindLeavesASoundState(t *testing.T) {
	underEachRuleOfReaping(t, func(t *testing.T, c *zkConn) {
		large := bytes.Repeat([]byte("x"), 1000)
		c.write(zkMake("/parent", 0), zkMake("/parent/sound", 0), zkMake("/box", pb.ZKOp_CONTAINER), zkMake("/box/leaf", 0), zkMake("/mine", pb.ZKOp_EPHEMERAL))
		c.write(zkSet("/", large), zkSet("/parent", large), zkSet("/box/leaf", large), zkSet("/mine", large))
		c.native(&pb.Op{Kind: pb.Op_WRITE, Path: "/plain", Contents: large}, &pb.Op{Kind: pb.Op_WRITE, Path: "/owned", Contents: large, Ephemeral: true})
		c.log(c.command(&pb.Change{Acquire: &pb.Acquire{Path: "/plain"}}))
		c.State = c.reload(t)

		var deleted, emptied []string
		for _, path := range c.Contents.Spilled() {
			if c.LeaveOut(path) {
				deleted = append(deleted, path)
			} else {
				emptied = append(emptied, path)
			}
		}
		if !slices.Equal(deleted, []string{"/owned", "/plain", "/zk/box/leaf", "/zk/mine"}) || !slices.Equal(emptied, []string{"/zk", "/zk/parent"}) {
			t.Fatalf("it deleted %q, and emptied %q", deleted, emptied)
		}
		c.reloadZK(t)
		if stat := c.read(pb.ZKOp_GET_DATA, "/parent").Stat; stat.DataLength != 0 || stat.Version != 2 || stat.NumChildren != 1 {
			t.Errorf("the emptied node has %v", stat)
		}
		if slices.ContainsFunc(deleted, c.tree.has) {
			t.Errorf("one of %q is still there", deleted)
		}
	})
}

func TestFileThatIsLeftOutKeepsAnACLOfItsOwn(t *testing.T) {
	underEachRuleOfReaping(t, func(t *testing.T, c *zkConn) {
		large := bytes.Repeat([]byte("x"), 1000)
		own := &pb.ACL{Read: "*", Write: "owners"}
		guarded := zkMake("/guarded", 0)
		guarded.Data = large
		guarded.OpenAcl = false
		guarded.Acl = []*pb.ZKGrant{grantAnyone(pb.ZKPermRead)}
		c.write(guarded)
		if err := c.native(&pb.Op{Kind: pb.Op_WRITE, Path: "/plain", Contents: large}, &pb.Op{Kind: pb.Op_SET_ACL, Path: "/plain", Acl: own}); err != nil {
			t.Fatal(err)
		}
		c.State = c.reload(t)

		for _, path := range []string{"/plain", "/zk/guarded"} {
			old := *c.tree.get(path)
			if c.LeaveOut(path) {
				t.Fatalf("%s was deleted, so whoever may create it chooses its contents", path)
			}
			c.reloadZK(t)
			n := c.tree.get(path)
			if n.size() != 0 || n.generation <= old.generation {
				t.Errorf("%s has %d bytes, at generation %d after %d", path, n.size(), n.generation, old.generation)
			}
			if !sameACL(n.acl, old.acl) || n.isZK() && n.zk.acl != old.zk.acl {
				t.Errorf("%s has another ACL", path)
			}
		}
	})
}
