package consensus

// A replacement is an addition and then a removal. If the removal were refused, the learner would stay,
// and be promoted together with the next one (voters.go). So the whole of it is judged before the addition.

import (
	"fmt"
	"slices"

	"github.com/tallowmere/bastion/internal/clock"
)

// ReplacesVersion is the first cell version whose members may say whom they replace.
const ReplacesVersion = 7

// CheckReplacement returns an error unless the replica called name could take the place of the member called old, once it has caught up.
func (n *Node) CheckReplacement(now clock.Instant, old, name string, images Images) error {
	if err := n.leader.mayChangeMembers(now); err != nil {
		return err
	}
	present := n.log.position.members
	if present.isVoter(name) {
		mayBeNewcomer := func(m Member) bool {
			return m.Name == name && m.ID != founderID(name) && (m.Replaces == old || m.Replaces == "")
		}
		if slices.ContainsFunc(present, mayBeNewcomer) && present.voters() == n.log.position.founding.founders()+1 {
			return nil // in a cell that was founded with an even number, a newcomer votes at once
		}
		return fmt.Errorf("%s votes already, so it cannot take the place of %s: name a new replica, or use 'bastion member remove'", name, old)
	}
	if others := present.without(name).learners(); len(others) > 0 {
		return fmt.Errorf("%s has been added and has no vote yet, and with a second such replica the cell would grow: "+
			"first give %[1]s a voter's place, or remove it", others[0])
	}
	if !present.hasOddVoters() && present.voters() != n.log.position.founding.founders() {
		return fmt.Errorf("the cell has been left with %d voters: add or remove one first", present.voters())
	}
	if err := n.leader.checkLeavers(now, []string{old}, false); err != nil {
		return err
	}
	return n.leader.checkOverlap(now, append(present.without(old, name), Member{Name: name}), images)
}

// AddReplacement is AddMember, but the new member also keeps the name of the one that it is to replace.
func (n *Node) AddReplacement(now clock.Instant, old, name, addr string, images Images) error {
	if err := n.leader.mayChangeMembers(now); err != nil {
		return err
	}
	members := slices.Clone(n.log.position.members)
	i := slices.IndexFunc(members, func(m Member) bool { return m.Name == name && m.Addr == addr })
	if i < 0 || !members[i].Learner || members[i].Replaces == old {
		return n.addMember(now, Member{Name: name, Addr: addr, Replaces: old}, images)
	}
	members[i].Replaces = old
	return n.changeMembers(now, members, ImagesMayExist)
}
