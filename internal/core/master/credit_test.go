package master

import (
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/master/link"
	"github.com/tallowmere/bastion/internal/core/share"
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

// A commitCase has a batch join an entry of so many changes, where small entries have lately taken one time to commit, and this takes another.
type commitCase struct {
	logged        int
	small, commit time.Duration
	shortQueue    bool
}

// creditAfter returns what the batch's proxy is told after a delay.
func (c commitCase) creditAfter(delay time.Duration) *pb.Downlink {
	b, links, now := newBatcher(1, state.New()), &link.Table{}, clock.Instant(time.Hour)
	terms := share.Terms{ShortQueue: c.shortQueue, SmallCommit: c.small}
	b.credit.noteApplied(now, c.small, terms)
	for range c.logged {
		b.add([]*change{{command: &pb.Command{Evict: 1}}})
	}
	b.oweCredit(now, links.Add(1), now)
	if c.commit <= delay {
		b.credit.noteApplied(now.Add(c.commit), c.commit, terms)
	}
	b.credit.payDue(now.Add(delay), maxCreditDelay)
	told := &pb.Downlink{}
	links.Flush(link.Turn{Now: now.Add(delay), RoomForCalls: true}, func(_ LinkID, d *pb.Downlink) { told = d })
	return told
}

func TestCreditWaitsForAQueueInTheLog(t *testing.T) {
	const ms, none = time.Millisecond, -1
	for name, c := range map[string]struct {
		commitCase
		delay, waited time.Duration
	}{
		"no queue":                    {commitCase{64, ms, time.Second, false}, ms, ms},
		"before the commit":           {commitCase{500, ms, 9 * ms, false}, 8 * ms, none},
		"a large entry":               {commitCase{500, ms, 9 * ms, false}, 9 * ms, 0},
		"the same, for a short queue": {commitCase{500, ms, 9 * ms, true}, 9 * ms, 7 * ms},
		"a slow disk is not a queue":  {commitCase{500, 8 * ms, 15 * ms, true}, 15 * ms, 0},
		"a slower is not waited for":  {commitCase{500, 40 * ms, 50 * ms, true}, ms, ms},
		"before it looks stalled":     {commitCase{500, ms, time.Second, true}, maxCreditDelay, 0},
	} {
		d := c.creditAfter(c.delay)
		got := (time.Duration(d.WaitedMicros) * time.Microsecond).Round(ms)
		if d.Taken == 0 {
			got = none
		}
		if got != c.waited {
			t.Errorf("%s: credit for %d batches, which waited %v", name, d.Taken, got)
		}
	}
}
