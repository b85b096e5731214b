package node

import (
	"testing"

	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

func TestOnlyAStoreThatIsPastAnExpectedSumExcusesIt(t *testing.T) {
	for index, want := range map[uint64]bool{6: false, 7: true, 8: true} {
		h := sumHistory{expected: stateSum{7, 1}}
		if h.reset(stateSum{index, 2}); h.isSound() != want {
			t.Errorf("with a store at %d, it may give its sum: %v", index, h.isSound())
		}
	}
}

func TestNoteFromAnotherStateIsNotAccepted(t *testing.T) {
	steady, st := commitHistory{last: 1, steady: steadyFor}, state.New()
	for basis, want := range map[uint64]bool{st.Sum(): true, st.Sum() + 1: false} {
		note := pb.Encode(&pb.HandoverState{Failover: &pb.HandoverState_Failover{}, Basis: basis})
		if accepted := steady.acceptHandover(1, note, st) != nil; accepted != want {
			t.Errorf("a note whose basis is the state's: %v, is accepted: %v", want, accepted)
		}
	}
}
