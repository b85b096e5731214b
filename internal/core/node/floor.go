package node

// No master runs on a state below version.Floor (V1). A leader that finds one logs the rise, and nothing else.
//
// The rise takes rights away: from then on ZooKeeper's ACLs close its nodes at every port. So it is a revocation (A5).
// With no master there is nobody to invalidate a cache, or to renew one. So the leader waits until every cache lease has ended.

import (
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/version"
)

// A floorRise is a leader's progress in raising a state to the floor.
type floorRise struct {
	term       uint64
	proposeAt  clock.Instant
	isProposed bool
}

// raiseToFloor is for the leader of a term, once it has applied all earlier entries to a state that is below the floor.
func (n *Node) raiseToFloor(now clock.Instant, term uint64) {
	rise := &n.floorRise
	if rise.term != term {
		cacheLease := time.Duration(n.state.Leases().GetCache())
		*rise = floorRise{term: term, proposeAt: now.Add(cacheLease)} // mutant:A5-raiseToFloor
	}
	// The rise ends the way back to the release that applied those entries rightly.
	if !rise.isProposed && now >= rise.proposeAt && !n.inDoubt() {
		// It has no basis, since it rests on nothing that a wrong state could have decided. So it cannot fail to take effect.
		rise.isProposed = n.consensus.Propose(now, pb.Encode(&pb.Batch{Version: version.Floor})) // mutant:V1-raiseToFloor
	}
}
