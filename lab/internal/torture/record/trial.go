package record

import (
	"time"

	"github.com/tallowmere/bastion/lab/internal/history"
)

const (
	// ServeWithin is the longest that P10 lets a fault keep a client waiting.
	ServeWithin = 5 * time.Second
	// ShortestLease is the shortest session lease for which P10 holds.
	ShortestLease = 3 * time.Second
)

// A Trial is one fault or two, done to a cell that was well, and leaving a majority of
// its replicas well and connected. So P10 applies all through it.
type Trial struct {
	Fault
	Probes []Probe
	Stalls Stalls
}

// A Probe is what one client, which holds a lock and makes one call at a time, met in a trial.
type Probe struct {
	Name  string
	Lease time.Duration // as granted
	// Stranded says that the fault struck the only proxy that it may use.
	Stranded bool
	// Allowance is how long its calls may wait with no fault at all: a cache lease, behind a silent cacher.
	Allowance time.Duration
	// Waits run from the first try of each call until its answer, or until the probe stopped.
	Waits []Span
	// SafeUntil is the latest time up to which it was told that it was safe.
	SafeUntil history.Time
	// Lost, if not zero, is when its session or its lock was first known to be gone.
	Lost history.Time
}

// A Span is a stretch of time.
type Span struct{ From, To history.Time }

// Stalls are the times in which the machine itself did not keep up. They are in
// order of their beginnings, and may overlap.
type Stalls []Span

// Within returns for how much of a span the machine was stalled.
func (stalls Stalls) Within(span Span) (total time.Duration) {
	counted := span.From
	for _, stall := range stalls {
		from, to := max(stall.From, counted), min(stall.To, span.To)
		if from < to {
			total += to.Sub(from)
			counted = to
		}
	}
	return total
}
