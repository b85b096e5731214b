package node

import (
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/master"
	"github.com/tallowmere/bastion/internal/pb"
)

// These bound the renewals that pile up while nothing commits. Past either, KeepAlives
// are dropped until the outbox has been emptied. The proxies' windows bound the rest.
const (
	maxHold      = 30 * time.Second
	maxHeldBytes = 32 << 20
)

// An outbox holds what the master has to say until its lease is known to cover
// the moment at which that was decided (L1). Usually it does already.
type outbox struct {
	held   []heldBatch   // oldest first
	newest clock.Instant // when a batch was last put in

	measured, bytes int // so many of held, from the first, have a size; and its sum
}

type heldBatch struct {
	madeAt clock.Instant
	to     master.LinkID
	batch  *pb.Downlink
	size   int // zero until it is measured, and for a bulk batch
}

func (o *outbox) put(now clock.Instant, to master.LinkID, batch *pb.Downlink) {
	o.held, o.newest = append(o.held, heldBatch{madeAt: now, to: to, batch: batch}), now
}

// release sends the batches that were made before the lease's end, in order.
func (o *outbox) release(leaseEnd clock.Instant, send func(master.LinkID, *pb.Downlink)) {
	covered := 0
	for ; covered < len(o.held) && o.held[covered].madeAt < leaseEnd; covered++ { // mutant:L1-release
		send(o.held[covered].to, o.held[covered].batch)
		o.bytes -= o.held[covered].size
	}
	o.held, o.measured = slices.Delete(o.held, 0, covered), max(o.measured-covered, 0)
}

// isFull reports whether no more renewals may be made. Only batches that have had to wait are ever measured.
func (o *outbox) isFull(now clock.Instant) bool {
	for ; o.measured < len(o.held); o.measured++ {
		if h := &o.held[o.measured]; !h.batch.Bulk {
			h.size = h.batch.SizeVT()
			o.bytes += h.size
		}
	}
	return o.bytes >= maxHeldBytes || o.wait(now) >= maxHold
}

// forget drops what was meant for a link that has closed.
func (o *outbox) forget(link master.LinkID) {
	o.held = slices.DeleteFunc(o.held, func(h heldBatch) bool { return h.to == link })
	for i := range o.held {
		o.held[i].size = 0
	}
	o.measured, o.bytes = 0, 0
}

// wait returns for how long the oldest batch has been held, or zero if none is.
func (o *outbox) wait(now clock.Instant) time.Duration {
	if len(o.held) == 0 {
		return 0
	}
	return now.Sub(o.held[0].madeAt)
}
