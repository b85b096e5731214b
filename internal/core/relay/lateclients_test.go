package relay

import (
	"fmt"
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
			if f.Handle(from) != nil {
				f.send(from, &pb.ClientFrame{Acks: []*pb.Ack{{Epoch: f.epoch, Id: 1}}, Receipt: true})
			}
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

func TestClientsThatBecomeLateAreAllToldWithinACacheLease(t *testing.T) {
	const clients = 15_000
	f := newLateFleet(t, clients, 0, func(id ClientID) time.Duration {
		if id <= firstFrames {
			return 0
		}
		return mostlyLate(id)
	})
	f.startTelling(1, clients)
	if took := f.runUntilTold(clients); took >= cacheLease {
		t.Errorf("it took %v", took)
	}
}

func TestOnePrincipalsLateAcknowledgementsDoNotSlowAnothersFanouts(t *testing.T) {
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
		f.runUntilTold(firstFrames + 1)
		for i := range fanouts {
			f.startTelling(tenants+i*others/fanouts+1, tenants+(i+1)*others/fanouts)
		}
		if took := f.runUntilTold(tenants + others); took > 30*time.Millisecond {
			t.Errorf("with %d fan-outs each it took %v", fanouts, took)
		}
	}
}

func TestLaneIsForgottenWithItsLastClientButItsNewsStillGoes(t *testing.T) {
	const tenants, others = 1, 4 * firstFrames
	f := newLateFleet(t, tenants, others, mostlyLate)
	f.startTelling(1, tenants+others)
	f.Disconnect(1)
	if took := f.runUntilTold(tenants + others); took >= cacheLease || len(f.fanouts.lanes) != 1 {
		t.Errorf("it took %v, and there are %d lanes", took, len(f.fanouts.lanes))
	}
}

// publishThroughBottleneck reports whether an invalidation, or then the answers, were slow or made a long queue.
// The kernel knows nothing of the distance.
func publishThroughBottleneck(t *testing.T, clients, principals ClientID, distance time.Duration) error {
	const perFrame = 40 * time.Microsecond
	b := newBottleneck(t, 0, perFrame, 200*time.Microsecond+distance)
	b.out = b.fleet
	for id := range clients {
		b.open(id+1, fmt.Sprint("p", id%principals))
	}
	b.out = b
	for _, start := range []func(){func() { b.invalidate(1, "/f") }, b.answerInBatches} {
		start()
		if took := b.run(int(clients)); took > time.Duration(clients)*perFrame*3/2 || b.longestWait > 3*targetDelay+distance {
			return fmt.Errorf("it took %v, and a frame waited for %v", took, b.longestWait)
		}
	}
	return nil
}

// What lanes earn, and what is put down to distance, must not lengthen a queue that is real.
func TestLanesKeepASharedQueueShort(t *testing.T) {
	if err := publishThroughBottleneck(t, 10_000, 50, 0); err != nil {
		t.Errorf("with fifty principals %v", err)
	}
	if err := publishThroughBottleneck(t, 10_000, 1, 20*time.Millisecond); err != nil {
		t.Errorf("behind a TCP relay %v", err)
	}
}

func TestAnswersArePacedThoughEachWatcherHasItsOwnPrincipal(t *testing.T) {
	if err := publishThroughBottleneck(t, 2000, 2000, 0); err != nil {
		t.Error(err)
	}
}

func TestFewPromptClientsDoNotHideTheirPrincipalsDistance(t *testing.T) {
	const clients = 15_000
	f := newLateFleet(t, clients, 0, mostlyLate)
	f.startTelling(1, clients)
	if took := f.runUntilTold(clients); took > 12*mostlyLate(1) {
		t.Errorf("it took %v", took)
	}
}

// Each client's machine is busy with work of its own, whatever the proxy sends.
func TestDelayThatWasThereBeforeIsNotTheFanoutsDoing(t *testing.T) {
	const clients, mostDelay = 15_000, 30 * time.Millisecond
	delay := func(id ClientID) time.Duration { return time.Duration(id*7%31) * time.Millisecond }
	for _, principals := range []ClientID{1, clients} {
		f := newLateFleet(t, 0, 0, delay)
		f.out = f.fleet
		for id := range ClientID(clients) {
			f.open(id+1, fmt.Sprint("p", id%principals))
		}
		f.out = f
		f.startTelling(1, clients)
		if took := f.runUntilTold(clients); took > 12*mostDelay {
			t.Errorf("with %d principals it took %v", principals, took)
		}
	}
}

func (b *bottleneck) answerInBatches() {
	for range b.clients.len() {
		if len(b.calls) == 0 {
			return
		}
		replies := &pb.Replies{Reply: fileAt(10, 11)}
		for _, call := range b.calls {
			replies.Clients = append(replies.Clients, call.Client)
			replies.Ids = append(replies.Ids, call.Request.Id)
		}
		b.calls = nil
		b.say(&pb.Downlink{Bulk: true, Taken: uint32(len(b.uplink.reads.batches)), Replies: []*pb.Replies{replies}})
	}
}

func TestAnswerThatWaitsItsTurnComesOnceThoughTheSameMasterIsDialledAgain(t *testing.T) {
	const clients = 2 * firstFrames
	f := newUnsharedPolls(t, clients)
	f.LinkDown("master")
	f.wait(10 * time.Millisecond)
	f.epoch--
	f.failover()
	for range clients {
		for len(f.calls) > 0 {
			f.reply(fileAt(10, 11))
		}
		f.wait(10 * time.Millisecond)
	}
	for id := range ClientID(clients) {
		f.wantHeard(id+1, "cache 11")
	}
}
