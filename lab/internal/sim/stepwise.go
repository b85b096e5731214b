package sim

// In the seeds between StepwiseSeeds and VouchingSeeds, voters come and go one at a time, because the cell is founded with four.

import (
	"slices"
	"strings"
)

// StepwiseSeeds is the seed after which voters change one at a time, but for those of liveness.go.
const StepwiseSeeds = 250_000_000

// forStepwise makes the settings those of a stepwise seed.
func (s settings) forStepwise() settings {
	s.stepwise = true
	s.replicas, s.founders = 4, 4
	return s
}

// promotesOne reports whether a learner among these members becomes a voter by itself.
func (w *world) promotesOne(members membership) bool {
	return members.voters()%2 == 0
}

// mayHaveVoters reports whether a change may leave so many.
func (w *world) mayHaveVoters(voters int) bool {
	return voters%2 == 1 || voters == w.settings.founders
}

// fewestVoters is how far the operator goes down. If he is careless he removes before he adds.
func (w *world) fewestVoters() int {
	if w.settings.operatorMistakes {
		return max(w.settings.replicas-1, 1)
	}
	return w.settings.replicas
}

// halfAreBad is needsRestore for an even number of voters, half of whom may be bad. But if they have lost their data,
// or one has since been removed and is gone, or those voters need proofs, the other half are no majority.
func (rp *repairer) halfAreBad() bool {
	stuck := func(r *replica, members membership) bool {
		lost := strings.Contains(r.status.Detail, "too many disks have lost data")
		lacksMajority := func(each membership) bool { return each.count(rp.isSound) < each.majority() }
		return (lost || rp.awaitsRemoved(r, members)) && slices.ContainsFunc(r.memberships(), lacksMajority)
	}
	lacksProofs := func(r *replica, members membership) bool {
		advised := strings.Contains(r.status.Detail, "if half of the disks may be old ones")
		return advised && r.needsProofs() && 2*members.count(rp.isSound) == members.voters()
	}
	return rp.anyReplica(func(r *replica) bool {
		return rp.isCurrent(r) && slices.ContainsFunc(r.memberships(), func(members membership) bool { return stuck(r, members) || lacksProofs(r, members) })
	})
}
