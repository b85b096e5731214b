package state

import (
	"testing"

	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/test/knownbug"
)

func TestKnownIssueQueueAtItsQuotaCannotBeDrainedBeforeTheRise(t *testing.T) {
	root := newZKCellAt(t, freeClaimsVersion-1)
	alice := root.open(principals[1])
	root.native(&pb.Op{Kind: pb.Op_SET_ACL, Path: "/", Acl: &pb.ACL{Read: pb.Everyone, Write: pb.Everyone}})
	if err := alice.native(&pb.Op{Kind: pb.Op_CREATE, Path: "/item"}); err != nil {
		t.Fatal(err)
	}
	root.log(root.command(&pb.Change{Quota: &pb.Quota{Principal: "alice", Files: 1}}))
	knownbug.Expect(t, func() error {
		return alice.native(&pb.Op{Kind: pb.Op_CREATE, Path: "/item" + pb.TakenSuffix, Ephemeral: true}).Err()
	})
}
