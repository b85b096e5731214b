package node

import (
	"testing"

	"github.com/tallowmere/bastion/internal/core/master"
	"github.com/tallowmere/bastion/internal/pb"
)

func TestHeldRenewalsAreBoundedInSize(t *testing.T) {
	const each = 1 << 20
	renewals := &pb.Downlink{Renewed: &pb.KeepAlives{Sessions: make([]uint64, each/8)}}
	var o outbox
	fill := func(to master.LinkID) {
		for !o.isFull(1) {
			if len(o.others.held) > maxHeldBytes/each {
				t.Fatalf("it holds %d MiB, and has room for more", len(o.others.held))
			}
			o.put(evidence{time: 1}, to, renewals)
		}
	}
	fill(1)
	o.forget(1)
	fill(2)
	if len(o.others.held) != maxHeldBytes/each {
		t.Errorf("after a link closed, it was full with %d MiB", len(o.others.held))
	}
	o.release(evidence{time: 2}, func(master.LinkID, *pb.Downlink) {})
	if o.isFull(2) {
		t.Error("it is still full when all has been sent")
	}
}
