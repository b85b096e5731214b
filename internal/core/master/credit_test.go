package master

import (
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/master/link"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

func TestABacklogThatStandsEarnsNoCredit(t *testing.T) {
	b, now := newBatcher(1, state.New()), clock.Instant(time.Hour)
	b.hasRoom(now)
	for len(b.unproposed) < 2 {
		b.add([]*change{{command: &pb.Command{Evict: 1}}})
	}
	if _, calls := b.hasRoom(now.Add(pb.QueueTarget)); !calls {
		t.Error("a burst closed the proxies' windows")
	}
	if reads, calls := b.hasRoom(now.Add(2 * pb.QueueTarget)); calls || !reads {
		t.Errorf("once it had stood, room for reads: %v, and for calls: %v", reads, calls)
	}
	b.unproposed = b.unproposed[1:]
	if _, calls := b.hasRoom(now.Add(time.Second)); !calls {
		t.Error("less than an entry that waits for a slow disk keeps others from joining it")
	}
}

func TestALimitOnTheLogWithholdsOnlyCreditForCalls(t *testing.T) {
	m := &Master{batcher: newBatcher(1, state.New())}
	m.LimitLog(1000)
	m.batcher.credit.noteLogged(0, 1000)
	for after, want := range map[time.Duration]bool{time.Second / 2: false, time.Second: true} {
		if reads, calls := m.batcher.hasRoom(clock.Instant(after)); calls != want || !reads {
			t.Errorf("%v after a second's worth, room for reads: %v, and for calls: %v", after, reads, calls)
		}
	}
	m.LimitLog(0)
	if _, calls := m.batcher.hasRoom(0); !calls {
		t.Error("the limit outlasts its end")
	}
}

// creditAfter has a batch join so many changes in the log, whose entries commit in a time. It returns what its proxy is told after a delay.
func creditAfter(logged int, commit, delay time.Duration) *pb.Downlink {
	b, links, now := newBatcher(1, state.New()), &link.Table{}, clock.Instant(time.Hour)
	for range logged {
		b.add([]*change{{command: &pb.Command{Evict: 1}}})
	}
	b.credit.noteApplied(now, time.Millisecond)
	b.oweCredit(now, links.Add(1), now)
	if commit <= delay {
		b.credit.noteApplied(now.Add(commit), commit)
	}
	b.credit.payDue(now.Add(delay))
	told := &pb.Downlink{}
	links.Flush(link.Turn{Now: now.Add(delay), RoomForCalls: true}, func(_ LinkID, d *pb.Downlink) { told = d })
	return told
}

func TestCreditWaitsForAQueueInTheLog(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		logged        int
		commit, delay time.Duration
		waited        time.Duration // zero for no credit
	}{
		"no queue":                {fewLogged, time.Second, ms, ms},
		"before the commit":       {fewLogged + 1, 30 * ms, 29 * ms, 0},
		"less two quick commits":  {fewLogged + 1, 30 * ms, 30 * ms, 28 * ms},
		"before it looks stalled": {fewLogged + 1, time.Second, maxCreditDelay, maxCreditDelay - 2*ms},
	} {
		d := creditAfter(c.logged, c.commit, c.delay)
		if got := time.Duration(d.WaitedMicros) * time.Microsecond; got != c.waited || (d.Taken == 1) != (c.waited > 0) {
			t.Errorf("%s: credit for %d batches, which waited %v", name, d.Taken, got)
		}
	}
}
