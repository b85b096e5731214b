package trust

import (
	"sync/atomic"
	"time"
)

var (
	processStart = time.Now()
	wallShift    atomic.Int64 // by which tests make the wall clock jump
)

// steadyTime is the time by which the dates of certificates are judged. It is the wall clock's, unless that has
// gone back since the process started. Otherwise a master could stay in office, and refuse every recent certificate.
func steadyTime() time.Time {
	wall := time.Now().Round(0).Add(time.Duration(wallShift.Load()))
	if counted := processStart.Round(0).Add(time.Since(processStart)); counted.After(wall) {
		return counted
	}
	return wall
}
