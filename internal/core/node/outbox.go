package node

import (
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/master"
	"github.com/tallowmere/bastion/internal/pb"
)

// An outbox holds what the master has to say until its lease is known to cover
// the moment at which that was decided (L1). Usually it does already.
type outbox struct {
	held   []heldBatch   // oldest first
	newest clock.Instant // when a batch was last put in
}

type heldBatch struct {
	madeAt clock.Instant
	to     master.LinkID
	batch  *pb.Downlink
}

func (o *outbox) put(now clock.Instant, to master.LinkID, batch *pb.Downlink) {
	o.held, o.newest = append(o.held, heldBatch{now, to, batch}), now
}

// release sends the batches that were made before the lease's end, in order.
func (o *outbox) release(leaseEnd clock.Instant, send func(master.LinkID, *pb.Downlink)) {
	covered := 0
	for ; covered < len(o.held) && o.held[covered].madeAt < leaseEnd; covered++ {
		send(o.held[covered].to, o.held[covered].batch)
	}
	o.held = slices.Delete(o.held, 0, covered)
}

// forget drops what was meant for a link that has closed.
func (o *outbox) forget(link master.LinkID) {
	o.held = slices.DeleteFunc(o.held, func(h heldBatch) bool { return h.to == link })
}

// wait returns for how long the oldest batch has been held, or zero if none is.
func (o *outbox) wait(now clock.Instant) time.Duration {
	if len(o.held) == 0 {
		return 0
	}
	return now.Sub(o.held[0].madeAt)
}
