package relay

import (
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// A lateFleet's clients acknowledge after delays that the kernel does not know of. Nothing else is slow.
type lateFleet struct {
	*fleet
	delay  func(ClientID) time.Duration
	acks   map[clock.Instant][]ClientID
	toldAt map[ClientID]clock.Instant
}

const lateStep = 200 * time.Microsecond

// newLateFleet returns one whose clients up to tenants have one principal, and the next others another.
func newLateFleet(t *testing.T, tenants, others ClientID, delay func(ClientID) time.Duration) *lateFleet {
	f := &lateFleet{fleet: newFleet(t, int(tenants)), delay: delay, acks: map[clock.Instant][]ClientID{}, toldAt: map[ClientID]clock.Instant{}}
	for id := range others {
		f.open(tenants+id+1, "other")
	}
	f.out = f
	return f
}

func (f *lateFleet) ToClient(id ClientID, _ *pb.ServerFrame, _ bool) {
	at := f.time.Add(lateStep + f.delay(id))
	f.acks[at] = append(f.acks[at], id)
	f.toldAt[id] = f.time
}

func (f *lateFleet) startTelling(first, last ClientID) {
	fanout := &pb.Fanout{Invalidation: &pb.Invalidation{Epoch: f.epoch, Id: uint64(first), Name: "/f"}}
	for id := first; id <= last; id++ {
		fanout.Sessions = append(fanout.Sessions, f.Handle(id).token)
	}
	f.say(&pb.Downlink{Fanouts: []*pb.Fanout{fanout}})
}

// runUntilTold returns how long that takes.
func (f *lateFleet) runUntilTold(id ClientID) time.Duration {
	began := f.time
	for f.toldAt[id] == 0 && f.time.Sub(began) < time.Minute {
		f.time = f.time.Add(lateStep)
		if f.time.Sub(1)%(10*time.Millisecond) == 0 {
			f.Tick(f.time)
		}
		for _, from := range f.acks[f.time] {
			f.send(from, &pb.ClientFrame{Acks: []*pb.Ack{{Epoch: f.epoch, Id: 1}}, Receipt: true})
		}
		for f.FanningOut() {
			f.FanOut(f.time)
		}
	}
	f.t.Logf("it took %v", f.time.Sub(began))
	return f.time.Sub(began)
}

// mostlyLate leaves a few prompt, so that the delay is not that of distance.
func mostlyLate(id ClientID) time.Duration {
	if id%50 == 0 {
		return 0
	}
	return 80 * time.Millisecond
}

func TestDistanceBehindATCPRelayIsNotCongestion(t *testing.T) {
	const clients = 15_000
	for _, distance := range []time.Duration{10 * time.Millisecond, 50 * time.Millisecond, 150 * time.Millisecond} {
		f := newLateFleet(t, clients, 0, func(ClientID) time.Duration { return distance })
		f.startTelling(1, clients)
		if took := f.runUntilTold(clients); took > 12*distance {
			t.Errorf("at a distance of %v it took %v", distance, took)
		}
	}
}

func TestLateClientsAreAllToldWithinACacheLease(t *testing.T) {
	const clients = 15_000
	f := newLateFleet(t, clients, 0, mostlyLate)
	f.startTelling(1, clients)
	if took := f.runUntilTold(clients); took >= cacheLease {
		t.Errorf("it took %v", took)
	}
}

func TestOnePrincipalsLateAcknowledgementsDoNotSlowAnothersFanout(t *testing.T) {
	const tenants, others = 10_000, 5000
	for _, fanouts := range []ClientID{1, 50} {
		f := newLateFleet(t, tenants, others, func(id ClientID) time.Duration {
			if id > tenants {
				return 0
			}
			return mostlyLate(id)
		})
		for i := range fanouts {
			f.startTelling(i*tenants/fanouts+1, (i+1)*tenants/fanouts)
		}
		f.runUntilTold(tenants/fanouts*(fanouts-1) + 1)
		f.startTelling(tenants+1, tenants+others)
		if took := f.runUntilTold(tenants + others); took > 20*time.Millisecond {
			t.Errorf("beside %d late fan-outs it took %v", fanouts, took)
		}
	}
}
