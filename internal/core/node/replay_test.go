package node

import (
	"testing"

	"github.com/tallowmere/bastion/internal/core/consensus"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

// A replica crashes after an audit has left it in doubt.
func TestDoubtThatACrashForgetsComesBackWithTheReplay(t *testing.T) {
	voters := []consensus.Member{{Name: "a", ID: 1}, {Name: "b", ID: 2}, {Name: "c", ID: 3}}
	audit := func(as *auditor, id uint64, hash uint64) *pb.PeerDigest {
		digest := &pb.PeerDigest{Index: 7, Hash: hash}
		if err := as.addOwn(id, digest, voters, &pb.Audit{}, state.New()); err != nil {
			t.Fatal(err)
		}
		return digest
	}
	wrong, right := newAuditor("a", nil, 0), newAuditor("b", nil, 0)
	audit(&right, 2, 1)
	if err := right.add(memberKey{"a", 1}, audit(&wrong, 1, 2)); err != nil {
		t.Fatal(err)
	}

	restarted := newAuditor("a", nil, 0)
	audit(&restarted, 1, 2)
	if err := restarted.add(memberKey{"b", 2}, right.digestToRepeat(1)); err != nil || !restarted.inDoubt() {
		t.Errorf("after the replay and a repeated digest it has no doubt, and the error is %v", err)
	}
}
