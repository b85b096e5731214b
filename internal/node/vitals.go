package node

import (
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/consensus"
	"github.com/tallowmere/bastion/internal/master"
	"github.com/tallowmere/bastion/internal/state"
)

// Vitals are a snapshot of a node, for metrics.
type Vitals struct {
	Term    uint64
	Offices uint64 // times that it has become master
	Master  bool   // whether it is now
	Size    state.Size
	Cap     state.Footprint // that a majority of the voters have room for
	Tally   master.Tally    // of all its times in office
	Backlog master.Backlog

	Disagreements uint64 // audits in which it received a hash other than its own
	AwaitsVouch   bool   // see consensus.Status

	Succession consensus.Succession
	RoundTrips map[string]time.Duration // to the other replicas, by name
}

// Vitals takes constant time.
func (n *Node) Vitals(now clock.Instant) Vitals {
	status := n.consensus.Status(now)
	v := Vitals{Term: status.Term, Offices: n.offices, Size: n.state.Size(), Tally: n.tally, Disagreements: n.audits.disagreements}
	v.AwaitsVouch = status.AwaitsVouch && n.halted == nil
	v.Succession, v.RoundTrips = n.consensus.Succession(), n.consensus.RoundTrips(now)
	v.Cap = n.cellSpace().Cap
	if n.master != nil {
		v.Master, v.Backlog = true, n.master.Backlog()
	}
	return v
}
