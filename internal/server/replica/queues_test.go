package replica

import (
	"testing"

	"github.com/tallowmere/bastion/internal/clock"
)

// Leases and contacts are counted from the times that inputs are told. And where the clock is slow to read, a pass must not read it for each.
func TestInputsShareOneReadingThatFollowsTheirArrival(t *testing.T) {
	const waiting = 32
	q, readings, ran := newInputQueue(nil), clock.Instant(0), 0
	post := func() {
		came := readings
		q.postUrgent(func(now clock.Instant) {
			if ran++; now <= came {
				t.Errorf("an input came after reading %d, and was told %d", came, now)
			}
		})
	}
	q.now = func() clock.Instant {
		readings++
		post() // it comes just too late for this reading
		return readings
	}
	for range waiting {
		post()
	}
	if q.runWaiting(q.urgent); ran != waiting || readings != 1 {
		t.Errorf("the pass ran %d inputs, and read the clock %d times", ran, readings)
	}
}
