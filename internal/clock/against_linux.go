package clock

// Now makes a system call, since Go cannot read the raw clock without one. That would be most of the cost
// of a cache hit, which needs to know only that its lease has not ended (L2). It can usually be sure of that
// from an earlier reading of Now, and from the two clocks that time.Now reads without a system call:
//
//   - The monotonic clock is the raw one, slewed. Linux lets it be slowed by a tenth through the length
//     of a tick, by an eighth while it corrects an offset, and by a thousandth otherwise. So the raw
//     clock has moved by less than twice as much as the monotonic one.
//   - A suspension moves the wall clock and not the monotonic one. So if those two have moved alike there
//     has been none. Now itself knows of a suspension only by that sign, and with the same tolerance.
//
// If these cannot show that the deadline is still ahead, we ask Now.

import (
	"sync/atomic"
	"time"
)

const (
	maxSlewFactor = 2
	// unseenSleep bounds what Now may yet add for suspensions that are within its tolerances.
	unseenSleep = 4 * tolerance
)

// A reading is one of Now, with those of the other clocks from just before it.
type reading struct {
	wall, monotonic time.Duration
	now             Instant
}

var lastReading atomic.Pointer[reading]

// NowAgainst is a cheap Now for a caller that only compares it with a deadline. The result
// is before the deadline only if Now is. Beyond that it is an estimate, and may go back.
func NowAgainst(deadline Instant) Instant {
	t := time.Now()
	if isSimulated(t) {
		return Now()
	}
	wall, monotonic := time.Duration(t.UnixNano()), t.Sub(start)
	if r := lastReading.Load(); r != nil && r.isSurelyBefore(deadline, wall, monotonic) {
		return r.now.Add(monotonic - r.monotonic)
	}
	r := &reading{wall, monotonic, Now()}
	lastReading.Store(r)
	return r.now
}

// isSurelyBefore reports whether Now must be before the deadline, given what the other clocks now say.
func (r *reading) isSurelyBefore(deadline Instant, wall, monotonic time.Duration) bool {
	passed := monotonic - r.monotonic
	if (wall - r.wall - passed).Abs() > tolerance { // mutant:L2-isSurelyBefore
		return false
	}
	return r.now.Add(maxSlewFactor*max(passed, 0)+unseenSleep) < deadline // mutant:L2-isSurelyBefore-2
}
