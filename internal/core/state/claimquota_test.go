package state

import (
	"testing"

	"github.com/tallowmere/bastion/internal/pb"
)

func TestOnlyAClaimOnItsOwnItemNeedsNoRoom(t *testing.T) {
	for _, test := range []struct {
		version uint32
		op      *pb.Op
		want    pb.Code
	}{
		{7, &pb.Op{Path: "/q/own+taken", Ephemeral: true}, pb.Code_UNSPECIFIED},
		{6, &pb.Op{Path: "/q/own+taken", Ephemeral: true}, pb.Code_LIMIT},
		{7, &pb.Op{Path: "/q/own+taken"}, pb.Code_LIMIT},
		{7, &pb.Op{Path: "/q/own+taken", Ephemeral: true, Contents: []byte("x")}, pb.Code_LIMIT},
		{7, &pb.Op{Path: "/q/own+more", Ephemeral: true}, pb.Code_LIMIT},
		{7, &pb.Op{Path: "/q/absent+taken", Ephemeral: true}, pb.Code_LIMIT},
		{7, &pb.Op{Path: "/q/others+taken", Ephemeral: true}, pb.Code_LIMIT},
		{7, &pb.Op{Path: "/q/ephemeral+taken", Ephemeral: true}, pb.Code_LIMIT},
	} {
		root := newZKCellAt(t, test.version)
		alice := root.open(principals[1])
		for _, err := range []*pb.Error{
			root.native(&pb.Op{Kind: pb.Op_CREATE, Path: "/q/others", Parents: true}),
			root.native(&pb.Op{Kind: pb.Op_SET_ACL, Path: "/q", Acl: &pb.ACL{Read: pb.Everyone, Write: pb.Everyone}}),
			alice.native(&pb.Op{Kind: pb.Op_CREATE, Path: "/q/own"}),
			alice.native(&pb.Op{Kind: pb.Op_CREATE, Path: "/q/ephemeral", Ephemeral: true}),
		} {
			if err != nil {
				t.Fatal(err)
			}
		}
		root.log(root.command(&pb.Change{Quota: &pb.Quota{Principal: "alice", Files: 1}}))
		test.op.Kind = pb.Op_CREATE
		if err := alice.native(test.op); err.GetCode() != test.want {
			t.Errorf("at version %d, %v gave %v", test.version, test.op, err)
		}
	}
}

func TestClaimsCannotBeTradedForMoreFiles(t *testing.T) {
	root := newZKCellAt(t, freeClaimsVersion)
	alice := root.open(principals[1])
	create := func(name string) *pb.Op { return &pb.Op{Kind: pb.Op_CREATE, Path: "/q/" + name, Parents: true} }
	claim := func(name string) *pb.Op {
		return &pb.Op{Kind: pb.Op_CREATE, Path: "/q/" + name + pb.TakenSuffix, Ephemeral: true}
	}
	remove := func(name string) *pb.Op { return &pb.Op{Kind: pb.Op_DELETE, Path: "/q/" + name} }
	root.native(create("x"), create("y"))
	root.native(&pb.Op{Kind: pb.Op_SET_ACL, Path: "/q", Acl: &pb.ACL{Read: pb.Everyone, Write: pb.Everyone}})
	root.log(root.command(&pb.Change{Quota: &pb.Quota{Principal: "alice", Files: 1}}))
	for i, step := range []struct {
		ops  []*pb.Op
		want pb.Code
	}{
		{ops: []*pb.Op{create("a")}},
		{[]*pb.Op{claim("x"), claim("y")}, pb.Code_LIMIT},
		{ops: []*pb.Op{claim("x")}}, // or another's item would block the queue
		{[]*pb.Op{claim("y")}, pb.Code_LIMIT},
		{ops: []*pb.Op{claim("a")}},
		{[]*pb.Op{remove("a"), create("b")}, pb.Code_LIMIT},
		{[]*pb.Op{remove("a+taken"), create("b")}, pb.Code_LIMIT},
		{[]*pb.Op{remove("a+taken"), create("a+taken")}, pb.Code_LIMIT},
		{[]*pb.Op{remove("a+taken"), remove("a"), create("b"), create("c")}, pb.Code_LIMIT},
		{ops: []*pb.Op{remove("a+taken"), remove("a"), create("b")}},
		{ops: []*pb.Op{remove("x+taken")}},
	} {
		if err := alice.native(step.ops...); err.GetCode() != step.want {
			t.Fatalf("step %d gave %v", i, err)
		}
	}
}
