package master

import (
	"sync/atomic"

	"github.com/tallowmere/bastion/internal/clock"
)

// A Door leads to whichever Master a replica has, so that batches need not pass through its coordinator. It is safe for concurrent use.
type Door struct {
	master      atomic.Pointer[Master]
	dropsLeases atomic.Bool
}

// LeadTo takes the replica's master, or nil.
func (d *Door) LeadTo(m *Master) {
	d.dropsLeases.Store(false)
	d.master.Store(m)
}

// DropLeases says whether batches that have no calls are to be dropped, since no more renewals can be held.
func (d *Door) DropLeases(drops bool) { d.dropsLeases.Store(drops) }

// Admits reports whether there is a master for a batch.
func (d *Door) Admits(up Screened) bool {
	return d.master.Load() != nil && (up.IsBulk() || !d.dropsLeases.Load())
}

// Deliver is the master's. A batch that the door does not admit counts as taken.
func (d *Door) Deliver(at clock.Instant, from LinkID, up Screened) (isTaken bool) {
	m := d.master.Load()
	return m == nil || !d.Admits(up) || m.Deliver(at, from, up)
}
