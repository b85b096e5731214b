package consensus

import "slices"

// The rule for images that are made while a cell grows on the operator's word (P13).
//
// The word covers the images that exist when it is given. But the learners then take time to catch up, and if the
// present voters are too few to overlap those to come, any image from that time could elect a second master.
//
// So in such a log the learners count as announced (history.go), from the entry that adds the last of them. That entry takes
// the word. A later image needs the learners' answers, which they refuse once they vote, and it expires, even a sole voter's.
//
// The word lapses, and must be given again, if a voter is suspended meanwhile, since images from before that were not under
// this rule. So it does if a suspended one returns, since the change could then commit with no learner. model/identity checks the rule, with -growing.

// outgrowsVoters reports whether p has learners that can be promoted only on the word about its own voters' images.
func (p Position) outgrowsVoters() bool {
	promoted := p.members.promotable(p.members.learners())
	if promoted == nil || !p.history.begun {
		return false
	}
	isSole := p.members.voters() == 1                                                           // mutant:growth-isSole
	return isSole || !p.present().overlaps(p.members.promote(promoted...), p.founding.declared) // mutant:growth-outgrowsVoters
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
