// Package clock is the time that leases are counted in.
//
// Bastion assumes one thing about clocks: the rates of any two differ by at
// most MaxDrift. Instants from different processes are never compared.
package clock

import (
	"math"
	"time"
)

// MaxDrift is how far the rates of two machines' clocks may differ.
const MaxDrift = 0.01

// margin is twice MaxDrift, as a divisor: the bound, and as much again for slack.
const margin = 1 / (2 * MaxDrift)

// An Instant is a reading of one process's clock, in nanoseconds. Every
// reading is above zero, so the zero Instant is "long ago".
type Instant int64

// Never is later than every reading.
const Never Instant = math.MaxInt64

// Add returns the instant d after t.
func (t Instant) Add(d time.Duration) Instant { return t + Instant(d) }

// Sub returns the time from u to t.
func (t Instant) Sub(u Instant) time.Duration { return time.Duration(t - u) }

// LessDrift is how long to count here to be sure that d has not yet passed
// on another machine.
func LessDrift(d time.Duration) time.Duration { return d - d/margin } // mutant:L2-LessDrift

// PlusDrift is how long to count here to be sure that d has passed on
// another machine.
func PlusDrift(d time.Duration) time.Duration { return d + d/margin }
