package node

// What the history (internal/server/history) asks of a node. The events themselves go out with each Save.

import (
	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/consensus"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

// ProposeAct is the master's.
func (n *Node) ProposeAct(now clock.Instant, act *pb.Act) *pb.Error {
	if !n.serving(now) {
		return pb.Errorf(pb.Code_OVERLOADED, "%v", consensus.ErrNotMaster)
	}
	return n.master.ProposeAct(now, act)
}

// TakesActs reports whether this is the master, and is serving.
func (n *Node) TakesActs(now clock.Instant) bool { return n.serving(now) }

// SaveSoon ends the wait for the next Save, since somebody wants its events.
func (n *Node) SaveSoon(now clock.Instant) {
	n.saves.saveAt = min(n.saves.saveAt, now.Add(-maxSaveDelay))
	n.saves.lookAt = 0
}

// Guards returns those of some paths for a principal, and the state's revision.
func (n *Node) Guards(paths []string, principal string) (guards []state.Guard, revision uint64) {
	for _, path := range paths {
		guards = append(guards, n.state.GuardOf(path, principal))
	}
	return guards, n.state.Revision()
}

// HasIssued is the state's.
func (n *Node) HasIssued(revision uint64) bool { return n.state.HasIssued(revision) }

// CellVersion is the state's.
func (n *Node) CellVersion() uint32 { return n.state.Version() }

// ActiveVoters returns the names of the members that are neither learners nor suspended.
func (n *Node) ActiveVoters() []string { return n.consensus.Position().ActiveVoterNames() }
