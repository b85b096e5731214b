package node_test

import (
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
)

func TestRemovalIsNotAcknowledgedBeforeItIsFlushed(t *testing.T) {
	c := newCellOf(t, 5)
	master := c.awaitMaster()
	c.run(time.Second)
	request := &pb.AdminRequest{Remove: "e"}
	if master.name == "e" {
		request.Remove = "d"
	}
	master.administer(request)
	c.run(time.Second)
	if members, reply := master.node.Replicas(), master.administer(request); len(members) != 4 || reply.Error.GetCode() != pb.Code_OVERLOADED {
		t.Fatalf("with members %v and no flush, the answer is %v", members, reply)
	}
	for _, r := range c.replicas {
		r.node.Durable(r.saved)
	}
	c.run(time.Second)
	if reply := master.administer(request); reply.Error != nil {
		t.Errorf("after the flush the answer is %v", reply)
	}
}
