package zk_test

import (
	"testing"

	"github.com/tallowmere/bastion/internal/core/zk/jute"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	readable   = pb.ZKPermAll
	unreadable = pb.ZKPermAll &^ pb.ZKPermRead
)

func granting(path string, perms int32) *pb.ZKOp {
	return &pb.ZKOp{Kind: pb.ZKOp_SET_ACL, Path: path, Version: -1, Acl: []*pb.ZKGrant{{Perms: perms, Scheme: "world", Id: "anyone"}}}
}

func TestAWatchOnANamedPathFiresWhateverZooKeepersACLSays(t *testing.T) {
	for _, each := range []struct {
		watch  fields
		change *pb.ZKOp
		want   string
	}{
		{get("/a", true), writing("/a", "x"), "changed /a"},
		{fields{jute.OpExists, "/a", true}, deleting("/a"), "deleted /a"},
		{fields{jute.OpGetChildren, "/a", true}, making("/a/b"), "children /a"},
		{fields{jute.OpAddWatch, "/a", 0}, writing("/a", "x"), "changed /a"},
		{fields{jute.OpExists, "/b", true}, &pb.ZKOp{Kind: pb.ZKOp_CREATE, Path: "/b", Acl: granting("", unreadable).Acl}, "created /b"},
	} {
		z := newCell(t)
		z.multi(z.admin, making("/a"))
		c := z.resume(0)
		z.do(c, each.watch)
		z.multi(z.admin, granting("/a", unreadable))
		z.answerAll(c)
		c.expect() // a setACL is no change to a watch
		z.multi(z.admin, each.change)
		z.answerAll(c)
		c.expect(each.want)
	}
}

func TestARecursiveWatcherIsDisconnectedWhenZooKeepersACLChangesItsView(t *testing.T) {
	for _, each := range []struct {
		path     string
		from, to int32
		want     []string
	}{
		{"/t/a", unreadable, readable, []string{"hangup"}},
		{"/t/a", readable, unreadable, []string{"hangup"}},
		{"/t", unreadable, readable, []string{"hangup"}},
		{"/t/a", readable, readable &^ pb.ZKPermWrite, nil},
		{"/t/a", unreadable, unreadable &^ pb.ZKPermWrite, nil},
		{"/other", unreadable, readable, nil},
		{"/t/hidden", unreadable, readable, nil},
		{"/t/hidden/a", unreadable, readable, nil},
	} {
		z := newCell(t)
		z.multi(z.admin, making("/t"), making("/t/a"), making("/other"), making("/t/hidden"), making("/t/hidden/a"), granting(each.path, each.from))
		z.setReaders("", "/t/hidden")
		c := z.resume(0)
		z.do(c, fields{jute.OpAddWatch, "/t", 1})
		z.multi(z.admin, granting(each.path, each.to))
		z.answerAll(c)
		c.expect(each.want...)
	}
}

func TestAnAuthDisconnectsOnlyARecursiveWatcherThatHasMissedSomething(t *testing.T) {
	z := newCell(t)
	z.multi(z.admin, making("/a"), granting("/a", unreadable))
	c := z.resume(0)
	z.do(c, fields{jute.OpAddWatch, "/", 1}, fields{jute.OpAuth, 0, "digest", "first:secret"})
	z.multi(z.admin, writing("/a", "unseen"))
	z.do(c, fields{jute.OpAuth, 0, "digest", "first:secret"}, get("/", false))
	c.expect()
	c.ask(fields{jute.OpAuth, 0, "digest", "second:secret"})
	c.expect("hangup")
}
