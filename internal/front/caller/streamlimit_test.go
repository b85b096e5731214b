package caller

import (
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/net/fair"
)

func TestEachOwnerOpensStreamsAtItsOwnPace(t *testing.T) {
	const threads = 2
	pace, began := newStreamLimiter(threads), time.Now()
	mallory, alice := fair.Owner{Group: "mallory"}, fair.Owner{Group: "alice"}
	now := began
	for range 3 * threads * streamsPerThread {
		now = now.Add(max(pace.delay(now, mallory, 1), 0))
	}
	if took := now.Sub(began); took < 2800*time.Millisecond || took > 3*time.Second {
		t.Errorf("three seconds' worth of streams took %v", took)
	}
	if delay := pace.delay(now, alice, 250); delay > 0 {
		t.Errorf("another owner waits %v", delay)
	}
	pace.ended(now, alice, manyAbandoned)
	if delay := pace.delay(now, alice, 250); delay < 800*time.Millisecond {
		t.Errorf("after it has abandoned many, it waits only %v", delay)
	}
	pace.delay(now.Add(time.Minute), alice, 1)
	if len(pace.owners) != 1 {
		t.Errorf("%d owners are remembered", len(pace.owners))
	}
}
