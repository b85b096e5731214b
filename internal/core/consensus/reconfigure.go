package consensus

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tallowmere/bastion/internal/clock"
)

// AddMember proposes a new replica, which should be started with an empty disk.
// It gets an id of its own, even if its name has been used before.
// It is refused if the promotion that would follow is not allowed (announce.go).
// It joins as a learner: voters.go says when it becomes a voter. The operator's word is not kept, since
// it may lapse (growth.go). A promotion that takes it is made by a call that finds the learners ready.
// A nil error means only that the change is proposed, or already made: it shows
// in Members when it commits, and may be asked for again if the master changes.
func (n *Node) AddMember(now clock.Instant, name, addr string, images Images) error {
	return n.addMember(now, Member{Name: name, Addr: addr}, images)
}

func (n *Node) addMember(now clock.Instant, m Member, images Images) error {
	if err := n.leader.mayChangeMembers(now); err != nil {
		return err
	}
	members := n.log.position.members
	if i := members.find(m.Name); i >= 0 && members[i].Addr == m.Addr {
		if d, refused := n.refusals.recent(now)[m.Name]; refused && !n.leader.tracker.answers(now, n.leader.tracker.followers[m.Name]) {
			return errors.New(d.reason)
		}
		if n.leader.promoteLearners(now, images) {
			n.drain(now)
			return nil
		}
		if err := n.leader.checkLaterPromotion(now, members, images); err != nil {
			return err
		}
		defer n.drain(now)
		return n.leader.takeWord(now, members, images)
	}
	if err := n.leader.checkRoomForMember(); err != nil {
		return err
	}
	members = append(slices.Clone(members), Member{Name: m.Name, Addr: m.Addr, ID: n.rand.Uint64() | 1, Learner: true, Replaces: m.Replaces}) // mutant:identity-AddMember
	slices.SortFunc(members, func(a, b Member) int { return strings.Compare(a.Name, b.Name) })
	if err := members.check(); err != nil {
		return err
	}
	if err := n.leader.checkLaterPromotion(now, members, images); err != nil {
		return err
	}
	defer n.drain(now)
	if err := n.leader.takeWord(now, members, images); err != nil { // first, so that no log has the learner without it
		return err
	}
	return n.leader.changeMembers(now, members, ImagesMayExist)
}

// ErrMasterLeaves is returned for a removal that the next master must propose: hand over to a voter that stays.
var ErrMasterLeaves = errors.New("the master is to be removed: hand the mastership over first")

// RemoveMember proposes that a replica leave the cell, or two together. A learner takes
// a voter's place if the odd-voters rule calls for that (voters.go). A nil error means
// what it does for AddMember. It refuses a change that would stop the cell.
func (n *Node) RemoveMember(now clock.Instant, images Images, names ...string) error {
	if err := n.leader.mayChangeMembers(now); err != nil {
		return err
	}
	present := n.log.position.members
	if len(present.without(names...)) == len(present) {
		return nil
	}
	members, err := n.leader.membersAfterRemoval(now, names)
	if err != nil {
		return err
	}
	if err := n.leader.checkRemoval(now, names, members); err != nil {
		return err
	}
	if err := n.leader.checkOverlap(now, members, images); err != nil {
		return err
	}
	if slices.Contains(names, n.cfg.Name) && present.voters() > 1 {
		return ErrMasterLeaves // a sole voter has nobody to hand over to, so it steps down once it has been swapped out
	}
	return n.changeMembers(now, members, images)
}

// ErrVoterIsSilent is returned when a sound voter can be removed once a silent one has answered, or has been replaced.
var ErrVoterIsSilent = errors.New("a sound voter cannot leave beside a silent one, whose state may be in doubt: start or replace that one first")

// checkRemoval returns an error if the members that remain might not be able to serve.
func (ld *leader) checkRemoval(now clock.Instant, names []string, remaining membership) error {
	return ld.checkLeavers(now, names, ld.tracker.spare(now, remaining) < 0)
}

// checkLeavers is checkRemoval for a caller that knows whether too few would remain.
//
// No sound voter may leave while one in doubt stays, even if the rest are a majority. They may be
// copies, which together weigh no more in an audit than the one wrong state, so that all would fall into doubt (V4).
// That also keeps a master that leaves from handing over to a voter in doubt, which would hand back.
//
// Only a voter itself knows of its doubt, so one that is silent may come back with one. A voter that is silent, full or in doubt may always leave.
// One that only lags counts as sound here, since its state is still right.
func (ld *leader) checkLeavers(now clock.Instant, names []string, tooFew bool) error {
	t, isNew := &ld.tracker, now.Sub(ld.began) < ld.cfg.ElectionTimeout
	soundLeaves, inDoubt, silent := slices.Contains(names, ld.cfg.Name), "", ""
	for _, f := range t.sorted() {
		switch {
		case !ld.log.position.members.isVoter(f.name):
		case slices.Contains(names, f.name):
			soundLeaves = soundLeaves || t.answers(now, f) && !f.inDoubt && !f.backlogged
		case f.inDoubt: // even if it has fallen silent, since it may come back
			inDoubt = f.name
		case !f.reported || !t.answers(now, f):
			silent = f.name
		}
	}
	leaving := strings.Join(names, " and ")
	switch {
	case isNew && (tooFew || inDoubt != "" || soundLeaves && silent != ""):
		return ErrBusy // it may not have heard from them all yet
	case tooFew:
		return fmt.Errorf("without %s too few replicas would be up and proven, with room on their disks: bring the others back first", leaving)
	case soundLeaves && inDoubt != "":
		return fmt.Errorf("the state of %s is in doubt, and without %s the others might not outweigh it: repair or replace %[1]s first", inDoubt, leaving)
	case soundLeaves && silent != "":
		return fmt.Errorf("%s does not answer: %w", silent, ErrVoterIsSilent)
	}
	return nil
}

// MoveMembers proposes new addresses for the members named. A nil error means what it does for AddMember.
func (n *Node) MoveMembers(now clock.Instant, addrs map[string]string) error {
	if err := n.leader.mayChangeMembers(now); err != nil {
		return err
	}
	members, taken := slices.Clone(n.log.position.members), slices.Sorted(maps.Values(addrs))
	for i, m := range members {
		if slices.Contains(taken, m.Addr) { // by another, so it is not there
			m.Addr = fmt.Sprintf("member-%x.invalid:1", m.ID)
		}
		members[i].Addr = cmp.Or(addrs[m.Name], m.Addr)
	}
	return n.changeMembers(now, members, ImagesMayExist)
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

func (n *Node) changeMembers(now clock.Instant, members membership, images Images) error {
	if err := n.leader.changeMembers(now, members, images); err != nil {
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

// mayChangeMembers allows one change at a time, so that whoever counts in a membership without
// the one before it knows that a quorum of that one has the change. A nil leader allows none.
func (ld *leader) mayChangeMembers(now clock.Instant) error {
	switch {
	case !ld.serving(now):
		return ErrNotMaster
	case ld.isChangingMembers() || ld.log.backlogged():
		return ErrBusy
	}
	return nil
}

func (ld *leader) isChangingMembers() bool {
	return ld.change != nil || ld.log.position.Index < ld.changed
}

// proposeMembers proposes a new membership. If it succeeds the caller must drain raft,
// so that the change is in the electorate before anything more is counted.
func (ld *leader) proposeMembers(now clock.Instant, members membership) error {
	if err := members.check(); err != nil {
		return err
	}
	change := encodeMembership(ld.raft.self.term, members)
	if err := ld.log.position.Check(); err != nil { // mutant:V4-proposeMembers
		return err
	}
	if ld.raft.ProposeConfChange(change) != nil {
		return ErrBusy
	}
	ld.proposed(now)
	ld.changed = ld.last
	return nil
}

// promoteLearners makes voters of the learners whose time has come. If the leader is busy, a later
// tick tries again. If it reports true, the caller must drain raft, as after proposeMembers.
func (ld *leader) promoteLearners(now clock.Instant, images Images) (proposed bool) {
	names := ld.learnersToPromote(now)
	if len(names) == 0 || ld.mayChangeMembers(now) != nil {
		return false
	}
	return ld.changeMembers(now, ld.log.position.members.promote(names...), images) == nil
}

// checkLaterPromotion returns an error if the learners among some members could not be promoted once they have caught up.
func (ld *leader) checkLaterPromotion(now clock.Instant, members membership, images Images) error {
	promoted := members.promotable(members.learners())
	if promoted == nil {
		return nil
	}
	return ld.checkOverlap(now, members.promote(promoted...), images)
}

// checkPromotion returns an error if learners that have caught up can be promoted only on the operator's word.
func (ld *leader) checkPromotion(now clock.Instant) error {
	if ld.mayChangeMembers(now) != nil {
		return nil
	}
	err := ld.checkOverlap(now, ld.log.position.members.promote(ld.learnersToPromote(now)...), ImagesMayExist)
	if errors.Is(err, ErrBusy) || errors.Is(err, ErrVoterIsNeeded) {
		return nil
	}
	return err
}
