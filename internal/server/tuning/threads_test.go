package tuning

import (
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
)

func TestThreadsRiseAtOnceAndFallLater(t *testing.T) {
	count := threadCount{threads: usualThreads, most: 21}
	for _, step := range []struct {
		at        time.Duration
		busyCores float64
		want      int
	}{
		{1 * time.Second, 0, 8},
		{2 * time.Second, 3.9, 8},
		{3 * time.Second, 5, 16},
		{4 * time.Second, 9, 21},
		{8 * time.Second, 0.1, 21},
		{9 * time.Second, 0.1, 8},
	} {
		if got := count.update(clock.Instant(step.at), step.busyCores); got != step.want {
			t.Errorf("at %v, with %v cores busy: %d threads, want %d", step.at, step.busyCores, got, step.want)
		}
	}
}
