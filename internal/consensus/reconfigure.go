package consensus

import (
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
// It joins as a learner, and the master makes it a voter once it has caught up.
// A nil error means only that the change is proposed, or already made: it shows
// in Members when it commits, and may be asked for again if the master changes.
func (n *Node) AddMember(now clock.Instant, name, addr string) error {
	if err := n.mayChangeMembers(now); err != nil {
		return err
	}
	members := n.position.members
	if i := members.find(name); i >= 0 && members[i].Addr == addr {
		return nil
	}
	members = append(slices.Clone(members), Member{Name: name, Addr: addr, Learner: true})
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

// promoteLearner makes a voter of a learner that is ready. Until its disk says
// that it is no longer lost, a crash would leave us with a voter that cannot vote.
func (n *Node) promoteLearner(now clock.Instant) {
	for i, m := range n.position.members {
		if f := n.master.followers[m.Name]; m.Learner && f.proven && n.mayChangeMembers(now) == nil && n.keepsUp(now, f) {
			members := slices.Clone(n.position.members)
			members[i].Learner = false
			_ = n.proposeMembers(now, members) // if the master is busy, a later tick tries again
		}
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
	return nil
}

// adoptMembers acts on the membership that has just been applied.
func (n *Node) adoptMembers(now clock.Instant) {
	n.notice("members are now %v", n.position.members)
	// Should the whole cell restart, it must not wait for a replica that has left.
	n.out.Flush = true
	if n.master != nil {
		n.trackMembers(now)
	}
	n.configureRaft()
	n.observe(now)
}

// trackMembers gives the master one follower for each other member.
func (n *Node) trackMembers(now clock.Instant) {
	members, followers := n.position.members, n.master.followers
	maps.DeleteFunc(followers, func(name string, _ *follower) bool { return members.find(name) < 0 })
	for _, m := range members {
		if followers[m.Name] == nil && m.Name != n.cfg.Name {
			followers[m.Name] = &follower{name: m.Name, heard: now}
		}
	}
}

// wantedConf returns the configuration that our raft should have. It is the
// membership, except that on a master each benched voter is a learner, and a
// stand-in that never answers keeps its place so that the quorum is no smaller.
func (n *Node) wantedConf() *raftpb.ConfState {
	conf := n.position.members.confState()
	if n.master == nil {
		return conf
	}
	for _, f := range n.followers() {
		if i := slices.Index(conf.Voters, idOf(f.name)); i >= 0 && f.benched {
			conf.Learners = append(conf.Learners, conf.Voters[i])
			conf.Voters[i] = standIn(conf.Voters[i])
		}
	}
	return conf
}

// configureRaft brings raft to wantedConf. Raft may commit after each step, so
// voters are added before any is taken away.
func (n *Node) configureRaft() {
	want := n.wantedConf()
	var voters, learners []uint64
	n.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		if p.IsLearner {
			learners = append(learners, id)
		} else {
			voters = append(voters, id)
		}
	})
	change := func(how raftpb.ConfChangeType, ids, except []uint64) {
		for _, id := range ids {
			if !slices.Contains(except, id) {
				n.changeRaft(how, id)
			}
		}
	}
	change(raftpb.ConfChangeAddNode, want.Voters, voters)
	change(raftpb.ConfChangeAddLearnerNode, want.Learners, learners)
	change(raftpb.ConfChangeRemoveNode, slices.Concat(voters, learners), slices.Concat(want.Voters, want.Learners))
}

func (n *Node) changeRaft(how raftpb.ConfChangeType, id uint64) {
	n.raft.ApplyConfChange(&raftpb.ConfChange{Type: &how, NodeId: &id})
}
