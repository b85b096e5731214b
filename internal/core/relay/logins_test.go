package relay

import (
	"slices"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// arrive has so many clients ask for sessions, from the first id on.
func (f *fleet) arrive(first ClientID, clients int, principal string) {
	for id := first; id < first+ClientID(clients); id++ {
		f.Connect(id, &pb.Principal{Name: principal}, 0)
		f.FromClient(f.time, id, &pb.ClientFrame{Requests: []*pb.Request{{Id: 1, Open: &pb.Open{}}}})
	}
	f.Flush()
}

func (f *fleet) openOldest() {
	f.reply(&pb.Reply{Opened: &pb.Opened{Secret: f.calls[0].Client, Leases: testLeases}})
}

func (f *fleet) isToldToWait(id ClientID) bool {
	f.send(id, &pb.ClientFrame{Ping: true})
	return f.heard[id][len(f.heard[id])-1].Stay
}

// logIn plays a master that takes so long over each login, in order, and is a round trip away.
// It returns how long a crowd took, and the longest that another call would have waited at the master.
func (f *fleet) logIn(clients int, cost, roundTrip time.Duration) (took, longestQueue time.Duration) {
	began, busyUntil := f.time, f.time
	f.arrive(1, clients, "fleet")
	var due []clock.Instant // of each of f.calls
	var credits []credit
	for ; len(f.calls) > 0; f.wait(time.Millisecond) {
		for ; len(due) > 0 && due[0] <= f.time; due = due[1:] {
			call := f.calls[0]
			f.calls = f.calls[1:]
			opened := &pb.Reply{Opened: &pb.Opened{Secret: call.Client, Leases: testLeases}}
			f.FromReplica("master", &pb.Downlink{Epoch: f.epoch, Replies: []*pb.Replies{{Reply: opened, Clients: []uint64{call.Client}, Ids: []uint64{1}}}})
		}
		for ; len(credits) > 0 && credits[0].at <= f.time; credits = credits[1:] {
			f.say(&pb.Downlink{Taken: 1, WaitedMicros: uint32(max(credits[0].waited.Microseconds(), 1))})
		}
		f.Flush()
		for _, batch := range f.uplink.priority.batches[len(credits):] {
			for range batch.calls {
				busyUntil = max(busyUntil, f.time).Add(cost)
				due = append(due, busyUntil.Add(roundTrip))
			}
			credits = append(credits, credit{at: busyUntil.Add(roundTrip), waited: busyUntil.Sub(f.time)})
		}
		longestQueue = max(longestQueue, busyUntil.Sub(f.time))
	}
	if len(f.clients.bySession) != clients || f.Stats().WaitingLogins != 0 {
		f.t.Fatalf("%d of %d logged in, and %d wait", len(f.clients.bySession), clients, f.Stats().WaitingLogins)
	}
	return f.time.Sub(began), longestQueue
}

// newReturningZone returns an empty proxy in a cell whose other proxy has many clients.
func newReturningZone(t *testing.T) *fleet {
	f := newFleet(t, 0)
	f.cell.proxies = []*pb.ProxyStatus{{}, {Clients: 100_000}}
	return f
}

func TestAProxyWithFewClientsGetsItsShareOfAFullMaster(t *testing.T) {
	few, many := newReturningZone(t), newFleet(t, 0)
	few.logins.quickest, many.logins.quickest = time.Millisecond, time.Millisecond
	tookFew, _ := few.logIn(3000, 0, 50*time.Millisecond)
	if tookMany, _ := many.logIn(3000, 0, 50*time.Millisecond); tookFew > tookMany {
		t.Errorf("its crowd took %v, and another proxy's %v", tookFew, tookMany)
	}
}

// Other work keeps each call at the master for 100 ms. The last to arrive is the later client.
func TestAFleetLogsInQuicklyAtAMasterThatIsFull(t *testing.T) {
	f := newReturningZone(t)
	f.logins.quickest = time.Millisecond
	if took, _ := f.logIn(3000+1, 0, 100*time.Millisecond); took > servedWithin {
		t.Errorf("it logged in after %v", took)
	}
}

func TestALaterClientDoesNotWaitBehindItsFleet(t *testing.T) {
	const crowd, later = 3000, 5000
	f := newFleet(t, 0)
	f.arrive(1, crowd, "fleet")
	f.wait(latecomerAfter)
	f.arrive(later, 1, "fleet")
	for ahead := 0; f.calls[0].Client != later; ahead++ {
		if ahead > firstLoginWindow+latecomersTurn {
			t.Fatalf("%d have logged in ahead of it", ahead)
		}
		f.openOldest()
	}
}

func TestACrowdLogsInAtTheMastersPaceWithoutQueueingThere(t *testing.T) {
	const clients = 5000
	for _, cost := range []time.Duration{200 * time.Microsecond, 500 * time.Microsecond} {
		for _, roundTrip := range []time.Duration{time.Millisecond, 20 * time.Millisecond} {
			took, queue := newReturningZone(t).logIn(clients, cost, roundTrip)
			if took > clients*cost+time.Second || queue > 2*pb.QueueTarget {
				t.Errorf("at %v each and %v away they took %v, and others waited %v", cost, roundTrip, took, queue)
			}
		}
	}
}

func TestACellThatHasBecomeSlowDoesNotStarveACrowd(t *testing.T) {
	f := newReturningZone(t)
	f.logins.quickest = time.Millisecond
	if took, _ := f.logIn(15_000, 0, 100*time.Millisecond); took > 21*time.Second {
		t.Errorf("they took %v", took)
	}
}

func TestACrowdTooLargeForTheMasterStillLeavesItsQueueBounded(t *testing.T) {
	const clients, cost = 5000, 10 * time.Millisecond
	if took, queue := newFleet(t, 0).logIn(clients, cost, time.Millisecond); took > clients*cost+time.Second || queue > 2*time.Second {
		t.Errorf("they took %v, and others waited %v", took, queue)
	}
}

func TestSlowFirstReadsHoldLoginsBack(t *testing.T) {
	f := newFleet(t, 1)
	f.arrive(2, 100, "fleet")
	q := f.logins.byPrincipal["fleet"]
	for range 20 {
		f.paceLogins(f.clients.byID[1], &call{Request: &pb.Request{Read: &pb.Read{First: true}}, queuedAt: f.time.Add(-time.Second)})
		f.openOldest()
	}
	if q.atMaster >= firstLoginWindow {
		t.Errorf("%d Opens are at the master", q.atMaster)
	}
}

func TestSlowJoinsHoldLoginsBack(t *testing.T) {
	f := newFleet(t, 1)
	f.arrive(2, 100, "fleet")
	join := &pb.Request{Change: &pb.Change{Txn: &pb.Txn{Ops: []*pb.Op{{Kind: pb.Op_CREATE, Ephemeral: true}}}}}
	for range 20 {
		f.paceLogins(f.clients.byID[1], &call{Request: join, queuedAt: f.time.Add(-time.Second)})
		f.openOldest()
	}
	if q := f.logins.byPrincipal["fleet"]; q.atMaster >= firstLoginWindow {
		t.Errorf("%d Opens are at the master", q.atMaster)
	}
}

func TestACrowdKeepsNoOtherPrincipalFromLoggingIn(t *testing.T) {
	f := newFleet(t, 0)
	f.arrive(1, 1000, "fleet")
	f.arrive(5000, 1, "other")
	f.wait(4 * time.Millisecond)
	if last := f.calls[len(f.calls)-1]; last.Client != 5000 || len(f.calls) != firstLoginWindow+1 {
		t.Errorf("it sent %d Opens, of which the last is client %d's", len(f.calls), last.Client)
	}
}

func TestLoginsKeepTheirPlacesThroughDeparturesAndAFailover(t *testing.T) {
	const crowd, leavers = 200, 100
	f := newFleet(t, 0)
	f.arrive(1, crowd, "fleet")
	for id := range ClientID(leavers) {
		f.Disconnect(leavers - id)
	}
	if f.failover(); len(f.calls) != firstLoginWindow {
		t.Fatalf("the new master was sent %d Opens", len(f.calls))
	}
	var order []uint64
	for len(f.calls) > 0 {
		order = append(order, f.calls[0].Client)
		f.openOldest()
	}
	if len(order) != crowd-leavers || !slices.IsSorted(order) {
		t.Errorf("they logged in as %v", order)
	}
	if f.wait(stuckAfter); len(f.logins.byPrincipal) != 0 || f.Stats().WaitingLogins != 0 {
		t.Errorf("it still has %+v", f.logins)
	}
}

func TestAClientIsToldToWaitOnlyWhileTheQueueMoves(t *testing.T) {
	const last = 1000
	f := newFleet(t, 0)
	if f.arrive(1, last, "fleet"); len(f.heard[1]) != 0 || len(f.heard[last]) != 1 || !f.heard[last][0].Stay {
		t.Fatalf("the first heard %v, and the last %v", f.heard[1], f.heard[last])
	}
	if f.wait(sessionlessTimeout + stuckAfter); f.isToldToWait(last) {
		t.Error("it is told to wait for a master that answers no Open")
	}
	if f.openOldest(); !f.isToldToWait(last) || len(f.SessionlessConns()) != 0 {
		t.Error("it may not wait, though the queue moves")
	}
	if f.LinkDown("master"); f.isToldToWait(last) {
		t.Error("it is told to wait at a proxy with no master")
	}
}
