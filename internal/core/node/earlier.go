package node

// The caller fetches the changes from before a state was loaded, and gives other replicas its own: see state/earlier.go.

import (
	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// WantsEarlier reports whether it is time to fetch them. A replica that follows no master would probably reach nobody.
func (n *Node) WantsEarlier(now clock.Instant) bool {
	if n.halted != nil || !n.state.AwaitsEarlier() {
		return false
	}
	master, _ := n.consensus.WayToMaster(now)
	return master != "" || n.master != nil
}

// LoadedAt returns the index at which the present state was loaded.
func (n *Node) LoadedAt() uint64 { return n.saves.loadedIndex }

// EarlierCall is the state's.
func (n *Node) EarlierCall(zkEvents bool) *pb.EarlierCall {
	call := n.state.EarlierCall(zkEvents)
	if call != nil {
		call.Cell = n.Cell()
		call.LoadedIndex = n.LoadedAt()
	}
	return call
}

// GiveEarlier is the state's, if that is of the caller's cell and may be copied (V4).
func (n *Node) GiveEarlier(call *pb.EarlierCall) *pb.EarlierChanges {
	if call.Cell != n.Cell() || n.halted != nil {
		return &pb.EarlierChanges{}
	}
	if n.CheckStore() != nil || n.inDoubt() || n.sums.applied < call.LoadedIndex { // a purge draws no revision
		return &pb.EarlierChanges{AskAgain: true}
	}
	return n.state.GiveEarlier(call)
}

// TakeEarlier is the state's.
func (n *Node) TakeEarlier(call *pb.EarlierCall, piece *pb.EarlierChanges) (isTaken bool, _ error) {
	n.stopReaders()
	return n.state.TakeEarlier(call, piece)
}

// EndEarlier is the state's, unless another has been loaded since some index.
func (n *Node) EndEarlier(loadedAt uint64) {
	if loadedAt == n.LoadedAt() {
		n.stopReaders()
		n.state.EndEarlier()
	}
}
