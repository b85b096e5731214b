package consensus

import (
	"slices"

	"github.com/tallowmere/bastion/internal/clock"
)

// The rule for images that are made while a cell grows on the operator's word (P13).
//
// The word covers the images that exist when it is given. But the learners then take time to catch up, and if the
// present voters are too few to overlap those to come, any image from that time could elect a second master.
//
// So the word takes effect by an entry of its own: a stamp that announces the learners (history.go). Later stamps repeat that,
// in any term, while the voters are too few. A later image needs the learners' answers, which they refuse once they vote,
// and it expires, even a sole voter's. Learners for which no word was given are not announced, so nobody waits for them.
//
// The word lapses, and must be given again, if a voter is suspended meanwhile, since images from before that were not under
// this rule. So it does if a suspended one returns, since the change could then commit with no learner. model/identity checks the rule, with -growing.

// isOutgrownBy reports whether some of p's learners can be promoted only on the word about its own voters' images.
func (p Position) isOutgrownBy(learners []uint64) bool {
	isOther := func(m Member) bool { return !slices.Contains(learners, m.ID) }
	promoted := p.members.promotable(slices.DeleteFunc(slices.Clone(p.members), isOther).learners())
	if promoted == nil || !p.history.begun {
		return false
	}
	isSole := p.members.voters() == 1                                                           // mutant:growth-isSole
	return isSole || !p.present().overlaps(p.members.promote(promoted...), p.founding.declared) // mutant:growth-outgrowsVoters
}

// takeWord announces the learners among some members, if the word is given and they need it. The caller must drain raft.
func (ld *leader) takeWord(now clock.Instant, members membership, images Images) error {
	var learners []uint64
	for _, m := range members {
		if m.Learner {
			learners = append(learners, m.ID)
		}
	}
	next := ld.log.position
	next.members = members
	isNew := func(id uint64) bool { return !slices.Contains(ld.log.electorate.growers(), id) }
	if images != ImagesDestroyed || !ld.keepsHistory() || !next.isOutgrownBy(learners) || !slices.ContainsFunc(learners, isNew) {
		return nil
	}
	if !ld.stamp(now, learners, false) { // mutant:growth-takeWord
		return ErrBusy
	}
	return nil
}

// growers returns the learners that were announced on the word, for as long as every stamp must name them.
func (e *electorate) growers() []uint64 {
	if !e.isOutgrown {
		return nil
	}
	return e.history.joining
}

// Peers returns the applied members, and then any announced learner whose addition is not applied.
// After a power cut, that addition may not commit again without the learner's own answer.
func (n *Node) Peers() []Member { return n.log.peers() }

func (l *raftLog) peers() membership {
	members := l.position.members
	for _, m := range l.electorate.joining() {
		if members.find(m.Name) < 0 {
			members = append(slices.Clip(members), m)
		}
	}
	return members
}

// owesWithdrawal reports whether the log announces learners for no growth. The leader must have no change under way.
func (ld *leader) owesWithdrawal() bool {
	return len(ld.log.electorate.history.joining) > 0 && !ld.log.electorate.isOutgrown
}

// WordHasLapsed reports whether the word for a growth, given when the log had been applied up to an index, no longer suffices.
// A return leaves a past that lacks its voter. The restart of a voter that some past lacks looks just the same.
func (n *Node) WordHasLapsed(givenAt uint64) bool {
	return slices.ContainsFunc(n.log.electorate.voters(), func(m Member) bool {
		last := n.log.electorate.admissions[m.ID]
		mayHaveReturned := slices.ContainsFunc(n.log.electorate.history.pasts, func(p past) bool { return !slices.Contains(p.voters, m.ID) })
		return last.index > givenAt && (last.isSuspension() || mayHaveReturned) // mutant:growth-WordHasLapsed
	})
}
