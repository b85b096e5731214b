package node

import (
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/consensus"
	"github.com/tallowmere/bastion/internal/core/master"
	"github.com/tallowmere/bastion/internal/core/state"
)

// Metrics are a snapshot of a node, for metrics.
type Metrics struct {
	Term         uint64
	ElectionsWon uint64 // times that it has become master
	Master       bool   // whether it is now
	Size         state.Size
	// The commands that were installed as they were planned, and those that were decided while readers stood still.
	Planned, Unplanned uint64
	Cap                state.Footprint // that a majority of the voters have room for
	Stats              master.Stats    // of all its terms as master
	Backlog            master.Backlog
	SessionPools       state.Footprint // zero unless it is master

	Disagreements uint64 // audits in which it received a hash other than its own
	UnreadFiles   int    // see state/unread.go
	AwaitsVouch   bool   // see consensus.Status

	Succession consensus.Succession
	RoundTrips map[string]time.Duration // to the other replicas, by name
}

// Metrics takes constant time.
func (n *Node) Metrics(now clock.Instant) Metrics {
	status := n.consensus.Status(now)
	v := Metrics{Term: status.Term, ElectionsWon: n.electionsWon, Size: n.state.Size(), Stats: n.masterStats, Disagreements: n.audits.disagreements}
	v.Planned, v.Unplanned = n.state.Planned()
	v.AwaitsVouch = status.AwaitsVouch && n.halted == nil
	v.UnreadFiles = n.state.Contents.CountUnread()
	v.Succession, v.RoundTrips = status.Succession, n.consensus.RoundTrips(now)
	v.Cap = n.state.FileCap(n.spaces.ofCell(n.consensus, n.state).Cap)
	if n.master != nil {
		v.Master, v.Backlog = true, n.master.Backlog()
		v.SessionPools.Memory, v.SessionPools.Disk = n.master.SessionPools()
	}
	return v
}
