package state

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
)

func TestNamesOfEveryLengthAreKeptAndListed(t *testing.T) {
	c := newZKCell(t)
	random := rand.New(rand.NewPCG(1, 0))
	want := slices.Sorted(maps.Keys(c.zkStats()))
	for step := range 1200 {
		length := []int{8, 260, name.MaxPath, 2048, 4096, name.MaxLongPath - 1}[random.IntN(6)] + random.IntN(3) - 1
		path := "/" + strings.Repeat(string(rune('a'+random.IntN(4))), length-len(testMount)-2) + string(rune('a'+random.IntN(4)))
		if i, exists := slices.BinarySearch(want, path); exists {
			c.want("OK OK", c.write(zkSet(path, []byte("x")), zkRemove(path))...)
			want = slices.Delete(want, i, i+1)
		} else {
			c.want("OK", c.write(zkMake(path, pb.ZKOp_Mode(step%2)))...)
			want = slices.Insert(want, i, path)
		}
		if step%100 == 0 {
			c.reloadZK(t)
		}
		if step%20 == 0 && !slices.Equal(slices.Sorted(maps.Keys(c.zkStats())), want) {
			t.Fatalf("after step %d the children differ", step)
		}
	}
	c.want("BAD_ARGUMENTS", c.write(zkMake("/"+strings.Repeat("a", name.MaxLongPath-len(testMount)), 0))...)

	scanned := 0
	for f := (&pb.Feed{Path: testMount, Scan: testMount}); f.Scan != ""; {
		if err := (&pb.Request{Feed: f}).Validate(); err != nil {
			t.Fatal(err)
		}
		page, _, err := c.Feed(c.Session(c.token), f, 0)
		var nodes pb.FeedChanges
		if err != nil || nodes.UnmarshalVT(page.Nodes) != nil {
			t.Fatal(err)
		}
		scanned += len(nodes.Changes)
		f.Scan = page.Next
	}
	if scanned != len(want) {
		t.Errorf("a scan has %d nodes of %d", scanned, len(want))
	}
}

// A change copies its leaf of the index, and hashes the next ones. The master weighs it by its own path alone (P11).
func TestLongNamesMakeNoLargeLeaves(t *testing.T) {
	c := newZKCell(t)
	check := func(when string) {
		c.Settle()
		c.tree.index.leaves.Ascend(func(l leafRef) bool {
			if len(l.run.data) > 2*name.MaxLongPath {
				t.Fatalf("%s a leaf has %d bytes", when, len(l.run.data))
			}
			return true
		})
	}
	for i := range 40 {
		c.want("OK", c.write(zkMake(fmt.Sprint("/", i, strings.Repeat("x", 8000)), 0))...)
		check("after a change")
	}
	c.reloadZK(t)
	check("after a restart")
}

func TestAnOrdinaryListingNeverHasALongName(t *testing.T) {
	for _, packed := range []bool{false, true} {
		c := newZKCell(t)
		list := func(r *pb.Read) *pb.Answer {
			a, _ := c.List(c.Lookup(name.Listing(testMount)), r, packed)
			return a
		}
		long := "/" + strings.Repeat("a", name.MaxComponent+1)
		c.want("OK", c.write(zkMake(long, 0))...)
		if list(&pb.Read{}) != nil {
			t.Errorf("packed: %v; the listing is given", packed)
		}
		later := &pb.Read{After: "a", AtVersion: c.Revision()}
		c.write(zkRemove(long))
		if a := list(later); a.GetVersion() != c.Revision() || len(a.Listing.GetChanges()) > 0 {
			t.Errorf("packed: %v; with the name gone the listing is %v", packed, a)
		}
	}
}

func (c *zkConn) makeEphemerals(count, nameBytes int) {
	op := zkMake("/"+strings.Repeat("e", nameBytes), pb.ZKOp_EPHEMERAL_SEQUENTIAL)
	c.want("OK", c.write(slices.Repeat([]*pb.ZKOp{op}, count)...)[count-1])
}

func TestASessionWithManyNodesEndsInSteps(t *testing.T) {
	for _, tc := range []struct{ count, nameBytes, steps int }{{1024, 1, 1}, {2500, 1, 3}, {300, 8000, 3}} {
		c := newZKCell(t)
		c.makeEphemerals(tc.count, tc.nameBytes)
		listed := 0
		for op := (&pb.ZKOp{Kind: pb.ZKOp_GET_EPHEMERALS}); listed == 0 || op.After != ""; {
			page := c.results(c.ReadZK(c.Session(c.token), c.call(op), nil).Reply)[0]
			listed += int(page.Count)
			op.After = page.Next
		}
		other, deleted, steps := c.open(principals[0]), 0, 0
		for ; c.Session(c.token) != nil; steps++ {
			since := c.Revision()
			expire := &pb.Command{Session: c.token, Expire: true}
			expire.Invalidated = slices.Clone(c.Touches(expire))
			c.reloadZK(t) // a replica that has restarted must choose the same nodes
			if c.log(expire).Redo {
				t.Fatalf("%+v: the step differs after a restart", tc)
			}
			deleted += len(other.events(since))
		}
		if left := len(other.zkStats()) - len(zkSystemPaths); listed != tc.count || deleted != tc.count || steps != tc.steps || left != 0 {
			t.Errorf("%+v: %d were listed, %d went in %d steps, and %d are left", tc, listed, deleted, steps, left)
		}
	}
}

func TestARestoredCellHasNoneOfManyEphemeralNodes(t *testing.T) {
	c := newZKCell(t)
	c.makeEphemerals(2500, 1)
	if err := c.Reincarnate(1); err != nil {
		t.Fatal(err)
	}
	clear(c.disk)
	c.reloadZK(t)
	if left := len(c.open(principals[0]).zkStats()) - len(zkSystemPaths); left != 0 {
		t.Errorf("%d are left", left)
	}
}

func TestAnOlderCellKeepsTheOrdinaryLimits(t *testing.T) {
	c := newZKCellAt(t, ZKLimitsVersion-1)
	c.makeEphemerals(maxEphemerals, 1)
	c.want("QUOTA_EXCEEDED BAD_ARGUMENTS", c.write(zkMake("/e", pb.ZKOp_EPHEMERAL), zkMake("/"+strings.Repeat("a", name.MaxComponent+1), 0))...)
}

// If it were more, few would fit in the entries in flight.
func TestASetDataOnItsOwnIsTheWorkOfASmallWrite(t *testing.T) {
	c := newZKCell(t)
	c.identities = []*pb.ZKIdentity{{Scheme: "ip", Id: "192.0.2.1"}}
	set := func() *pb.ZKOp { return zkSet(name.Root, nil) }
	for want, ops := range map[int][]*pb.ZKOp{0: {set()}, 1: {set(), set()}, zkOpWork - 1: {zkMake("/a", 0)}, 2*zkOpWork - 1: zkMulti(set(), set())} {
		if got := c.Work(c.command(&pb.Change{Zk: c.call(ops...)})); got != want {
			t.Errorf("%v is %d more than a small write, and not %d", ops, got, want)
		}
	}
}

func TestALargeMultiPaysOnceForAnACLThatItsNodesShare(t *testing.T) {
	c := newZKCellAt(t, 7)
	acl := zkACL("").grants()
	for user := range 4 {
		acl = append(acl, &pb.ZKGrant{Scheme: "x509", Id: fmt.Sprintf("CN=%060d", user)})
	}
	c.want("OK", c.write(&pb.ZKOp{Kind: pb.ZKOp_CREATE, Path: "/d", Acl: acl})...)
	var ops []*pb.ZKOp
	for i := range 2500 {
		path := fmt.Sprint("/d/", i)
		c.want("OK", c.write(&pb.ZKOp{Kind: pb.ZKOp_CREATE, Path: path, Acl: acl})...)
		ops = append(ops, zkSet(path, nil), zkRemove(path))
	}
	for _, r := range c.write(zkMulti(ops...)...) {
		c.want("OK", r)
	}
}
