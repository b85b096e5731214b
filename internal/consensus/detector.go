package consensus

import (
	"math"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
)

const (
	// timeoutPerGap is the election timeout's margin over the longest recent gap between a master's messages.
	timeoutPerGap = 3
	// gapHalfLife is how soon a gap is forgotten.
	gapHalfLife = 10 * time.Second
)

// A detector fits the election timeout to the gaps that have been seen between a
// master's messages. It is short where heartbeats are regular, and long on machines
// or networks that are too busy for that. Safety does not depend on it.
type detector struct {
	shortest, longest time.Duration // the timeout's bounds

	gap   time.Duration // the longest lately, at the time when it was seen
	gapAt clock.Instant
}

// newDetector starts at the longest timeout, since nothing is known yet.
func newDetector(now clock.Instant, shortest, longest time.Duration) detector {
	return detector{shortest: shortest, longest: longest, gap: longest / timeoutPerGap, gapAt: now}
}

// observe takes a silence that has turned out to be no failure.
func (d *detector) observe(now clock.Instant, gap time.Duration) {
	if timeoutPerGap*gap > d.shortest && gap > d.recentGap(now) {
		d.gap, d.gapAt = min(gap, d.longest), now
	}
}

func (d *detector) recentGap(now clock.Instant) time.Duration {
	return time.Duration(float64(d.gap) * math.Exp2(-float64(now.Sub(d.gapAt))/float64(gapHalfLife)))
}

// timeout returns how long the master may be silent before it is taken to have failed.
func (d *detector) timeout(now clock.Instant) time.Duration {
	return min(max(timeoutPerGap*d.recentGap(now), d.shortest), d.longest)
}
