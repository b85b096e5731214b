package consensus

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/tallowmere/bastion/internal/clock"
)

// AddMember proposes a new replica, which should be started with an empty disk.
// It gets an id of its own, even if its name has been used before.
// It joins as a learner, and the master makes it a voter once it has caught up.
// A nil error means only that the change is proposed, or already made: it shows
// in Members when it commits, and may be asked for again if the master changes.
func (n *Node) AddMember(now clock.Instant, name, addr string) error {
	if err := n.mayChangeMembers(now); err != nil {
		return err
	}
	members := n.position.members
	if i := members.find(name); i >= 0 && members[i].Addr == addr {
		if d, refused := n.disputes.recent(now)[name]; refused && !n.answers(now, n.master.followers[name]) {
			return errors.New(d.reason)
		}
		return nil
	}
	members = append(slices.Clone(members), Member{Name: name, Addr: addr, ID: n.rand.Uint64() | 1, Learner: true})
	slices.SortFunc(members, func(a, b Member) int { return strings.Compare(a.Name, b.Name) })
	return n.proposeMembers(now, members)
}

// RemoveMember proposes that a replica leave the cell. A nil error means what
// it does for AddMember. It refuses a change that would stop the cell.
func (n *Node) RemoveMember(now clock.Instant, name string) error {
	if err := n.mayChangeMembers(now); err != nil {
		return err
	}
	if name == n.cfg.Name {
		return fmt.Errorf("%q is the master: hand the mastership over first", name)
	}
	i := n.position.members.find(name)
	if i < 0 {
		return nil
	}
	members := slices.Delete(slices.Clone(n.position.members), i, i+1)
	if !n.couldCommit(now, members) {
		return fmt.Errorf("without %q too few replicas would be up and proven: bring the others back first", name)
	}
	return n.proposeMembers(now, members)
}

// MoveMembers proposes new addresses for the members named. A nil error means what it does for AddMember.
func (n *Node) MoveMembers(now clock.Instant, addrs map[string]string) error {
	if err := n.mayChangeMembers(now); err != nil {
		return err
	}
	members := slices.Clone(n.position.members)
	for i, m := range members {
		members[i].Addr = cmp.Or(addrs[m.Name], m.Addr)
	}
	return n.proposeMembers(now, members)
}

// promoteLearner makes a voter of a learner that is ready. Until its disk says
// that it is no longer lost, a crash would leave us with a voter that cannot vote.
func (n *Node) promoteLearner(now clock.Instant) {
	for i, m := range n.position.members {
		f := n.master.followers[m.Name]
		if !m.Learner || f == nil || f.standing != proven || n.mayChangeMembers(now) != nil || !n.keepsUp(now, f) {
			continue
		}
		members := slices.Clone(n.position.members)
		members[i].Learner = false
		_ = n.proposeMembers(now, members) // if the master is busy, a later tick tries again
	}
}

// mayChangeMembers allows one change at a time, so that the majorities of any
// two memberships in use overlap.
func (n *Node) mayChangeMembers(now clock.Instant) error {
	switch {
	case !n.serving(now):
		return ErrNotMaster
	case n.position.Index < n.master.changed || n.backlogged():
		return ErrBusy
	}
	return nil
}

func (n *Node) couldCommit(now clock.Instant, members membership) bool {
	count := 1
	for _, f := range n.followers() {
		if members.isVoter(f.name) && n.keepsUp(now, f) {
			count++
		}
	}
	return count >= members.majority()
}

func (n *Node) proposeMembers(now clock.Instant, members membership) error {
	if err := members.check(); err != nil {
		return err
	}
	if n.raft.ProposeConfChange(encodeMembership(members)) != nil {
		return ErrBusy
	}
	n.master.proposed(now)
	n.master.changed = n.master.last
	n.drain(now) // so that it is in the electorate before anything more is counted
	return nil
}

// adoptMembers acts on the membership that has just been applied.
func (n *Node) adoptMembers(now clock.Instant) {
	n.notice("members are now %v", n.position.members)
	// Should the whole cell restart, it must not wait for a replica that has left.
	n.out.Flush = true
	n.survey()
	n.configureRaft()
	switch {
	case n.master == nil:
	case !n.electorate.isVoter(n.identity.member):
		n.leaveOffice(now, n.successor(now, ""), departure{reason: "it has been removed from the cell"})
	default:
		n.trackMembers(now)
		n.advanceCommit(now) // the old membership is no longer needed
	}
}

// trackMembers gives the master one follower for each other member.
func (n *Node) trackMembers(now clock.Instant) {
	members, followers := n.position.members, n.master.followers
	maps.DeleteFunc(followers, func(name string, f *follower) bool { return !members.has(name, f.id) })
	for _, m := range members {
		if followers[m.Name] == nil && m.Name != n.cfg.Name {
			followers[m.Name] = &follower{name: m.Name, id: m.ID, heard: now}
		}
	}
}

// raftConf returns the configuration that our raft should have. We count votes
// and copies ourselves (quorum.go), so it is told that we are the only voter,
// and that the other members are learners, to whom a leader sends the log.
func (n *Node) raftConf(members membership) *raftpb.ConfState {
	conf := &raftpb.ConfState{Voters: []uint64{n.id}, AutoLeave: new(false)}
	for _, m := range members {
		if m.Name != n.cfg.Name {
			conf.Learners = append(conf.Learners, idOf(m.Name))
		}
	}
	return conf
}

// configureRaft brings raft to the configuration for the applied membership.
func (n *Node) configureRaft() {
	missing := n.raftConf(n.position.members).Learners
	var gone []uint64
	n.raft.WithProgress(func(id uint64, _ raft.ProgressType, _ tracker.Progress) {
		if i := slices.Index(missing, id); i >= 0 {
			missing = slices.Delete(missing, i, i+1)
		} else if id != n.id {
			gone = append(gone, id)
		}
	})
	for _, id := range gone {
		n.changeRaft(raftpb.ConfChangeRemoveNode, id)
	}
	for _, id := range missing {
		n.changeRaft(raftpb.ConfChangeAddLearnerNode, id)
	}
}

func (n *Node) changeRaft(how raftpb.ConfChangeType, id uint64) {
	n.raft.ApplyConfChange(&raftpb.ConfChange{Type: &how, NodeId: &id})
}
