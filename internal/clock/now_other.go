//go:build !linux && !darwin

package clock

import (
	"sync"
	"time"
)

// NeverJumps reports whether Now can tell a suspension from a step of the wall clock. A master needs that.
const NeverJumps = false

var jumps struct {
	sync.Mutex
	skew, total time.Duration
}

// elapsed takes every forward jump of the wall clock for a suspension. That is safe for a client,
// which can only give up a lease too soon.
func elapsed(skew time.Duration) time.Duration {
	jumps.Lock()
	defer jumps.Unlock()
	if moved := skew - jumps.skew; moved.Abs() > time.Millisecond {
		jumps.skew = skew
		jumps.total += max(moved, 0)
	}
	return time.Since(start) + jumps.total
}

// unstepped shows no step, since elapsed has counted each.
func unstepped() time.Duration { return wall() }
