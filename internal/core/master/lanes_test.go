package master_test

import (
	"testing"

	"github.com/tallowmere/bastion/internal/core/master"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

// overItsShare returns a cell in which m0 has one lane, far more than its share, and a claim of the number returned.
func overItsShare(t *testing.T) (c *tenants, claim uint64) {
	c = newTenants(t, 1)
	c.master.SetSpace(master.Space{Cap: state.Footprint{Memory: 2 << 20}})
	first := sharedClaim(0)
	c.call("m0", first)
	c.call("m0", txnIn(0, writeOp("/mallory/f", nil)))
	c.untilRefused("m0", sharedClaim)
	c.master.SetSpace(master.Space{Cap: state.Footprint{Memory: 1 << 20}})
	return c, first.Id
}

// again sends a copy of a request to the master of the moment, as a proxy might much later.
func (c *tenants) again(client string, r *pb.Request) *pb.Reply {
	last := c.lastID
	defer func() { c.lastID = last }()
	c.lastID = r.Id - 1
	delete(c.replies, r.Id)
	return c.call(client, r)
}

// Lanes are never given back, so to wait for one could be to wait for ever.
func TestEveryChangeEndsThoughThereIsNoMemoryForItsLane(t *testing.T) {
	c, claim := overItsShare(t)
	before := c.state.Size().SessionMemory
	deletion := &pb.Op{Kind: pb.Op_DELETE, Path: "/mallory/f"}
	c.expectRefusal(c.call("m0", txnIn(500, writeOp("/mallory/g", nil))), pb.Code_LIMIT, "share")
	c.expectRefusal(c.call("m0", txnIn(501, deletion)), pb.Code_LIMIT, "share")
	for _, r := range []*pb.Request{
		{Change: &pb.Change{Lane: 502, Release: claim}},
		{Change: &pb.Change{Lane: 503, Release: claim}}, // it frees nothing
		txnIn(0, deletion),
	} {
		if reply := c.call("m0", r); reply == nil || reply.Error != nil {
			t.Errorf("%v got %v", r, reply)
		}
	}
	if after := c.state.Size().SessionMemory; after > before-1000 {
		t.Errorf("the sessions weighed %d, and with a claim less %d", before, after)
	}
}

func TestWhatWasRefusedWithoutALaneNeverTakesEffect(t *testing.T) {
	c, claim := overItsShare(t)
	release := &pb.Request{Change: &pb.Change{Lane: 600, Release: claim}}
	write, overtaken, inOldLane := txnIn(600, writeOp("/mallory/g", nil)), sharedClaim(0), txnIn(0, writeOp("/mallory/h", nil))
	c.call("m0", release)
	c.call("m0", write)
	inOldLane.Id, overtaken.Id, overtaken.Change.Lane = c.lastID+1, c.lastID+2, 500
	c.lastID += 2
	c.call("m0", &pb.Request{Change: &pb.Change{Lane: 500, Release: overtaken.Id}})

	c.script("failover\nadvance 5s") // the next master has room, and has read the state back
	c.master.LinkUp(c.now, rawLink)
	c.again("m0", release) // which now gets a lane
	c.expectRefusal(c.again("m0", write), pb.Code_LIMIT, "at once")
	c.expectRefusal(c.again("m0", overtaken), pb.Code_LIMIT, "at once")
	if reply := c.again("m0", inOldLane); reply == nil || reply.Error != nil {
		t.Errorf("a late change in a lane that the session had got %v", reply)
	}
	if reply := c.call("m0", txnIn(600, writeOp("/mallory/g", nil))); reply == nil || reply.Error != nil {
		t.Errorf("a later change in the new lane got %v", reply)
	}
}
