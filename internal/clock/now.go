package clock

import "time"

var start = time.Now()

// Now reads the clock. It never goes back, and counts time spent suspended.
// The cores never call it: their callers pass the time in.
func Now() Instant {
	t := time.Now()
	if isSimulated(t) {
		return Instant(1 + t.Sub(start))
	}
	wallLessMonotonic := time.Duration(t.UnixNano()-start.UnixNano()) - t.Sub(start)
	wallSteps.observe(wallLessMonotonic)
	return Instant(1 + elapsed(wallLessMonotonic))
}

// isSimulated reports whether t comes from testing/synctest, whose time begins
// in the year 2000 and, unlike a real one of that century, has no monotonic reading.
func isSimulated(t time.Time) bool {
	return t == t.Round(0) && t.Year() < 2100 // Equal would ignore the monotonic reading
}
