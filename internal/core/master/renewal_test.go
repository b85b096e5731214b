package master_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/core/master"
	"github.com/tallowmere/bastion/internal/core/session"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/version"
)

// longNames returns names of about a kilobyte each.
func longNames(n int) (names []string) {
	dir := strings.Repeat("/"+strings.Repeat("d", 200), 5)
	for i := range n {
		names = append(names, fmt.Sprint(dir, "/", i))
	}
	return names
}

// readToCache starts to read a name twice, since a client that reads many names once each does not cache them.
func (c *cell) readToCache(cl *client, name string) {
	for range 2 {
		cl.session.Read(c.now, name, false, func(*session.Answer, error) {})
	}
}

// cacheAll has a client read files until it has them all in its cache.
func (c *cell) cacheAll(cl *client, names []string) {
	for _, name := range names {
		c.readToCache(cl, name)
	}
	c.advance(100 * time.Millisecond)
	for _, name := range names {
		if cl.session.Cached(c.now, name, false) == nil {
			c.t.Fatalf("%s has not cached %s", cl.name, name)
		}
	}
}

// writeAll starts to write files, and returns how many of its changes are unanswered.
func (c *cell) writeAll(cl *client, names []string) (open *int) {
	open = new(int)
	for _, name := range names {
		*open++
		op := &pb.Op{Kind: pb.Op_WRITE, Path: name, Parents: true}
		cl.session.Change(c.now, &pb.Txn{Ops: []*pb.Op{op}}, func(*pb.Reply, error) { *open-- })
	}
	c.settle()
	return open
}

// owing returns a cell in which "a", with the shortest lease, has missed the invalidations of all the names.
func owing(t *testing.T, names []string, mute bool) (c *cell, unanswered *int) {
	c = newCell(t)
	c.cacheBytes = 16 << 20
	c.script("open w\nlease 3s\nopen a\na acquire /l")
	c.writeAll(c.client("w"), names[:1]) // makes the directories
	c.advance(2 * time.Second)
	c.cacheAll(c.client("a"), names)
	c.client("a").deaf, c.client("a").mute = true, mute
	c.out.Reset()
	unanswered = new(int)
	for len(names) > 0 {
		txn := &pb.Txn{}
		for ; len(names) > 0 && len(txn.Ops) < pb.MaxOps; names = names[1:] {
			txn.Ops = append(txn.Ops, &pb.Op{Kind: pb.Op_WRITE, Path: names[0]})
		}
		*unanswered++
		c.client("w").session.Change(c.now, txn, func(*pb.Reply, error) { *unanswered-- })
	}
	c.settle()
	return c, unanswered
}

func TestSessionIsRenewedWhateverItOwes(t *testing.T) {
	for _, mute := range []bool{false, true} {
		names := longNames(1100)
		c, unanswered := owing(t, names, mute)
		a := c.client("a")
		for began := c.now; *unanswered > 0; c.advance(tick) {
			if !mute && c.now.Sub(began) > time.Second {
				t.Fatal("the writes still wait, though a renewal has been acknowledged")
			}
		}
		for _, name := range names {
			if answer := a.session.Cached(c.now, name, false); answer != nil {
				t.Fatalf("version %d of %s is still in the cache", answer.Version, name)
			}
		}
		c.advance(5 * time.Second)
		if c.out.Len() > 0 {
			t.Errorf("with mute=%v, %s", mute, &c.out)
		}
	}
}

func TestAcknowledgedSummarySettlesNoLaterInvalidation(t *testing.T) {
	c, unanswered := owing(t, longNames(100), true)
	a := c.client("a")
	var summary *pb.Invalidation
	a.frozen = true
	c.relay.FromClient(c.now, a.conn, &pb.ClientFrame{KeepAlive: int64(c.now) + 1})
	c.settle()
	for _, f := range a.inbox {
		for _, inv := range f.Renewal.GetUnacknowledged() {
			summary = inv
		}
	}
	if !summary.GetAll() {
		t.Fatalf("the renewal carries %v", summary)
	}
	a.frozen = false
	c.cacheAll(a, []string{"/later"})
	later := c.writeAll(c.client("w"), []string{"/later"})

	a.lastAck = &pb.Ack{Epoch: summary.Epoch, Id: summary.Id}
	c.script("a replay-ack")
	if *unanswered != 0 || *later != 1 {
		t.Errorf("%d earlier changes and %d later ones wait; want 0 and 1", *unanswered, *later)
	}
}

// One principal's sessions owe much, and ask for renewals without a pause.
func TestRenewalsAreBoundedAndNoneIsRefused(t *testing.T) {
	const sessions, rounds = 40, 500
	r := newRig(t, version.Floor)
	greedy, modest, names := r.sessions("greedy", sessions), r.sessions("modest", 1), longNames(50)
	change := txn()
	for _, name := range names {
		change.Txn.Ops = append(change.Txn.Ops, &pb.Op{Kind: pb.Op_WRITE, Path: name, Parents: true})
		for _, token := range greedy {
			r.send(token, &pb.Request{Read: &pb.Read{Name: name, Interest: 1}})
		}
	}
	r.send(modest[0], &pb.Request{Read: &pb.Read{Name: names[0], Interest: 1}})
	r.finish()
	r.send(greedy[0], &pb.Request{Change: change})
	r.turn()

	asking := &pb.KeepAlives{}
	for range rounds {
		asking.Sessions = append(asking.Sessions, greedy...)
	}
	asking.Sessions = append(asking.Sessions, modest...)
	asking.Stamps = make([]int64, len(asking.Sessions))
	r.master.Receive(r.now, link, &pb.Uplink{Epoch: r.master.Epoch(), KeepAlives: asking})
	var renewals []*pb.SessionRenewal
	total := 0
	r.master.Flush(func(_ master.LinkID, d *pb.Downlink) {
		renewals, total = append(renewals, d.Renewals...), total+d.SizeVT()
		if d.SizeVT() > 1<<20 {
			t.Errorf("a frame has %d bytes", d.SizeVT())
		}
	})
	if len(renewals) != len(asking.Sessions) || total > 3<<20 {
		t.Fatalf("%d KeepAlives got %d renewals, in %d bytes", len(asking.Sessions), len(renewals), total)
	}
	if owed := renewals[len(renewals)-1].Renewal.Unacknowledged; len(owed) != 1 || owed[0].Name != names[0] {
		t.Errorf("another principal's renewal carries %v", owed)
	}
}
