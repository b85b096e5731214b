package master

import (
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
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
