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
