package relay

import (
	"slices"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

func TestBatchesAreSpacedWhenCreditIsSlow(t *testing.T) {
	testSpacing(t, 20*time.Millisecond)
}

func TestBatchesAreSpacedOnASlowLink(t *testing.T) { testSpacing(t, 400*time.Millisecond) }

func testSpacing(t *testing.T, trip time.Duration) {
	turn := trip / 40
	f := newFleet(t, 50)
	var creditAt []clock.Instant
	askedAt := map[uint64]clock.Instant{}
	for i := range 1000 {
		f.time = f.time.Add(turn)
		f.ask(ClientID(1+i%50), &pb.Request{Change: &pb.Change{Txn: &pb.Txn{Ops: []*pb.Op{{Path: "/"}}}}})
		askedAt[f.lastID] = f.time
		if len(creditAt) > 0 && creditAt[0] <= f.time {
			creditAt = creditAt[1:]
			f.say(&pb.Downlink{Taken: 1})
		}
		if len(f.calls) == 0 {
			continue
		}
		creditAt = append(creditAt, f.time.Add(trip))
		if waited := f.time.Sub(askedAt[f.calls[0].Request.Id]); i > 500 && waited > trip/batchesPerTrip+turn {
			t.Fatalf("a call waited %v at the proxy, with a round trip of %v", waited, trip)
		}
		f.calls = nil
	}
}

// A busyMaster takes calls in order, at a cost for each, and is a round trip from a proxy with a backlog.
type busyMaster struct {
	*fleet
	cost, trip time.Duration
	freeAt     clock.Instant
	credits    []credit // oldest first
	shortQueue bool
}

type credit struct {
	at     clock.Instant
	waited time.Duration
	calls  int
}

func newBusyMaster(t *testing.T, backlog int, cost, trip time.Duration) *busyMaster {
	m := &busyMaster{fleet: newFleet(t, 1), cost: cost, trip: trip}
	m.cell.proxies = slices.Repeat([]*pb.ProxyStatus{{}}, 16)
	m.out = m
	for range backlog {
		m.ask(1, writeOf(0, nil))
	}
	return m
}

func (m *busyMaster) ToReplica(_ string, batch *pb.Uplink) {
	if batch.IsBulk() {
		m.freeAt = max(m.freeAt, m.time).Add(time.Duration(len(batch.Calls)) * m.cost)
		m.credits = append(m.credits, credit{m.freeAt.Add(m.trip), m.freeAt.Sub(m.time), len(batch.Calls)})
	}
}

// run returns for what part of the time the master was busy, and the longest that a batch waited there.
func (m *busyMaster) run(d time.Duration) (busy float64, longest time.Duration) {
	calls := 0
	for end := m.time.Add(d); m.time < end; m.wait(500 * time.Microsecond) {
		for len(m.credits) > 0 && m.credits[0].at <= m.time {
			c := m.credits[0]
			m.credits = m.credits[1:]
			calls += c.calls
			longest = max(longest, c.waited)
			m.say(&pb.Downlink{Taken: 1, ShortQueue: m.shortQueue, WaitedMicros: uint32(max(c.waited.Microseconds(), 1))})
		}
	}
	return float64(time.Duration(calls)*m.cost) / float64(d), longest
}

func TestAFullMasterIsKeptBusyWithAShortQueue(t *testing.T) {
	for _, cost := range []time.Duration{100 * time.Microsecond, 200 * time.Microsecond} {
		for _, trip := range []time.Duration{0, 5 * time.Millisecond, 50 * time.Millisecond} {
			m := newBusyMaster(t, 30_000, cost, trip)
			m.run(time.Second)
			if busy, longest := m.run(time.Second); busy < 0.85 || longest > 2*pb.QueueTarget {
				t.Errorf("at %v a call and %v away, it was %.2f busy, and calls waited there for %v", cost, trip, busy, longest)
			}
		}
	}
}

// A light principal's calls wait behind all that is out, so only a master that is far may be sent much.
func TestAHerdBesideALightPrincipalHasMoreInFlightOnlyIfTheMasterIsFar(t *testing.T) {
	for name, c := range map[string]struct {
		trip        time.Duration
		least, most int
	}{"busy": {time.Millisecond, 80, 240}, "far": {200 * time.Millisecond, 800, fullBatches * maxBatchCalls}} {
		m := newBusyMaster(t, 30_000, 50*time.Microsecond, c.trip)
		m.shortQueue = true
		m.run(time.Second + 10*c.trip)
		if out := m.uplink.priority.out.calls; out < c.least || out > c.most {
			t.Errorf("a %s master has %d calls to take, want %d to %d", name, out, c.least, c.most)
		}
	}
}

func TestABacklogWaitsAtTheProxyWhileTheMasterIsSlow(t *testing.T) {
	m := newBusyMaster(t, 30_000, 5*time.Millisecond, time.Millisecond)
	m.run(8 * time.Second)
	if out := m.uplink.priority.out.calls; out > minWindowCalls {
		t.Errorf("a slow master has %d calls to take", out)
	}
	m.cost = time.Microsecond
	m.trip = 50 * time.Millisecond
	m.run(time.Second)
	if out := m.uplink.priority.out.calls; out != cellCalls/16 {
		t.Errorf("once it had recovered it had %d", out)
	}
}

func TestAFailoversBacklogLeavesAtOnce(t *testing.T) {
	const backlog = 600
	w := newTenants(backlog)
	w.LinkDown("r1")
	for id := range ClientID(backlog) {
		w.ask(id, writeOf(1, nil))
	}
	w.ask(bystander, writeOf(1, nil))
	w.announce("r2", 2)
	if sent := len(w.callers()); sent != backlog+1 {
		t.Errorf("the new master was sent %d calls before its first credit", sent)
	}
}
