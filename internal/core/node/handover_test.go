package node

import (
	"slices"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
)

func TestOnlyAPromptHandoverCountsAsOne(t *testing.T) {
	const ms = time.Millisecond
	every := func(gap time.Duration, entries int) []time.Duration {
		return slices.Repeat([]time.Duration{gap}, entries)
	}
	for _, c := range []struct {
		name     string
		replayed uint64
		gaps     []time.Duration // before each entry, the last of which opens the successor's term
		counts   bool
	}{
		{"idle master", 0, every(100*ms, 30), true},
		{"slow commits", 0, every(600*ms, 5), true},
		{"slow commits and a slow election", 0, append(every(600*ms, 5), 2500*ms), true},
		{"long election", 0, append(every(100*ms, 30), 4000*ms), false},
		{"old entries that were held up", 0, slices.Concat(every(100*ms, 30), every(time.Minute, 1), every(ms, 20), every(2500*ms, 1)), false},
		{"long replay after a restart", 100, every(100*ms, 101), false},
	} {
		t.Run(c.name, func(t *testing.T) {
			r, now := commitHistory{replayed: c.replayed}, clock.Instant(1)
			for i, gap := range c.gaps {
				now = now.Add(gap)
				r.observe(now, uint64(i+1))
			}
			if got := r.isSteady(now); got != c.counts {
				t.Errorf("it counts as a handover: %v", got)
			}
		})
	}
}
