package master_test

import (
	"runtime"
	"slices"
	"testing"
	"time"
	"weak"

	"github.com/tallowmere/bastion/internal/core/master"
	"github.com/tallowmere/bastion/internal/pb"
)

// newPopularCell returns a cell of version 4 whose roster is in the log, and in which many watch a file.
func newPopularCell(t *testing.T) *watchedCell {
	c := newWatchedCell(t, 300)
	c.write("/f")
	c.advance(3 * time.Second)
	return c
}

func TestPopularWriteCostsTheMasterNothingForEachWatcher(t *testing.T) {
	for _, before := range []string{"advance 10ms", "failover\nfailover", "handover"} {
		c := newPopularCell(t)
		c.script(before)
		c.sent = nil
		if revision := c.write("/f"); c.current(*revision) != len(c.seen) {
			t.Fatalf("after %q, %d watchers have the change", before, c.current(*revision))
		}
		items := 0
		for _, up := range c.sent {
			items += len(up.Calls)
			for _, acks := range up.Acks {
				items += len(acks.Sessions)
			}
		}
		if items > 4 {
			t.Errorf("after %q, the master was sent %d calls and acknowledgements", before, items)
		}
	}
}

// The master in between declares no complete roster, and so may serve any proxy.
func TestRosterIsBelievedOnlyByTheNextMaster(t *testing.T) {
	c := newPopularCell(t)
	c.wideFrom = 1
	c.script("hold-log\nfailover\nfailover\nresume-log")
	if revision := c.write("/f"); *revision != 0 {
		t.Error("the write did not wait for leases that unknown proxies may have passed on")
	}
}

func TestNewProxyIsServedOnceItIsInTheLog(t *testing.T) {
	c := newPopularCell(t)
	renewals := 0
	c.overhear = func(d *pb.Downlink) { renewals += len(d.Renewals) }
	const other = master.LinkID(9)
	c.master.LinkUp(c.now, other)
	keepAlive := &pb.KeepAlives{Sessions: []uint64{pb.Token(c.clients[0].session.Secret(), administrator)}, Stamps: []int64{1}}
	c.master.Receive(c.now, other, &pb.Uplink{Epoch: c.master.Epoch(), Tracker: 9, KeepAlives: keepAlive})
	c.script("hold-log")
	early := renewals
	c.script("resume-log")
	if early != 0 || renewals != 1 {
		t.Errorf("it had %d renewals before the roster was committed, and %d after", early, renewals)
	}
}

func TestNewProxysClientIsRenewedWithoutItsCacheWhileTheLogIsStalled(t *testing.T) {
	c := newPopularCell(t)
	const other, stamp = master.LinkID(9), 1
	var renewals []*pb.Renewal
	c.overhear = func(d *pb.Downlink) {
		for _, r := range d.Renewals {
			if r.Renewal.KeepAlive == stamp {
				renewals = append(renewals, r.Renewal)
			}
		}
	}
	c.master.LinkUp(c.now, other)
	keepAlive := &pb.KeepAlives{Sessions: []uint64{pb.Token(c.clients[0].session.Secret(), administrator)}, Stamps: []int64{stamp}}
	c.master.Receive(c.now, other, &pb.Uplink{Epoch: c.master.Epoch(), Tracker: 9, KeepAlives: keepAlive})
	c.script("hold-log\nadvance 300ms")
	if len(renewals) != 1 || !slices.ContainsFunc(renewals[0].Unacknowledged, (*pb.Invalidation).GetAll) {
		t.Fatalf("it had the renewals %v, want one that voids its cache", renewals)
	}
}

func TestKeepAliveThatWaitsForARosterKeepsItsSessionThroughALongPause(t *testing.T) {
	c := newPopularCell(t)
	const other = master.LinkID(9)
	token := pb.Token(c.clients[0].session.Secret(), administrator)
	c.master.LinkUp(c.now, other)
	keepAlive := &pb.KeepAlives{Sessions: []uint64{token}, Stamps: []int64{1}}
	c.master.Receive(c.now, other, &pb.Uplink{Epoch: c.master.Epoch(), Tracker: 9, KeepAlives: keepAlive})
	c.now = c.now.Add(2 * (pb.DefaultSessionLease + pb.DefaultGrace))
	c.master.Tick(c.now)
	if c.master.IsExpiring(token) {
		t.Error("the session is expiring, though its KeepAlive came before the pause")
	}
}

func TestHandoverRemembersAProxyWhoseKeepAliveWasHeld(t *testing.T) {
	for _, answers := range []bool{true, false} {
		c := newPopularCell(t)
		const other = master.LinkID(9)
		token := pb.Token(c.clients[0].session.Secret(), administrator)
		c.master.LinkUp(c.now, other)
		c.master.Receive(c.now, other, &pb.Uplink{Epoch: c.master.Epoch(), ProxyId: 9, Echo: answers})
		keepAlive := &pb.KeepAlives{Sessions: []uint64{token}, Stamps: []int64{1}}
		c.master.Receive(c.now, other, &pb.Uplink{Epoch: c.master.Epoch(), ProxyId: 9, Tracker: 9, KeepAlives: keepAlive})

		note := c.master.HandoverState(c.now)
		isAwaited := slices.ContainsFunc(note.Proxies, func(p *pb.HandoverState_Proxy) bool { return p.Id == 9 })
		isCutOff := slices.ContainsFunc(note.Sessions, func(s *pb.HandoverState_Session) bool {
			return s.Id == c.state.Session(token).ID && s.CutOff
		})
		if isAwaited != answers || isCutOff == answers {
			t.Errorf("the proxy answers: %v; it is awaited: %v; the session is cut off: %v", answers, isAwaited, isCutOff)
		}
	}
}

func TestSlowWritesNameTheProxyThatAWideInvalidationAwaits(t *testing.T) {
	c := newPopularCell(t)
	const hung = master.LinkID(9)
	c.master.LinkUp(c.now, hung)
	c.master.NameProxy(9, "hung:1")
	keepAlive := &pb.KeepAlives{Sessions: []uint64{pb.Token(c.clients[0].session.Secret(), administrator)}, Stamps: []int64{1}}
	c.master.Receive(c.now, hung, &pb.Uplink{Epoch: c.master.Epoch(), Tracker: 9, Tracked: true, KeepAlives: keepAlive})
	c.advance(10 * time.Millisecond)
	c.write("/f")
	ask := func() *pb.SlowWrites {
		return c.question(administrator, &pb.Question{SlowWrites: true}).Diagnostics.SlowWrites
	}
	namesIt := func(w *pb.SlowWrite) bool { return w.Name == "/f" && slices.Equal(w.Proxies, []string{"hung:1"}) }
	if slow := ask(); !slices.ContainsFunc(slow.Current, namesIt) {
		t.Errorf("while the write waits: %v", slow)
	}
	c.advance(5 * time.Second)
	if slow := ask(); !slices.ContainsFunc(slow.Recent, namesIt) {
		t.Errorf("afterwards: %v", slow)
	}
}

// The proxy that it left is not told of its end, and would wait out its lease.
func TestPopularWriteDoesNotWaitForACacherThatClosedAtAnotherProxy(t *testing.T) {
	c := newPopularCell(t)
	c.script("open mover\nmover read /f\nadvance 3s\nmover cut")
	var token uint64
	for _, cl := range c.clients {
		if cl.name == "mover" {
			token = pb.Token(cl.session.Secret(), administrator)
			c.relay.Disconnect(cl.conn)
		}
	}
	const other = master.LinkID(9)
	c.master.LinkUp(c.now, other)
	closing := &pb.Call{Client: 1 << 40, Session: token, Request: &pb.Request{Id: 1000, Change: &pb.Change{Close: true}}}
	c.master.Receive(c.now, other, &pb.Uplink{Epoch: c.master.Epoch(), Calls: []*pb.Call{closing}})
	c.advance(10 * time.Millisecond)
	if c.state.Session(token) != nil {
		t.Fatal("the session did not close")
	}
	if revision := c.write("/f"); *revision == 0 {
		t.Error("the write waits")
	}
}

// A proxy starts each link with empty windows, and sends its calls again.
func TestCallsThatWaitForARosterAreNotKeptForEveryClosedLink(t *testing.T) {
	c := newPopularCell(t)
	c.script("hold-log")
	const client, first, last = 77, master.LinkID(100), master.LinkID(150)
	replies := 0
	c.overhear = func(d *pb.Downlink) {
		for _, r := range d.Replies {
			if slices.Contains(r.Clients, client) {
				replies++
			}
		}
	}
	token := pb.Token(c.clients[0].session.Secret(), administrator)
	var batches []weak.Pointer[pb.Uplink]
	for id := first; id <= last; id++ {
		call := &pb.Call{Client: client, Session: token, Request: &pb.Request{Id: 1, Read: &pb.Read{Name: "/f", Interest: 1}}}
		up := &pb.Uplink{Epoch: c.master.Epoch(), Tracker: 9, Reads: true, Calls: []*pb.Call{call}}
		batches = append(batches, weak.Make(up))
		c.master.LinkUp(c.now, id)
		c.master.Receive(c.now, id, up)
		if id < last {
			c.master.LinkDown(id)
		}
	}
	runtime.GC()
	if kept := slices.DeleteFunc(batches, func(p weak.Pointer[pb.Uplink]) bool { return p.Value() == nil }); len(kept) > 2 {
		t.Errorf("the master keeps %d batches for one open link", len(kept))
	}
	early := replies
	c.script("resume-log")
	if early != 0 || replies != 1 {
		t.Errorf("the open link had %d replies before the roster was committed, and %d after", early, replies)
	}
}
