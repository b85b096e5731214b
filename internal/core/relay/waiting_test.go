package relay

import (
	"slices"
	"testing"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

func TestKeepAlivesTellOfTheOldestChangeThatIsUnanswered(t *testing.T) {
	w, now := newRecorder(1), clock.Instant(1)
	w.announce("r1", 1)
	send := func(id uint64, lane uint32) {
		change := &pb.Change{Lane: lane, Acquire: &pb.Acquire{Path: "/f"}}
		w.FromClient(now, 0, &pb.ClientFrame{Requests: []*pb.Request{{Id: id, Change: change}}})
	}
	expect := func(when string, want ...uint64) {
		t.Helper()
		now = now.Add(reportWaitingEvery)
		w.announce("r1", 1)
		w.up = nil
		w.FromClient(now, 0, &pb.ClientFrame{KeepAlive: int64(now)})
		w.sendKeepAlives()
		if ka := w.up[len(w.up)-1].KeepAlives; len(ka.Sessions) != 1 || !slices.Equal(ka.WaitingRequests, want) {
			t.Errorf("%s it sent %v, want requests %v", when, ka, want)
		}
	}
	send(1, 0)
	expect("with a change in lane 0")
	send(9, 2)
	send(7, 1)
	expect("with two more", 7)
	expect("with the same", 7)

	for id := range uint64(maxClientCalls) {
		w.ask(0, &pb.Request{Id: 100 + id, Read: &pb.Read{Name: "/"}})
	}
	send(5, 3)
	expect("with no room for an older one", 5)
	expect("once that is no longer sent", 7)
}
