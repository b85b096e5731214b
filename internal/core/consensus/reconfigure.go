package consensus

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tallowmere/bastion/internal/clock"
)

// AddMember proposes a new replica, which should be started with an empty disk.
// It gets an id of its own, even if its name has been used before.
// It is refused if the cell would then be larger than its limit allows (limit.go).
// It joins as a learner, and the master makes it a voter once it has caught up.
// A nil error means only that the change is proposed, or already made: it shows
// in Members when it commits, and may be asked for again if the master changes.
func (n *Node) AddMember(now clock.Instant, name, addr string) error {
	if err := n.leader.mayChangeMembers(now); err != nil {
		return err
	}
	members := n.log.position.members
	if i := members.find(name); i >= 0 && members[i].Addr == addr {
		if d, refused := n.refusals.recent(now)[name]; refused && !n.leader.tracker.answers(now, n.leader.tracker.followers[name]) {
			return errors.New(d.reason)
		}
		return nil
	}
	if err := n.log.position.checkRoomForMember(); err != nil {
		return err
	}
	members = append(slices.Clone(members), Member{Name: name, Addr: addr, ID: n.rand.Uint64() | 1, Learner: true})
	slices.SortFunc(members, func(a, b Member) int { return strings.Compare(a.Name, b.Name) })
	return n.proposeMembers(now, members)
}

// RemoveMember proposes that a replica leave the cell. A nil error means what
// it does for AddMember. It refuses a change that would stop the cell.
func (n *Node) RemoveMember(now clock.Instant, name string) error {
	if err := n.leader.mayChangeMembers(now); err != nil {
		return err
	}
	if name == n.cfg.Name {
		return fmt.Errorf("%q is the master: hand the mastership over first", name)
	}
	i := n.log.position.members.find(name)
	if i < 0 {
		return nil
	}
	members := slices.Delete(slices.Clone(n.log.position.members), i, i+1)
	if n.leader.tracker.spare(now, members) < 0 {
		return fmt.Errorf("without %q too few replicas would be up and proven: bring the others back first", name)
	}
	return n.proposeMembers(now, members)
}

// MoveMembers proposes new addresses for the members named. A nil error means what it does for AddMember.
func (n *Node) MoveMembers(now clock.Instant, addrs map[string]string) error {
	if err := n.leader.mayChangeMembers(now); err != nil {
		return err
	}
	members := slices.Clone(n.log.position.members)
	for i, m := range members {
		members[i].Addr = cmp.Or(addrs[m.Name], m.Addr)
	}
	return n.proposeMembers(now, members)
}

// MembersAreDurable reports whether this master's last change of membership is in the flushed stores of a majority
// of the voters. Only the stores record that it was committed, so until then a cell that restarts may wait for the old voters.
func (n *Node) MembersAreDurable() bool {
	if n.leader == nil {
		return false
	}
	members, flushed := n.log.position.members, 0
	if n.log.membersFlushed() >= n.leader.changed {
		flushed++
	}
	for _, f := range n.leader.tracker.followers {
		if members.isVoter(f.name) && f.membersFlushed >= n.leader.changed {
			flushed++
		}
	}
	return flushed >= members.majority()
}

func (n *Node) proposeMembers(now clock.Instant, members membership) error {
	if err := n.leader.proposeMembers(now, members); err != nil {
		return err
	}
	n.drain(now)
	return nil
}

// adoptMembers acts on the membership that has just been applied.
func (n *Node) adoptMembers(now clock.Instant) {
	n.out.notice("members are now %v", n.log.position.members)
	// Should the whole cell restart, it must not wait for a replica that has left.
	n.out.Flush = true
	n.log.updateElectorate()
	n.raft.configure()
	switch {
	case n.leader == nil:
	case !n.log.electorate.isVoter(n.self.identity.member):
		n.stepDown(now, n.leader.tracker.successor(now, ""), departure{reason: "it has been removed from the cell"})
	default:
		n.leader.tracker.trackMembers(now)
		n.advanceCommit(now) // the old membership is no longer needed
	}
}

// mayChangeMembers allows one change at a time, so that the majorities of any
// two memberships in use overlap. A nil leader allows none.
func (ld *leader) mayChangeMembers(now clock.Instant) error {
	switch {
	case !ld.serving(now):
		return ErrNotMaster
	case ld.log.position.Index < ld.changed || ld.log.backlogged():
		return ErrBusy
	}
	return nil
}

// proposeMembers proposes a new membership. If it succeeds the caller must drain raft,
// so that the change is in the electorate before anything more is counted.
func (ld *leader) proposeMembers(now clock.Instant, members membership) error {
	if err := members.check(); err != nil {
		return err
	}
	if ld.raft.ProposeConfChange(encodeMembership(ld.raft.self.term, members)) != nil {
		return ErrBusy
	}
	ld.proposed(now)
	ld.changed = ld.last
	return nil
}

// promoteLearner makes a voter of a learner that is ready. Until its disk says
// that it is no longer lost, a crash would leave us with a voter that cannot vote.
// If it reports true, the caller must drain raft, as after proposeMembers.
func (ld *leader) promoteLearner(now clock.Instant) (proposed bool) {
	for i, m := range ld.log.position.members {
		f := ld.tracker.followers[m.Name]
		if !m.Learner || f == nil || f.state != proven || ld.mayChangeMembers(now) != nil || !ld.tracker.keepsUp(now, f) {
			continue
		}
		members := slices.Clone(ld.log.position.members)
		members[i].Learner = false
		if ld.proposeMembers(now, members) == nil { // if the leader is busy, a later tick tries again
			return true
		}
	}
	return false
}
