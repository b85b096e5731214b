package relay

import (
	"slices"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

func TestSessionlessConnsAreThoseWithNoLiveSessionOfTheirOwn(t *testing.T) {
	const silent, unanswered, renewed, replaced, replacing, opened = 0, 1, 2, 3, 4, 5
	leases := &pb.Leases{Session: int64(10 * time.Second)}
	w := newRecorder(replaced + 1)
	w.Connect(replacing, nil, 100+replaced)
	w.Connect(opened, nil, 0)
	w.announce("r1", 1)
	for id := ClientID(unanswered); id <= replacing; id++ {
		if w.FromClient(1, id, &pb.ClientFrame{KeepAlive: int64(id)}); id != unanswered {
			w.FromReplica("r1", &pb.Downlink{Leases: leases, Renewed: &pb.KeepAlives{Sessions: []uint64{w.clients.byID[id].token}, Stamps: []int64{int64(id)}}})
		}
	}
	w.ask(opened, &pb.Request{Id: 1, Open: &pb.Open{}})
	w.finishCall(w.clients.byID[opened], 1, &pb.Reply{Opened: &pb.Opened{Secret: 1, Leases: leases}})

	want := func(after time.Duration, ids ...ClientID) {
		t.Helper()
		if w.Tick(clock.Instant(after)); !slices.Equal(w.SessionlessConns(), ids) {
			t.Errorf("after %v the sessionless connections are %v, want %v", after, w.SessionlessConns(), ids)
		}
	}
	want(time.Second)
	want(5*time.Second, silent, unanswered, replaced)
	want(time.Minute, silent, unanswered, renewed, replaced, replacing, opened)
	w.LinkDown("r1")
	want(time.Hour)

	// No lease has outlasted the outage, and the next master has yet to renew any.
	w.announce("r2", 2)
	want(time.Hour + time.Second)
	want(time.Hour+5*time.Second, silent, unanswered, renewed, replaced, replacing, opened)
}
