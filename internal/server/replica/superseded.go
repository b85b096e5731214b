package replica

// A restore cannot see an old cell that is down. If that returns, both would grant the same locks (P2). But the new
// cell usually keeps some of the old one's addresses, so the old replicas meet it there when they call their peers, and halt.
// If it is they who answer there, it tells them when it calls its own peers. It calls them at the other addresses: see former.go.
// If the members' host names have been moved to it, the old replicas find it by those: see names.go.

import (
	"fmt"

	"github.com/tallowmere/bastion/internal/address"
	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// publishLineage tells the other goroutines which cell this is, which it was restored from, and whether it has a master.
func (r *Replica) publishLineage(now clock.Instant) {
	r.lineage.Store(r.withHeardAncestors(r.node.Lineage(now)))
}

// addLineage lets a peer that is being refused tell whether this cell has taken the place of its own.
func (r *Replica) addLineage(refusal *pb.Welcome) {
	own := r.lineage.Load()
	refusal.Ancestors = own.Ancestors
	refusal.NoMaster = own.NoMaster
}

// compareLineages takes the refusal of a call to a member's address. Either cell may have taken the other's place.
func (r *Replica) compareLineages(addr string, other *pb.Welcome) {
	r.haltIfSuperseded(addr, other)
	if address.Supersedes(r.lineage.Load(), other) {
		r.tellOfRestore(addr)
	}
}

// tellOfRestore lets whoever is at a member's address see that this cell is a restoration, if it is one and has a master.
func (r *Replica) tellOfRestore(addr string) {
	if own := r.lineage.Load(); len(own.Ancestors) > 0 && !own.NoMaster {
		_, _ = r.showLineage(addr, addr, own) // the next call to that member repeats it
	}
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
