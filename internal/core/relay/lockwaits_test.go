package relay

import (
	"slices"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/budget"
	"github.com/tallowmere/bastion/internal/pb"
)

func awaitOf(id uint64) *pb.Request { return &pb.Request{Id: id, Await: &pb.Await{Claim: id}} }

// drain gives credit until all is sent, and returns whose calls were.
func (w *recorder) drain() (sent []uint64) {
	for ids := w.callers(); len(ids) > 0; ids = w.callers() {
		sent = append(sent, ids...)
		w.FromReplica("r1", &pb.Downlink{Epoch: 1, Taken: 2 * batchesPerTrip})
	}
	return sent
}

func TestWaitsForLocksGiveWayToTheirPrincipalsCalls(t *testing.T) {
	const clients, each, user = 1700, 100, 5000
	w := &recorder{refused: map[ClientID]int{}}
	w.Relay = NewWithin(w, budget.Proxy(512<<20))
	w.announce("r1", 1)
	sent := 0
	for c := range ClientID(clients) {
		w.Connect(c, nil, 100+uint64(c))
		for id := range uint64(each) {
			w.ask(c, awaitOf(1+id))
		}
		sent += len(w.drain())
	}
	if sent != clients*each || w.refused[0] != each {
		t.Errorf("%d waits of %d reached the master, and %d of the oldest were ended", sent, clients*each, w.refused[0])
	}
	// The master has the wait, so the refusal may not say that it went no further.
	if f := w.last; f.NoRoom || f.Replies[0].Error.Shed || time.Duration(f.RetryAfterMillis)*time.Millisecond != displacedWaitPause {
		t.Errorf("a wait was ended by %v", f)
	}

	w.Connect(user, nil, 99)
	w.ask(user, writeOf(1, make([]byte, pb.MaxFile)))
	w.ask(0, awaitOf(1))
	if sent := w.drain(); len(sent) != 2 || !slices.Contains(sent, user) {
		t.Errorf("of a write and a repeated wait, those of %v were sent", sent)
	}
	if held, room := w.Stats().WaitingBytes, budget.Proxy(512<<20).Calls(); held > room*2/3 {
		t.Errorf("one principal holds %d bytes of %d", held, room)
	}

	for id := uint64(2); w.refused[user] == 0; id++ {
		w.ask(user, writeOf(id, make([]byte, pb.MaxFile)))
	}
	if waits := w.Handle(user).tenant.waits.bytes; waits < w.Stats().WaitingBytes*2/5 {
		t.Errorf("a flood of writes left the waits %d bytes", waits)
	}
	for _, id := range w.clients.ids() {
		w.Disconnect(id)
	}
	if all := w.clients.tenants.byName[""]; w.Stats().WaitingBytes != 0 || all.waits.calls.Len()+all.waits.bytes+all.demand.unanswered != 0 {
		t.Errorf("with no clients, the relay has %+v", all)
	}
}

func TestAConnectionsWaitsForLocksLeaveItRoomForCalls(t *testing.T) {
	w := newRecorder(1)
	w.announce("r1", 1)
	for id := range uint64(maxClientCalls + 1) {
		w.ask(0, awaitOf(1+id))
	}
	w.ask(0, writeOf(2*maxClientCalls, nil))
	if sent := len(w.drain()); w.refused[0] != 1 || sent != maxClientCalls+1 {
		t.Errorf("%d calls were sent, and %d refused", sent, w.refused[0])
	}
}

func TestWaitsThatCannotGiveWayLeaveTheirPrincipalRoomForCalls(t *testing.T) {
	const clients, each, user, writes = 1700, 100, 5000, 500
	for name, wait := range map[string]func(uint64) *pb.Request{
		"waits for locks that have not been sent": awaitOf,
		"watches": func(id uint64) *pb.Request {
			return &pb.Request{Id: id, Read: &pb.Read{Name: "/f", Interest: id, Known: 1, Wait: true}}
		},
	} {
		w := &recorder{refused: map[ClientID]int{}}
		w.Relay = NewWithin(w, budget.Proxy(512<<20))
		w.announce("r1", 1)
		for c := range ClientID(clients) {
			w.Connect(c, nil, 100+uint64(c))
			for id := range uint64(each) {
				w.ask(c, wait(1+id))
			}
		}
		w.Connect(user, nil, 99)
		for id := range uint64(writes) {
			w.ask(user, writeOf(1+id, make([]byte, 1000)))
		}
		if w.refused[user] > 0 || w.refused[clients-1] == 0 {
			t.Errorf("beside %s, %d writes were refused, and %d of the last client's waits", name, w.refused[user], w.refused[clients-1])
		}
	}
}
