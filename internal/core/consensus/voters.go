package consensus

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tallowmere/bastion/internal/clock"
)

// The odd-voters rule (P10 while the membership changes).
//
// A change needs a quorum of the voters before it and of those after it (quorum.go). If it took three voters
// to two, or added a fourth beside a dead one, a single lost disk would leave no majority, and nobody could
// ever be elected to repair it. To fall back on the old voters is unsafe: the change may have been committed.
//
// So no change leaves an even number of voters. A new member stays a learner until one entry swaps it for the voter
// that it replaces, or promotes it together with a second learner. Voters leave by such a swap, or two in one entry.
// A cell that was founded with an even number, or left so by an earlier release, gains or loses one voter.
//
// There is one exception. A cell that was founded with an even number may lose one voter to return to that number,
// which is how its replacements end. It then bears as many failures as its founders chose.
//
// The rule only limits what a master proposes. Safety rests on the quorums, and not on this.

// ErrLearnerNotReady is returned when a voter can be removed once a learner has caught up.
var ErrLearnerNotReady = errors.New("the replica that is to take its place has not caught up, or cannot serve: " +
	"see 'bastion status', and put it right, or remove it and add another")

// readyLearners returns the names of the learners that may become voters. Until its disk says
// that it is no longer lost, a crash would leave us with a voter that cannot vote. And one that
// is in doubt or stuck could not stand in for the sound voter that it might replace.
func (ld *leader) readyLearners(now clock.Instant) (names []string) {
	for _, m := range ld.log.position.members {
		if f := ld.tracker.followers[m.Name]; m.Learner && f != nil && f.state == proven && f.isFit() && ld.tracker.keepsUp(now, f) { // mutant:rejoin-readyLearners
			names = append(names, m.Name)
		}
	}
	return names
}

// learnersToPromote returns the learners that are to become voters now, with no voter leaving.
func (ld *leader) learnersToPromote(now clock.Instant) []string {
	return ld.log.position.members.promotable(ld.readyLearners(now))
}

// promotable returns as many of some learners as leave an odd number of voters, or nil if they are too few.
func (ms membership) promotable(ready []string) []string {
	count := 1
	if ms.hasOddVoters() {
		count = 2 // mutant:odd-voters-learnersToPromote
	}
	if len(ready) < count {
		return nil
	}
	return ready[:count]
}

// membersAfterRemoval returns the membership that follows the removal of one member, or of two.
func (ld *leader) membersAfterRemoval(now clock.Instant, names []string) (membership, error) {
	members := ld.log.position.members
	rest := members.without(names...)
	switch {
	case len(names) > 2, len(members)-len(rest) != len(names):
		return nil, fmt.Errorf("%q are not one or two different members of the cell; 'bastion status' lists its members", names)
	case rest.hasOddVoters(), rest.voters() == members.voters(): // mutant:odd-voters-membersAfterRemoval
		return rest, nil
	case len(rest) == rest.voters() && rest.voters() == ld.log.position.founding.founders():
		return rest, nil
	case len(names) > 1, len(rest) == rest.voters():
		return nil, fmt.Errorf("that would leave %d voters, and a cell keeps an odd number so that it can survive a lost disk: "+
			"to replace a voter, add the new replica first; to shrink the cell, remove two voters in one command", rest.voters())
	}
	ready := ld.readyLearners(now)
	if len(ready) == 0 {
		return nil, fmt.Errorf("%q cannot be removed yet: %w", names[0], ErrLearnerNotReady)
	}
	return rest.promote(ready[0]), nil
}

// HasJoined reports whether a member that was added has got as far as it will by itself. It is then
// a voter, or a learner that has caught up and waits for a voter to be removed or another learner to come.
func (n *Node) HasJoined(now clock.Instant, name string) bool {
	if n.log.position.members.isVoter(name) {
		return true
	}
	return n.leader.mayChangeMembers(now) == nil && slices.Contains(n.leader.readyLearners(now), name) && n.leader.learnersToPromote(now) == nil
}
