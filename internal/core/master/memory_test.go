package master_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/budget"
	"github.com/tallowmere/bastion/internal/core/master"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

const smallMemory = 4 << 20

// newSmallCell has little memory for sessions.
func newSmallCell(t *testing.T, sessions int) *tenants {
	c := newTenants(t, sessions)
	c.sessionMemory = smallMemory
	c.script("failover\nadvance 5s")
	c.master.LinkUp(c.now, rawLink)
	return c
}

// untilRefused repeats a request until it fails, and returns that reply.
func (c *tenants) untilRefused(client string, request func(i int) *pb.Request) *pb.Reply {
	c.t.Helper()
	for i := range 10_000 {
		if r := c.call(client, request(i)); r.GetError() != nil {
			return r
		}
	}
	c.t.Fatalf("nothing of %s's was refused; the weights are %+v", client, c.state.Memory(c.client(client).who.Name))
	return nil
}

func watchesIn(dir string) func(int) *pb.Request {
	return func(i int) *pb.Request {
		return &pb.Request{Read: &pb.Read{Name: longName(dir, i), Interest: 1, First: true, Wait: true}}
	}
}

func sharedClaim(int) *pb.Request {
	return &pb.Request{Change: &pb.Change{Acquire: &pb.Acquire{Path: "/mallory", Shared: true}}}
}

func TestSessionMemoryIsBoundedWithoutAQuotaAndForAdministrators(t *testing.T) {
	const limit = "share of the cell's 4 MiB"
	for _, hog := range []string{"m0", "root"} {
		c := newSmallCell(t, 1)
		c.script(hog + " write /mallory/f v\n" + hog + " acquire /mallory/f")
		c.expectRefusal(c.untilRefused(hog, watchesIn("/mallory")), pb.Code_LIMIT, limit)
		c.expect(hog+" read /mallory/f\n"+hog+" read /mallory/f", hog+": read /mallory/f: v\n"+hog+": read /mallory/f: v")
		c.expect(hog+" try-acquire /mallory/g", fmt.Sprintf("%s: try-acquire /mallory/g: not found", hog)) // caching stops first

		c.expectRefusal(c.untilRefused(hog, sharedClaim), pb.Code_LIMIT, limit)
		c.expectRefusal(c.call(hog, &pb.Request{Open: &pb.Open{Principal: c.client(hog).who}}), pb.Code_LIMIT, limit)
		c.expectRefusal(c.call(hog, txnIn(pb.MaxLanes-1, writeOp("/mallory/f", nil))), pb.Code_LIMIT, limit)
		c.expectRefusal(c.call(hog, txnIn(0, writeOp(longName("/mallory", 0), nil))), pb.Code_LIMIT, limit)
		if used := c.state.Size().SessionMemory; used < smallMemory/2 || used > smallMemory*3/4 {
			t.Errorf("%s took %d of %d bytes", hog, used, smallMemory)
		}

		c.expect("as alice b\nb write /alice/f v\nb read /alice/f\nb read /alice/f", "b: write /alice/f: ok\nb: read /alice/f: v\nb: read /alice/f: v (cached)")
		c.script("b acquire /alice/f")
		c.expect("b holding /alice/f", "b: holding /alice/f: ok")
		for _, r := range []*pb.Request{txnIn(0, writeOp("/mallory/f", nil)), txnIn(5, &pb.Op{Kind: pb.Op_DELETE, Path: "/mallory/f"})} {
			if reply := c.call(hog, r); reply == nil || reply.Error != nil {
				t.Errorf("with no memory left, %v got %v", r, reply)
			}
		}
	}
}

func TestSessionMemorySuitsTheReplicas(t *testing.T) {
	for limit, pool := range map[state.Footprint]string{
		{Memory: 2 << 20}:                 "4 MiB", // replicas with 16 MiB of memory
		{Disk: 12 << 20, Memory: 1 << 30}: "8 MiB", // and with disks of 48 MiB
	} {
		c := newTenants(t, 1)
		c.master.SetSpace(master.Space{Cap: limit})
		c.expectRefusal(c.untilRefused("m0", sharedClaim), pb.Code_LIMIT, "share of the cell's "+pool)
	}
}

func TestAPrincipalWithNoRightsHoldsLittleMemory(t *testing.T) {
	c := newTenants(t, 0)
	before, held := c.logged, c.state.Memory("nobody").Principal
	for i := range 2000 {
		c.call("n", watchesIn("/alice")(i))
	}
	c.call("n", &pb.Request{Read: &pb.Read{Name: "/alice", Interest: 1, First: true}})
	if now := c.state.Memory("nobody").Principal; now != held || c.logged > before {
		t.Errorf("its weight went from %v to %v, and its reads put %d bytes in the log", held, now, c.logged-before)
	}
	c.script("root mkdir /public\nroot acl /public read=*")
	c.expect("n watch /public/f", "n: event /public/f: not found")
}

func TestWeightsSurviveARestartAndGoWithTheirSessions(t *testing.T) {
	c := newTenants(t, 2)
	c.script("root acl / read=* write=*\nm0 read /x\na read /x\nm1 read /x\nm1 read /alice/absent\nm0 mkdir /mallory\nm0 acquire /mallory lock-delay=1s\nm1 acquire /mallory")
	before := c.state.Size().SessionMemory
	c.script("m0 read /mallory/y\nm0 close\nm1 delete /absent")
	during := c.state.Size().SessionMemory
	c.script("failover")
	if after := c.state.Size().SessionMemory; during >= before || after != during {
		t.Errorf("the cell weighed %d, then %d without a session, and %d once it was read back", before, during, after)
	}
	c.script("m1 read /alice/other\nm1 freeze\nn close\nroot close\na close")
	c.advance(time.Minute)
	for _, who := range []string{"mallory", "alice", "anonymous"} {
		if left := c.state.Memory(who); left != (state.Memory{}) {
			t.Errorf("with no sessions, %s's weights are %+v", who, left)
		}
	}
}

// The fleet of lab/workloads/million.yaml: each session has an ephemeral file, two lanes and 13 interests.
func TestAMillionSessionsOfOnePrincipalFitTheDefault(t *testing.T) {
	c := newTenants(t, 2)
	join := func(session string) {
		for lane := range 2 {
			c.call(session, txnIn(lane, writeOp("/mallory/"+session, nil)))
		}
		for i := range 13 {
			c.script(fmt.Sprintf("%s read /mallory/%d", session, i))
		}
	}
	join("m0")
	before := c.state.Memory("mallory").Principal.Memory
	c.script("as mallory next")
	join("next")
	const names = 250_000 * (96 + 64)
	if each := c.state.Memory("mallory").Principal.Memory - before; each < 600 || !master.FitsByDefault(state.Weight{Memory: 1_100_000*each + names}, state.Footprint{}) {
		t.Errorf("a session weighs %d bytes", each)
	}
}

func TestTheMastersPoolsSuitASmallMachine(t *testing.T) {
	const memory, sessions = 64 << 20, 300
	small := newCell(t)
	small.budget = budget.Replica(memory)
	small.script("failover")
	c := tenantsOf(small, sessions+1)
	c.script("m0 read /mallory/x\nm0 mute")
	contents, held := make([]byte, pb.MaxFile), 0
	for i := range sessions {
		if c.call(fmt.Sprint("m", i+1), txnIn(0, writeOp("/mallory/x", contents))) == nil {
			held += len(contents)
		}
	}
	if held == 0 || held > memory/4 {
		t.Errorf("a master with %d bytes of memory holds %d of one principal's changes", memory, held)
	}
	if reply := c.call("a", txnIn(0, writeOp("/alice/x", contents))); reply == nil || reply.Error != nil {
		t.Errorf("another principal's largest write is answered with %v", reply)
	}
}

func TestEphemeralFilesThatWaitAfterARestoreKeepNoOtherChangeOut(t *testing.T) {
	const sessions = 600
	small := newCell(t)
	small.budget = budget.Replica(64 << 20)
	small.script("restore\nadvance 10s")
	c := tenantsOf(small, sessions)
	var waiting []uint64
	contents := make([]byte, pb.MaxFile/8)
	for i := range sessions {
		op := writeOp(fmt.Sprint("/mallory/", i), contents)
		op.Ephemeral = true
		if c.call(fmt.Sprint("m", i), txnIn(0, op)) == nil {
			waiting = append(waiting, c.lastID)
		}
	}
	if len(waiting) == 0 || len(waiting) == sessions {
		t.Fatalf("%d of %d files wait, and the rest must be sent again", len(waiting), sessions)
	}
	if reply := c.call("m0", txnIn(1, writeOp("/mallory/plain", contents))); reply == nil || reply.Error != nil {
		t.Errorf("a permanent file is answered with %v", reply)
	}
	c.advance(pb.MaxSessionLease)
	for _, id := range waiting {
		if reply := c.replies[id]; reply == nil || reply.Error != nil {
			t.Fatalf("after the wait, an ephemeral file is answered with %v", reply)
		}
	}
	if backlog := c.master.Backlog(); backlog != (master.Backlog{}) {
		t.Errorf("the master is left with %+v", backlog)
	}
}
