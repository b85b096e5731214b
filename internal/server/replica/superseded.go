package replica

// A restore cannot see an old cell that is down. If that returns, both would grant the same locks (P2). But the new
// cell usually keeps some of the old one's addresses, so the old replicas meet it there when they call their peers, and halt.
// It calls them at the others: see former.go.

import (
	"fmt"

	"github.com/tallowmere/bastion/internal/address"
	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// publishLineage tells the other goroutines which cell this is, which it was restored from, and whether it has a master.
func (r *Replica) publishLineage(now clock.Instant) { r.lineage.Store(r.node.Lineage(now)) }

// addLineage lets a peer that is being refused tell whether this cell has taken the place of its own.
func (r *Replica) addLineage(refusal *pb.Welcome) {
	own := r.lineage.Load()
	refusal.Ancestors = own.Ancestors
	refusal.NoMaster = own.NoMaster
}

// haltIfSuperseded takes the refusal of another cell's replica. A restored cell with no master
// does not count: it may be a remnant of a restore that was given up in favour of this cell.
func (r *Replica) haltIfSuperseded(at string, other *pb.Welcome) {
	if other.NoMaster || !address.Supersedes(other, r.lineage.Load()) {
		return
	}
	cause := fmt.Errorf("this cell has been restored as %q, which serves at %s", other.Cell, at)
	r.inputs.postUrgent(func(now clock.Instant) { r.node.Halt(now, cause) })
}
