package master_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/core/session"
	"github.com/tallowmere/bastion/internal/pb"
)

// One batch of each of these once took longer than an election.
func TestSmallButExpensiveRequestsAreSpreadOverTurns(t *testing.T) {
	const requests, things = 64, 4096
	mkdirs := func(format string, i, n int) *pb.Txn {
		txn := &pb.Txn{}
		for j := range n {
			txn.Ops = append(txn.Ops, &pb.Op{Kind: pb.Op_MKDIR, Path: fmt.Sprintf(format, i, j), Parents: true})
		}
		return txn
	}
	c := newCell(t)
	c.open("a", administrator)
	c.settle()
	s := c.clients[0].session
	for i := range things {
		s.Change(c.now, mkdirs("/d/%d-%d", i, 1), func(*pb.Reply, error) {})
		s.Acquire(c.now, &pb.Acquire{Path: "/d", Shared: true}, func(*pb.Sequencer, error) {})
	}
	c.settle()

	for kind, ask := range map[string]func(int, func(*pb.Reply, error)){
		"listings": func(i int, done func(*pb.Reply, error)) {
			s.Query(c.now, &pb.Request{Read: &pb.Read{Name: "/d/", After: fmt.Sprint("+", i)}}, done)
		},
		"inspections": func(_ int, done func(*pb.Reply, error)) {
			s.Query(c.now, &pb.Request{Inspect: &pb.Inspect{Path: "/d"}}, done)
		},
		"deep changes": func(i int, done func(*pb.Reply, error)) {
			s.Change(c.now, mkdirs("/%d-%d"+strings.Repeat("/a", 31), i, 16), done)
		},
	} {
		done := 0
		for i := range requests {
			ask(i, func(_ *pb.Reply, err error) {
				if err == nil {
					done++
				}
			})
		}
		c.mostAnswers, c.mostAdmitted = 0, 0
		c.settle()
		atOnce := c.mostAnswers
		if kind == "deep changes" {
			atOnce = c.mostAdmitted // they are answered only later, as the log has room
		}
		if c.advance(5 * time.Second); atOnce > requests/2 || done != requests {
			t.Errorf("of %d %s, %d were done in one turn and %d in the end", requests, kind, atOnce, done)
		}
	}
}

// A watcher of many names wakes from a pause in which all were written.
func BenchmarkAcknowledgeABacklog(b *testing.B) {
	const txns = 390
	for range b.N {
		b.StopTimer()
		c := newCell(b)
		c.open("watcher", administrator)
		c.open("writer", administrator)
		c.settle()
		watcher, writer := c.clients[0], c.clients[1]
		for i := range txns {
			txn := &pb.Txn{}
			for j := range pb.MaxOps {
				path := fmt.Sprintf("/%d-%d", i, j)
				watcher.session.Watch(c.now, path, func(*session.Answer, error) {})
				txn.Ops = append(txn.Ops, &pb.Op{Kind: pb.Op_WRITE, Path: path})
			}
			writer.frozen = true
			c.settle()
			writer.session.Change(c.now, txn, func(*pb.Reply, error) {})
		}
		watcher.frozen, writer.frozen = true, false
		c.settle()
		up, token := &pb.Uplink{Epoch: c.master.Epoch()}, pb.Token(watcher.session.Secret(), administrator)
		for round := range uint64(txns * pb.MaxOps) {
			up.Acks = append(up.Acks, &pb.Acks{Ack: &pb.Ack{Epoch: up.Epoch, Id: round + 1}, Sessions: []uint64{token}})
		}
		b.StartTimer()
		c.master.Receive(c.now, link, up)
	}
}

// askForListings has mallory ask for one listing of 1,024 names in each turn, for 100 ms. It returns how many she got.
func (c *tenants) askForListings(eachTurn func()) (answered int) {
	var asked []uint64
	for i := range 1000 {
		eachTurn()
		asked = append(asked, c.send(fmt.Sprint("m", i%300), &pb.Request{Read: &pb.Read{Name: "/mallory/", After: fmt.Sprint("+", i)}}))
		c.settle()
		c.now = c.now.Add(100 * time.Microsecond)
	}
	for _, id := range asked {
		if c.replies[id].GetAnswer() != nil {
			answered++
		}
	}
	return answered
}

func TestExpensiveWorkIsPacedOnlyWhileOthersAreCalling(t *testing.T) {
	c := newTenants(t, 300)
	for i := range 1024 {
		c.call("m0", txnIn(0, writeOp(fmt.Sprint("/mallory/", i), nil)))
	}
	c.advance(time.Second)
	if n := c.askForListings(func() {}); n != 1000 {
		t.Errorf("alone, a principal had %d listings of 1,000", n)
	}
	if n := c.askForListings(func() { c.call("a", &pb.Request{Read: &pb.Read{Name: "/alice"}}) }); n < 40 || n > 70 {
		t.Errorf("beside another it had %d, which is not a quarter of the time", n)
	}
}

func TestProxiesAreToldWhileSeveralPrincipalsAreCalling(t *testing.T) {
	c := newTenants(t, 1)
	var shared bool
	c.overhear = func(d *pb.Downlink) { shared = d.Shared }
	for i, step := range []struct {
		after  time.Duration
		client string
		want   bool
	}{{time.Second, "m0", false}, {0, "a", true}, {0, "m0", true}, {time.Second, "m0", false}} {
		c.advance(step.after)
		c.call(step.client, &pb.Request{Read: &pb.Read{Name: "/absent"}})
		if shared != step.want {
			t.Errorf("at call %d the proxy was told %v", i, shared)
		}
	}
}

// Each request has its lane's last reply checked, even one that is then refused.
func TestStaleChangesBehindALargeReplyAreSpreadOverTurns(t *testing.T) {
	z := newZKRig(t)
	z.change(z.call(zkCreate("/a", 0, nil)))
	if r := z.change(z.call(slices.Repeat([]*pb.ZKOp{{Kind: pb.ZKOp_SET_DATA, Path: "/a", Version: -1}}, 5000)...)); r.Error != nil {
		t.Fatal(r.Error)
	}
	stale := z.call(zkCreate("/b", 0, nil))
	stale.Attachment++
	z.send(z.admin, &pb.Request{Read: &pb.Read{Name: "/"}}) // another principal is calling
	var last uint64
	for range 500 {
		delete(z.changes, z.session) // for lane 0
		last = z.send(z.session, &pb.Request{Change: &pb.Change{Zk: stale}})
	}
	if z.turn(); z.replies[last] != nil {
		t.Error("all were decided in one turn")
	}
	if err := z.await(last).Error; err.GetCode() != pb.Code_STALE {
		t.Errorf("the last is told %v", err)
	}
}
