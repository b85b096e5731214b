package clock

import (
	"sync"
	"sync/atomic"
	"time"
)

var (
	start   = time.Now()
	process = sleeper{suspended: suspended}
)

// Now reads the clock. It never goes back, and counts time spent suspended.
// The cores never call it: their callers pass the time in.
func Now() Instant {
	t := time.Now()
	return process.at(int64(t.Sub(start)), t.UnixNano()-start.UnixNano())
}

// Go's monotonic clock stops while the machine is suspended, and a lease must
// not. Asking the kernel how long it slept costs a system call, too much for
// every cache hit. But a suspension also moves the wall clock against the
// monotonic one, and time.Now reads both for free: a sleeper asks only then.
type sleeper struct {
	// suspended returns the time slept in all, given the last such answer and
	// how far the wall clock has jumped since.
	suspended func(before, jump int64) int64

	asking sync.Mutex
	skew   atomic.Int64 // wall less monotonic time, when we last asked
	slept  atomic.Int64 // never falls
}

// tolerance is the least change of skew that is taken for a suspension.
const tolerance = int64(time.Millisecond)

// at returns the instant at which the two clocks have advanced this far.
func (s *sleeper) at(monotonic, wall int64) Instant {
	skew := wall - monotonic
	if moved := skew - s.skew.Load(); moved > tolerance || moved < -tolerance {
		s.asking.Lock()
		s.slept.Store(max(s.slept.Load(), s.suspended(s.slept.Load(), skew-s.skew.Load())))
		s.skew.Store(skew)
		s.asking.Unlock()
	}
	return Instant(1 + monotonic + s.slept.Load())
}
