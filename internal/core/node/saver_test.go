package node_test

import (
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
)

func TestBulkLoadWaitsForTheStores(t *testing.T) {
	t.Parallel()
	c := newCellOf(t, 1)
	r := c.awaitMaster()
	r.setCap(0)
	var id uint64
	call := func(token uint64, request *pb.Request) {
		id++
		request.Id = id
		r.node.FromProxy(c.now, link, &pb.Uplink{Epoch: r.epoch(), Calls: []*pb.Call{{Client: 1, Session: token, Request: request}}})
	}
	call(0, &pb.Request{Open: &pb.Open{Principal: &pb.Principal{Name: "root", Role: pb.Principal_ADMIN}}})
	c.run(time.Second)
	write := &pb.Txn{Ops: []*pb.Op{{Kind: pb.Op_WRITE, Path: "/f", Contents: make([]byte, 256<<10)}}}
	// offer writes 125 MiB a second, and returns how many were held back.
	offer := func(mib int) (heldMiB int) {
		before := r.node.Metrics(c.now).Stats.HeldWrites
		for range 4 * mib {
			call(r.session(), &pb.Request{Change: &pb.Change{Txn: write}})
			c.run(2 * time.Millisecond)
		}
		return int(r.node.Metrics(c.now).Stats.HeldWrites-before) / 4
	}

	if held := offer(160); held > 0 {
		t.Errorf("%d MiB were held back while the store kept up", held)
	}
	c.run(2 * time.Second)
	c.savesHang = true
	if taken := 200 - offer(200); taken < 100 || taken > 160 {
		t.Errorf("%d MiB were taken while the store hung, want about 128", taken)
	}
	c.savesHang = false
	r.node.Saved()
	c.run(time.Second)
	if held := offer(10); held > 0 {
		t.Errorf("%d MiB were held back once it had caught up", held)
	}
}
