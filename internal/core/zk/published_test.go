package zk_test

import (
	"testing"

	"github.com/tallowmere/bastion/internal/core/zk"
	"github.com/tallowmere/bastion/internal/core/zk/jute"
	"github.com/tallowmere/bastion/internal/pb"
)

func TestAnImportIsNewsToWatchesOnlyOnceItIsPublished(t *testing.T) {
	node := pb.Encode(&pb.ZKImport{Mount: zk.DefaultMount, Acl: []*pb.ZKGrant{{Perms: pb.ZKPermAll, Scheme: "world", Id: "anyone"}}})
	const root = zk.DefaultMount + "/app"
	for _, each := range []struct {
		watch fields
		want  []string
	}{
		{fields{jute.OpExists, "/app", true}, []string{"created /app"}},
		{fields{jute.OpExists, "/app/a", true}, []string{"created /app/a"}},
		{fields{jute.OpExists, "/app/never", true}, nil},
		{fields{jute.OpGetChildren, "/", true}, []string{"children /"}},
		{fields{jute.OpAddWatch, "/app/a", 0}, []string{"hangup"}},
		{fields{jute.OpAddWatch, "/app/a", 1}, []string{"hangup"}},
		{fields{jute.OpAddWatch, "/", 1}, []string{"created /app", "hangup"}},
		{fields{jute.OpAddWatch, "/other", 1}, nil},
	} {
		z := newCell(t)
		c := z.resume(0)
		z.do(c, each.watch)
		commit := func(ops ...*pb.Op) {
			if err := z.change(z.admin.token, &pb.Change{Lane: 1, Txn: &pb.Txn{ImportNumber: 1, Ops: ops}}).Error; err != nil {
				t.Fatal(err)
			}
			z.answerAll(c)
		}
		commit(&pb.Op{Kind: pb.Op_IMPORT_ZK, Path: root, Contents: node, Stage: true}, &pb.Op{Kind: pb.Op_IMPORT_ZK, Path: root + "/a", Contents: node})
		c.expect()
		commit(&pb.Op{Kind: pb.Op_PUBLISH, Path: root})
		c.expect(each.want...)
	}
}
