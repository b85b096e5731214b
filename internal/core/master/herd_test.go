package master_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/core/master"
	"github.com/tallowmere/bastion/internal/core/session"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/version"
)

// The log is slow, and a bystander keeps one write in it. The herd offers more than it can take.
func TestAHerdWaitsAtTheProxyAndNothingIsDoneForThoseWhoGaveUp(t *testing.T) {
	testHerd(t, 10)
}

// Credit does not wait for so slow a log. Only the master's word keeps the herd at its proxy.
func TestAHerdWaitsAtTheProxyThoughItsWindowInTheLogIsFull(t *testing.T) {
	const window = 2048 // of small changes, in the log. As many may wait for it, and more may come before the next tick says so.
	if held := testHerd(t, 20); held > 4*window {
		t.Errorf("the master held %d changes", held)
	}
}

// testHerd returns the most changes that the master held.
func testHerd(t *testing.T, ticksPerCommit int) (held int) {
	const sessions, patience = 200, 2 * time.Second
	c := newTenants(t, sessions)
	c.logHeld = true
	var offered, inTime, late, shed int
	for i := range 500 {
		for s := range sessions * min(1, max(250-i, 0)) {
			deadline := c.now.Add(patience)
			offered++
			c.client(fmt.Sprint("m", s)).session.ChangeBy(c.now, deadline, txn(writeOp(fmt.Sprint("/mallory/", s), nil)).Txn, func(_ *pb.Reply, err error) {
				switch {
				case c.now > deadline:
					late++
				case errors.Is(err, session.ErrOverloaded):
					shed++
				case err == nil:
					inTime++
				}
			})
		}
		if i%ticksPerCommit == 0 {
			entries := c.log
			c.log = nil
			for _, entry := range entries {
				c.master.Applied(c.now, c.apply(entry))
			}
			c.send("a", txnIn(0, writeOp("/alice/f", nil)))
		}
		c.advance(tick)
		held = max(held, c.master.AdmittedChanges())
	}
	if late > 0 || inTime+shed != offered || inTime < offered*2/5 {
		t.Errorf("of %d writes, %d were made in time, %d were shed, and %d were answered too late", offered, inTime, shed, late)
	}
	return held
}

func TestHoldersAreTheFirstOfACrowdToExpire(t *testing.T) {
	r := newRig(t, version.Cell.Newest)
	fleet, living := r.sessions("fleet", 60_000), r.sessions("fleet", 1)
	leaders := r.settleIn(fleet, 50)
	r.living = slices.Concat(living, fleet)
	r.tick(tick)
	r.living = living
	r.until("the first expiry", func() bool { return r.state.Sessions.Len() <= len(fleet) })

	isOpen := func(token uint64) bool { return r.state.Session(token) != nil }
	took := r.until("the leaders", func() bool { return !slices.ContainsFunc(leaders, isOpen) })
	if left := r.state.Sessions.Len(); took > 600*time.Millisecond || left < len(fleet)/2 {
		t.Errorf("the last leader expired after %v, with %d sessions left", took, left)
	}
	r.until("the rest", func() bool { return r.state.Sessions.Len() == 1 })
	if !isOpen(living[0]) {
		t.Error("a live session has expired")
	}
}

func TestAHerdOfExpensiveReadsWaitsAndIsNotRefused(t *testing.T) {
	const calls = 500
	c := newTenants(t, 1)
	for i := range 1024 {
		c.call("m0", txnIn(0, writeOp(fmt.Sprint("/mallory/", i), nil)))
		c.call("m0", claimRequest(&pb.Acquire{Path: "/mallory", Shared: true}))
	}
	entries := slices.Repeat([]*pb.Revalidate_Entry{{Name: "/absent"}}, pb.MaxRevalidate)
	for kind, request := range map[string]func(i int) *pb.Request{
		"listing": func(i int) *pb.Request {
			return &pb.Request{Read: &pb.Read{Name: "/mallory/", After: fmt.Sprint("+", i)}}
		},
		"inspection":   func(int) *pb.Request { return &pb.Request{Inspect: &pb.Inspect{Path: "/mallory"}} },
		"revalidation": func(int) *pb.Request { return &pb.Request{Revalidate: &pb.Revalidate{Entries: entries}} },
	} {
		clear(c.replies)
		for i := range calls {
			c.send("m0", request(i))
		}
		for more := true; more; {
			before := len(c.replies)
			more = c.endTurn()
			if n := len(c.replies) - before; n > 50 {
				t.Fatalf("one turn had %d replies to a %s", n, kind)
			}
		}
		for _, reply := range c.replies {
			if reply.Error != nil {
				t.Fatalf("a %s was told %v", kind, reply.Error)
			}
		}
		if b := c.master.Backlog(); len(c.replies) != calls || b != (master.Backlog{}) {
			t.Errorf("%d calls of %d for a %s were answered, and the master holds %+v", len(c.replies), calls, kind, b)
		}
	}
}

// While a master is slow, every proxy dials it through each follower.
func TestLinkThatIsNotUsedHasNoInvalidationRepeated(t *testing.T) {
	const tunnel = 77
	c := newCell(t)
	c.script("open a b\na write /x 1\nb read /x\nb freeze\na write /x 2")
	repeats := func() (n int) {
		c.master.Flush(func(_ master.LinkID, d *pb.Downlink) { n += len(d.Fanouts) })
		return n
	}
	c.master.LinkUp(c.now, tunnel)
	if n := repeats(); n != 0 {
		t.Errorf("%d invalidations were repeated for a link that nobody uses", n)
	}
	c.master.Receive(c.now, tunnel, &pb.Uplink{Epoch: c.master.Epoch()})
	if n := repeats(); n != 1 {
		t.Errorf("%d were repeated once it was used", n)
	}
}
