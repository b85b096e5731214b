package master_test

import (
	"strings"
	"testing"

	"github.com/tallowmere/bastion/internal/pb"
)

// A reader of a subtree asks so for each node whose contents were not in its page.
func TestALongPathCanBeFetchedAndGivenAnACLOnlyInAMount(t *testing.T) {
	z := newZKRig(t)
	long := "/" + strings.Repeat("n", 8000)
	z.change(z.call(zkCreate(long, 0, []byte("data"))))
	if reply := z.await(z.send(z.admin, &pb.Request{Read: &pb.Read{Name: "/zk" + long}})); string(reply.GetAnswer().GetContents()) != "data" {
		t.Errorf("the read gave %v", reply)
	}
	for path, want := range map[string][2]pb.Code{
		"/zk" + long:           {},
		"/zk" + long + "/gone": {1: pb.Code_NOT_FOUND},
		"/other" + long:        {pb.Code_INVALID, pb.Code_INVALID},
	} {
		setACL := &pb.Txn{Ops: []*pb.Op{{Kind: pb.Op_SET_ACL, Path: path}}}
		for i, r := range []*pb.Request{{Read: &pb.Read{Name: path}}, {Change: &pb.Change{Txn: setACL}}} {
			if reply := z.await(z.send(z.admin, r)); reply.Error.GetCode() != want[i] {
				t.Errorf("request %d for %.20s... gave %.200v", i, path, reply.Error)
			}
		}
	}
}
