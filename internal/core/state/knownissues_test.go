package state

import (
	"fmt"
	"testing"

	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/test/knownbug"
)

func TestKnownIssueLargeMultiOnNodesWithACLsIsRefused(t *testing.T) {
	c := newZKCell(t)
	acl := zkACL("").grants()
	for user := range 4 {
		acl = append(acl, &pb.ZKGrant{Scheme: "x509", Id: fmt.Sprintf("CN=%060d", user)})
	}
	c.want("OK", c.write(&pb.ZKOp{Kind: pb.ZKOp_CREATE, Path: "/d", Acl: acl})...)
	var deletions []*pb.ZKOp
	for i := range 2500 {
		path := fmt.Sprint("/d/", i)
		c.want("OK", c.write(&pb.ZKOp{Kind: pb.ZKOp_CREATE, Path: path, Acl: acl})...)
		deletions = append(deletions, zkRemove(path))
	}
	knownbug.Expect(t, func() error {
		for i, r := range c.write(zkMulti(deletions...)...) {
			if r.Code == pb.ZKCode_ZK_QUOTA_EXCEEDED {
				return fmt.Errorf("deletion %d got %v, with no quota", i, r.Code)
			}
		}
		return nil
	})
}
