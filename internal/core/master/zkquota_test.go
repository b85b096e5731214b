package master_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
)

func TestEachWriteOfARunCountsButNoDeletionOrReconnection(t *testing.T) {
	z := newZKRig(t)
	z.must(z.admin, &pb.Change{Quota: &pb.Quota{Principal: "zoe", Writes: 2}})
	pair := []*pb.ZKOp{zkCreate("/a", 0, nil), {Kind: pb.ZKOp_DELETE, Path: "/a"}}
	z.tick(time.Second)
	if reply := z.change(z.call(slices.Repeat(pair, 3)...)); reply.Error.GetCode() != pb.Code_LIMIT {
		t.Errorf("three writes at once got %v", reply.Error)
	}
	if reply := z.change(z.call(slices.Repeat(pair, 2)...)); reply.Error != nil {
		t.Errorf("two writes and two deletions got %v", reply.Error)
	}
	for range 5 {
		if reply := z.change(&pb.ZKCall{Mount: "/zk", Attach: true}); reply.Error != nil {
			t.Fatalf("a reconnection got %v", reply.Error)
		}
	}
	if reply := z.change(&pb.ZKCall{Mount: "/another", Attach: true}); reply.Error.GetCode() != pb.Code_LIMIT {
		t.Errorf("an attach that makes its mount got %v", reply.Error)
	}
}
