package master_test

import (
	"testing"

	"github.com/tallowmere/bastion/internal/pb"
)

var onlyBob = []*pb.ZKGrant{{Perms: pb.ZKPermAll, Scheme: "digest", Id: "bob:hash"}}

// newCellWithZnode returns one that has /zk/f, and a function that makes ZooKeeper's writes.
func newCellWithZnode(t *testing.T) (*cell, func(*pb.ZKOp) *pb.Reply) {
	c := newCell(t)
	c.script("open root zk\nas alice a frozen\nroot acl / read=*")
	id := uint64(100)
	attached := c.send("zk", id, &pb.Change{Zk: &pb.ZKCall{Mount: "/zk", Attach: true}})
	write := func(op *pb.ZKOp) *pb.Reply {
		id++
		return c.send("zk", id, &pb.Change{Zk: &pb.ZKCall{Mount: "/zk", Attachment: attached.Zk.Attachment, Ops: []*pb.ZKOp{op}}})
	}
	write(&pb.ZKOp{Kind: pb.ZKOp_CREATE, Path: "/f", Data: []byte("secret"), OpenAcl: true})
	c.expectOf("a read /zk/f\nfrozen list /zk/f\nfrozen freeze", "a: read /zk/f: secret\nfrozen: read /zk/f/: []\n")
	return c, write
}

func (c *cell) expectOf(script, want string) {
	c.t.Helper()
	c.out.Reset()
	if c.script(script); c.out.String() != want {
		c.t.Fatalf("%s\ngave\n%s", script, c.out.String())
	}
}

func (c *cell) expectZnodeClosed() {
	c.t.Helper()
	c.expectOf("a read /zk/f\nfrozen thaw\nfrozen list /zk/f", "a: read /zk/f: permission\nfrozen: read /zk/f/: permission\n")
}

func TestZooKeepersSetACLWaitsForCachers(t *testing.T) {
	c, write := newCellWithZnode(t)
	if reply := write(&pb.ZKOp{Kind: pb.ZKOp_SET_ACL, Path: "/f", Version: -1, Acl: onlyBob}); reply != nil {
		t.Fatalf("with a copy still in a cache, it gave %v", reply)
	}
	c.script("a read /zk/f\nadvance 5s")
	c.expectZnodeClosed()
}
