// Package health decides, from a follower's measurements, whether another replica would make a much better master.
// Its verdict may cost time, and never a right answer.
package health

import (
	"time"

	"github.com/tallowmere/bastion/internal/clock"
)

const (
	// betterFactor is how many times quicker commits must be under another master.
	betterFactor = 3
	// firstHoldDown is how long a verdict must stand after one move that did not help. Each further one doubles that.
	firstHoldDown = 2 * time.Second
	// A move has helped once the deposed has been slow for so long without being master.
	helpedAfter = time.Second
	// The hold-down is halved after so long with no verdict.
	forgetAfter = time.Minute
)

// An Estimate is how long a message of real size takes under a term's master, and would take without it.
type Estimate struct {
	Master        string
	Term          uint64
	With, Without time.Duration
}

// A Verdict is one follower's.
type Verdict struct {
	Margin, Limit time.Duration

	last     Estimate
	evidence time.Duration
	since    clock.Instant // the evidence has been over the limit
	stands   bool

	deposed  string
	movedAt  clock.Instant
	calmAt   clock.Instant
	failures int // moves that did not help
}

// Excess returns by how much one delay is worse than it may be beside another.
func (v *Verdict) Excess(with, without time.Duration) time.Duration {
	return with - betterFactor*without - v.Margin
}

// Weigh takes an estimate.
func (v *Verdict) Weigh(now clock.Instant, e Estimate, isSlow func(name string) bool) {
	if e.Term != v.last.Term {
		if v.stands {
			v.deposed = v.last.Master
			v.movedAt = now
			v.failures++
		}
		v.evidence = 0
	}
	v.last = e
	switch {
	case v.deposed == "":
	case !isSlow(v.deposed):
		v.deposed = ""
	case now.Sub(v.movedAt) >= helpedAfter:
		v.deposed = ""
		v.failures--
	}
	v.evidence = min(max(v.evidence+min(v.Excess(e.With, e.Without), v.Limit/8), 0), 2*v.Limit)
	if v.evidence < v.Limit {
		v.since = now
	} else {
		v.calmAt = now
	}
	if v.failures > 0 && now.Sub(v.calmAt) >= forgetAfter {
		v.failures--
		v.calmAt = now
	}
	var holdDown time.Duration
	if v.failures > 0 {
		holdDown = firstHoldDown << (v.failures - 1)
	}
	v.stands = v.evidence >= v.Limit && now.Sub(v.since) >= holdDown
}

// Doubts reports whether there is any evidence against the master.
func (v *Verdict) Doubts() bool { return v.evidence > 0 }

// Stands reports whether the master of a term should hand over.
func (v *Verdict) Stands(term uint64) bool { return v.stands && v.last.Term == term }
