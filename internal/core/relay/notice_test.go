package relay

import (
	"math"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
)

func (f *fleet) takeNotice(client ClientID, id uint64, notice time.Duration) {
	f.send(client, &pb.ClientFrame{Acks: []*pb.Ack{{Epoch: f.epoch, Id: id, Notice: int64(notice)}}})
}

func TestNoticeIsWaitedOutFromItsAcknowledgement(t *testing.T) {
	for _, c := range []struct{ late, taken, want time.Duration }{
		{late: time.Second, taken: maxNotice / 2, want: maxNotice / 2},
		{taken: math.MaxInt64, want: maxNotice},
		{late: cacheLease - time.Millisecond, taken: maxNotice, want: time.Millisecond},
	} {
		f := newFleet(t, 1)
		f.invalidate(1, "/f")
		f.wait(c.late)
		f.takeNotice(1, 1, c.taken)
		f.wait(c.want - 1)
		f.wantAcks()
		f.wait(1)
		f.wantAcks(1)
	}
}

// A silent cacher can keep thousands open, and Flush ends every step of a proxy.
func TestFlushLooksOnlyAtInvalidationsWithNotice(t *testing.T) {
	f := newFleet(t, 1)
	f.invalidate(1, "/f")
	f.invalidate(2, "/f")
	f.takeNotice(1, 1, maxNotice)
	f.time = f.time.Add(cacheLease)
	f.send(1, &pb.ClientFrame{})
	f.wantAcks(1)
	f.wait(0)
	f.wantAcks(2)
}

func TestCacherOnNoticeIsWaitedForAfterItHasLeft(t *testing.T) {
	f := newFleet(t, 1)
	f.invalidate(1, "/f")
	f.takeNotice(1, 1, maxNotice)
	f.Disconnect(1)
	f.wait(maxNotice / 2)
	f.wantAcks()
	f.failover()
	f.invalidate(1, "/f")
	f.wait(maxNotice/2 - 1)
	f.wantAcks()
	f.wait(cacheLease)
	f.wantAcks(1)
}

func TestCacherOnNoticeIsToldByTheNextMaster(t *testing.T) {
	f := newFleet(t, 1)
	f.invalidate(1, "/f")
	f.takeNotice(1, 1, maxNotice)
	f.failover()
	f.invalidate(1, "/f")
	f.wantAcks()
	f.acknowledge(1, 1)
	f.wantAcks(1)
}

func TestNoticeLastsUntilAboutTheEndOfTheFanout(t *testing.T) {
	const clients, beyond = cachersWithoutNotice + 2*fanoutPart, 2 * fanoutPart
	f := newFleet(t, clients)
	f.invalidate(1, "/f")
	for c := range ClientID(clients) {
		f.FanOut(f.time)
		f.time = f.time.Add(time.Millisecond / 10)
		f.acknowledge(c+1, 1)
	}
	first, last := f.heard[1][0].Notice, f.heard[clients][0].Notice
	if time.Duration(first) != beyond*firstTimePerCacher || last != 0 {
		t.Errorf("the first was given %d ns, and the last %d", first, last)
	}
	if next := f.notice.length(0, 0, clients); next != 2*time.Duration(first) {
		t.Errorf("after one slow fan-out the first is given %v", next)
	}
}

func TestNoticeFollowsAFanoutThatIsSlowerThanTheLast(t *testing.T) {
	const clients, perCacher = 4 * cachersWithoutNotice, 100 * time.Microsecond
	f := newFleet(t, clients)
	f.invalidate(1, "/f")
	for c := range ClientID(clients) {
		f.FanOut(f.time)
		f.time = f.time.Add(perCacher)
		f.acknowledge(c+1, 1)
	}
	got, left := time.Duration(f.heard[clients/2][0].Notice), clients/2*perCacher
	if got < left/3 || got > left {
		t.Errorf("with %v to go, a cacher was given %v", left, got)
	}
}
