package relay

import (
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
)

// wantAsked checks whose calls are at the master.
func (f *fleet) wantAsked(ids ...ClientID) {
	f.t.Helper()
	f.wait(time.Second) // for the window, which is narrow while several principals are calling
	same := len(f.calls) == len(ids)
	for i := 0; same && i < len(ids); i++ {
		same = ClientID(f.calls[i].Client) == ids[i]
	}
	if !same {
		f.t.Fatalf("the master has %v, want the calls of %v", f.calls, ids)
	}
}

// newSharingFleet returns one in which client 3's read is at the master, and client 2's waits for it.
func newSharingFleet(t *testing.T) *fleet {
	f := newFleet(t, 4)
	f.open(5, "other")
	f.ShareReadsFrom(2)
	f.poll(1, 2, 3)
	f.wantAsked(1)
	f.reply(fileAt(10, 11))
	f.wantAsked(3)
	return f
}

func TestSharedAnswerGoesOnlyToEarlierReads(t *testing.T) {
	f := newSharingFleet(t)
	f.poll(4)
	f.reply(fileAt(10, 12))
	f.wantHeard(2, "cache 12")
	f.wantHeard(4, "")
	f.wantAsked(4)
}

func TestMasterIsToldHowLongSharingWatchersHaveWaited(t *testing.T) {
	f := newSharingFleet(t)
	if waited := time.Duration(f.calls[0].Waited); waited.Round(time.Second) != time.Second {
		t.Errorf("the second question has waited a second for the first, and says %v", waited)
	}
	f.reply(fileAt(10, 12))
	f.poll(4)
	if f.wantAsked(4); f.calls[0].Waited != 0 {
		t.Errorf("a read that has just come has waited %d ns", f.calls[0].Waited)
	}
}

func TestLateReadsDoNotWaitForAnAnswerThatTheyCannotUse(t *testing.T) {
	f := newFleet(t, 3)
	f.ShareReadsFrom(2)
	readInOneTurn := func(ids ...ClientID) {
		for _, id := range ids {
			f.FromClient(f.time, id, &pb.ClientFrame{Requests: []*pb.Request{{Id: 99, Read: &pb.Read{Name: "/f", Interest: 5, Known: 10}}}})
		}
		f.Flush()
	}
	readInOneTurn(1)
	readInOneTurn(2, 3)
	f.wantAsked(1, 3)
	f.reply(fileAt(10, 11))
	f.wantHeard(2, "")
	f.reply(fileAt(10, 12))
	f.wantHeard(2, "cache 12")
	f.wantAsked()
	if n := len(f.uplink.sharedReads); n > 0 {
		t.Errorf("%d questions are left", n)
	}
}

func TestReadIsSharedOnlyWithinAPrincipalAndAConfirmedInterest(t *testing.T) {
	f := newSharingFleet(t)
	f.poll(5)
	f.ask(4, &pb.Request{Read: &pb.Read{Name: "/f", Interest: 6, Known: 10, Wait: true}})
	f.wantAsked(3, 5, 4)
}

func TestErrorsAndLeaveToCacheANewFileAreNotShared(t *testing.T) {
	absent := &pb.Reply{Answer: &pb.Answer{Cacheable: true}}
	for _, reply := range []*pb.Reply{fileAt(12, 12), absent, {Error: pb.Errorf(pb.Code_EXPIRED, "expired")}} {
		f := newSharingFleet(t)
		f.reply(reply)
		f.wantHeard(2, "")
		f.wantAsked(2)
	}
}

func TestSharedReadOutlastsItsSenderAndItsMaster(t *testing.T) {
	f := newSharingFleet(t)
	f.poll(4)
	f.Disconnect(3)
	f.wantAsked(3, 4)
	f.failover()
	for len(f.calls) > 0 {
		f.reply(fileAt(10, 12))
	}
	f.wantHeard(2, "cache 12")
	f.wantHeard(4, "cache 12")
}

// BenchmarkPublish is a relay's whole work for one change to a file that all its clients watch.
func BenchmarkPublish(b *testing.B) {
	const clients = 15_000
	f := newFleet(b, clients)
	finish := func() {
		for f.FanningOut() {
			f.FanOut(f.time)
		}
	}
	id := uint64(0)
	for b.Loop() {
		id++
		f.invalidate(id, "/f")
		for c := range ClientID(clients) {
			finish()
			f.acknowledge(c+1, id)
			f.poll(c + 1)
		}
		for len(f.calls) > 0 {
			f.reply(fileAt(10, 11))
		}
		finish()
		clear(f.heard)
	}
}

func TestWatchersNeedNoQuestionAfterTheCommit(t *testing.T) {
	const watchers = 20
	f := newFleet(t, watchers)
	f.invalidate(1, "/f")
	for id := range ClientID(watchers) {
		if len(f.calls) > 1 {
			t.Fatalf("the master has %d questions before all have acknowledged", len(f.calls))
		}
		poll := &pb.Request{Id: 1 << 20, Read: &pb.Read{Name: "/f", Interest: 5, Known: 10, Wait: true}}
		f.send(id+1, &pb.ClientFrame{Acks: []*pb.Ack{{Epoch: f.epoch, Id: 1}}, Requests: []*pb.Request{poll}})
	}
	f.wantAcks(1)
	f.wantAsked(1, watchers)
	clear(f.heard)
	f.reply(fileAt(10, 11))
	f.reply(fileAt(10, 11))
	f.wantAsked()
	for id := range ClientID(watchers) {
		f.wantHeard(id+1, "cache 11")
	}
}
