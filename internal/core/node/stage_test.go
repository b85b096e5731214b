package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
)

func TestSumThatComesWhileTheMasterAppliesIsCounted(t *testing.T) {
	c, rs := cellWithFile(t, 3)
	master, stage := rs[0], rs[0].node.ConsensusStage
	var replies []*pb.PeerMessage
	early := 0
	master.whileUnlocked = func() {
		if early > 0 {
			return
		}
		for _, follower := range rs[1:] { // they are quicker, and apply the entry first
			c.network = func(m *pb.PeerMessage) *pb.PeerMessage {
				if m.Kind != pb.PeerMessage_POLL_REPLY {
					return m
				}
				replies = append(replies, m)
				return nil
			}
			follower.takeInbox()
			follower.node.Process(c.now)
		}
		for _, m := range replies {
			if m.Sum.Sum != master.state.Sum() {
				early++
			}
			stage.FromPeer(c.now, m)
		}
		replies = nil
	}
	master.call(&pb.Request{Change: &pb.Change{Txn: &pb.Txn{Ops: []*pb.Op{{Kind: pb.Op_WRITE, Path: "/g"}}}}})
	for i := 0; early == 0; i++ {
		if i == 100 {
			t.Fatal("no sum came early")
		}
		master.sent = nil
		c.run(time.Millisecond)
	}
	if !slices.ContainsFunc(master.sent, func(d *pb.Downlink) bool { return len(d.Replies) > 0 }) {
		t.Error("the reply waits for another poll")
	}
}

// An eagerRunner does all the shards' work as they are started.
type eagerRunner struct{}

func (eagerRunner) Wake(int)         {}
func (eagerRunner) Stop()            {}
func (eagerRunner) IsStopping() bool { return false }
func (eagerRunner) Notify(_, _ bool) {}

func (eagerRunner) Start(shards []int, step func(int) bool) {
	for _, shard := range shards {
		for step(shard) {
		}
	}
}

// Cells that are made under this name have an eagerRunner.
func TestAnswersThatShardsMakeAsideWaitForTheSameEvidence(t *testing.T) {
	t.Run("a poll", TestMasterWhoseClockStoppedSaysNothing)
	t.Run("a sum", TestWrongMasterServesNothingBeforeTheAudit)
}
