package sim

import (
	"math"
	"slices"

	"github.com/tallowmere/bastion/internal/core/consensus"
)

// In the seeds between DeclaredSeeds and EmptyDiskSeeds, the cell of history.go is founded with --bad-disks
// (consensus/baddisks.go), and often as a cell of one (consensus/sole.go). The faults keep to the number declared.

// DeclaredSeeds is the seed after which that is so.
const DeclaredSeeds = 160_000_000

// GrewFromOneDeclared is what these seeds must reach.
const GrewFromOneDeclared Path = "growth from one voter, where no disk may be bad"

func (s settings) forDeclaredBadDisks(d rng) settings {
	s.founders = pick(d, 1, 1, s.founders)
	s.badDisks = new(d.rand.IntN(s.founders/2 + 1))
	return s
}

// allowsBad reports whether so many of some members' voters may be bad at once.
func (s settings) allowsBad(bad int, members membership) bool {
	return bad < members.majority() && (s.badDisks == nil || bad <= *s.badDisks)
}

// soleImagesSurvive reports whether the cell has grown from one with no word asked of the operator, who has then destroyed nothing.
func (w *world) soleImagesSurvive() bool {
	return w.settings.badDisks != nil && w.memberHistory.largest > 1 && w.memberHistory.boundByWord == 0
}

// allowsLearner reports whether the declared number would hold of the voters that one more learner leads to.
func (w *world) allowsLearner(members membership, name string) bool {
	return w.settings.badDisks == nil || w.allows(append(slices.Clone(members), consensus.Member{Name: name, ID: math.MaxUint64, Learner: true}))
}
