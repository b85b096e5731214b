package sim

// In the seeds between VouchingSeeds and SmallPoolSeeds, if the operator is careless, processes start away from
// their witnesses, and half of the cells require proof. Status must then ask for each vouch that is needed.
// No disk comes back to a witness that it has left: model/identity has that.

import (
	"slices"

	"github.com/tallowmere/bastion/internal/core/consensus"
	"github.com/tallowmere/bastion/internal/core/node"
)

// VouchingSeeds is the seed after which replicas are stranded, and cells require proof.
const VouchingSeeds = 500_000_000

// needsProofs reports whether r's log has members who may not elect on the answers of every voter.
func (r *replica) needsProofs() bool {
	isWithinLimit := func(members membership) bool { return members.majority() <= r.settings.founders/2 }
	return r.settings.requireProof || r.memberHistory.stamp == firstDay && slices.ContainsFunc(r.memberships(), isWithinLimit)
}

// isFoundedUndated reports whether the cell begins below version 4. Its logs count as expired until they have a stamp.
func (s *settings) isFoundedUndated() bool {
	return s.firstVersion != 0 && s.firstVersion < node.HistoryVersion
}

// maybeLeaveWitness may give a process that is starting a new witness, as a new container would.
// It reports whether an earlier one may still hold a proof.
func (r *replica) maybeLeaveWitness() bool {
	if m := &r.memory; r.settings.strands && r.phase == stormy && m.record != nil && r.chance(0.4) {
		r.reach(Stranded)
		m.record, m.leftRecord = new(consensus.PrivateMemory), true
	}
	return r.memory.leftRecord
}

func (w *world) hasStranded() bool {
	return slices.ContainsFunc(w.replicas, func(r *replica) bool { return r.up && r.memory.leftRecord })
}

// vouchThroughTheStorm lets a cell that requires proof, or has no stamp, start, and start again.
func (f *mistakes) vouchThroughTheStorm() {
	if !f.world.settings.strands && !f.world.settings.isFoundedUndated() || f.now >= f.world.settings.storm {
		return
	}
	if f.world.master() == nil {
		f.operator.vouchAsAsked()
	}
	f.after(f.upTo(600*ms), f.vouchThroughTheStorm)
}
