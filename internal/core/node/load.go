package node

import (
	"time"

	"github.com/tallowmere/bastion/internal/clock"
)

// A Load is how hard the process has worked in a period.
type Load struct {
	Period  time.Duration
	Loop    time.Duration // for which the node's caller was not waiting for input
	CPU     time.Duration // that all its threads used
	Threads int           // that may run at once
}

// isSaturated reports whether the loop had no time to spare.
func (l Load) isSaturated() bool { return l.Loop > l.Period-l.Period/20 }

// isBusy tells a process that is slow for its own work from one that is kept from running.
func (l Load) isBusy() bool { return 2*l.CPU > l.Period*time.Duration(l.Threads) }

// NoteLoad takes the load of a period that ends now.
func (n *Node) NoteLoad(now clock.Instant, l Load) {
	if l.isBusy() {
		n.consensus.Busy(now, l.Period)
	}
	if l.isSaturated() && l.CPU >= l.Period {
		n.consensus.Saturated(now, l.Period)
	}
	if n.master != nil {
		n.master.NoteLoad(l.Period, l.isSaturated())
	}
}

// Paused says that the whole process has just been kept from running: see consensus.Paused.
func (n *Node) Paused(gap time.Duration) { n.consensus.Paused(gap) }
