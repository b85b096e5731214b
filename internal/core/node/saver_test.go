package node_test

import (
	"fmt"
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

func TestEventsThatWaitForAStalledStoreAreThinnedAndNotAllDropped(t *testing.T) {
	c := newCellOf(t, 1)
	r := c.awaitMaster()
	open := &pb.Request{Id: 1, Open: &pb.Open{Principal: &pb.Principal{Name: "root", Role: pb.Principal_ADMIN}}}
	r.node.FromProxy(c.now, link, &pb.Uplink{Epoch: r.epoch(), Calls: []*pb.Call{{Client: 1, Request: open}}})
	c.run(time.Second)
	txn := &pb.Txn{}
	for i := range pb.MaxOps {
		txn.Ops = append(txn.Ops, &pb.Op{Kind: pb.Op_WRITE, Path: fmt.Sprint("/f", i)})
	}
	c.savesHang = true
	for range 300_000 / pb.MaxOps {
		if r.call(&pb.Request{Change: &pb.Change{Txn: txn}}); !r.repliesWithin(time.Second) {
			t.Fatal("a write is not acknowledged")
		}
	}
	c.savesHang = false
	r.node.Saved()
	before := r.saved
	if c.run(2 * time.Second); r.gaps > 0 || r.saved == before {
		t.Errorf("%d Saves have lost the events of every path, and the store has gone from %d to %d", r.gaps, before, r.saved)
	}
}
