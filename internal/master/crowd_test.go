package master_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/master"
	"github.com/tallowmere/bastion/internal/pb"
)

func TestKeepAlivesThatWaitInAQueueCostNoSession(t *testing.T) {
	c := newCell(t)
	c.open("a", administrator)
	c.settle()
	c.clients[0].cut = true
	for range 20 {
		c.master.Lagged(c.now, time.Second)
		c.advance(time.Second)
	}
	behind := c.state.SessionCount()
	if c.advance(10 * time.Second); behind != 1 || c.state.SessionCount() != 0 {
		t.Fatalf("%d sessions while the master was behind, and %d once it had caught up", behind, c.state.SessionCount())
	}
}

// A new master knows where nobody is. To offer every proxy every cacher of a
// hot file would be to send the square of the fleet.
func TestNewMasterLeavesACrowdOfCachersToTheirRenewals(t *testing.T) {
	const sessions, proxies = 300, 1000
	c := newCell(t)
	for i := range sessions {
		c.open(fmt.Sprint(i), administrator)
	}
	c.settle()
	for _, cl := range c.clients {
		c.read(cl, "/hot")
	}
	c.read(c.clients[0], "/cold")
	c.settle()
	c.depose()
	c.elect(nil)
	for i := range master.LinkID(proxies) {
		c.master.LinkUp(c.now, link+1+i)
	}

	up := &pb.Uplink{Epoch: c.master.Epoch()}
	for lane, path := range []string{"/hot", "/cold"} {
		change := &pb.Change{Lane: uint32(lane), Txn: &pb.Txn{Ops: []*pb.Op{{Kind: pb.Op_WRITE, Path: path}}}}
		up.Calls = append(up.Calls, &pb.Call{Session: pb.Token(c.clients[1].session.Secret(), administrator), Request: &pb.Request{Id: uint64(100 + lane), Change: change}})
	}
	c.master.Receive(c.now, link, up)
	told := map[string]int{}
	c.master.Flush(func(to master.LinkID, d *pb.Downlink) {
		for _, f := range d.Fanouts {
			if to != link {
				told[f.Invalidation.Name] += len(f.Sessions)
			}
		}
	})
	if told["/hot"] != 0 || told["/cold"] != proxies {
		t.Fatalf("the other proxies were offered %v", told)
	}
	if c.advance(pb.DefaultCacheLease/2 + time.Second); c.state.Version("/hot") == 0 {
		t.Fatal("the write still waits, though every cacher has renewed")
	}
}
