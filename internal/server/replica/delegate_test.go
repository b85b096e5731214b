package replica_test

import (
	"testing"

	"github.com/tallowmere/bastion/internal/server/replica"
)

func TestFollowerSendsASnapshotOnlyToAMemberAndOnlyIfItIsRecent(t *testing.T) {
	ctx, cell, _ := start(t, replica.Config{})
	awaitWhole(t, cell)
	r := cell.Replicas[0]
	for r.DelegateSnapshot("r1", "r2", 1) != nil { // a stalled machine can make it give up, as a master would
		must(t, ctx.Err())
	}
	if r.DelegateSnapshot("r1", "r2", 1<<40) == nil {
		t.Error("it sent a store that the master's log could not go on from")
	}
	if r.DelegateSnapshot("r1", "stranger", 1) == nil {
		t.Error("it sent its store to a stranger")
	}
}
