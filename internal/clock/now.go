package clock

import (
	"sync"
	"sync/atomic"
	"time"
)

// Go's monotonic clock stops while the machine is suspended, and a lease must
// not. Asking the kernel how long it slept costs a system call, too much for
// every cache hit. But a suspension also moves the wall clock against the
// monotonic one, and time.Now reads both for free: Now asks only then.
var (
	start = time.Now()
	skew  atomic.Int64 // wall less monotonic time since start, when we last asked
	slept atomic.Int64 // time suspended since start; never falls
	ask   sync.Mutex
)

// tolerance is the least change of skew that is taken for a suspension.
const tolerance = int64(time.Millisecond)

// Now reads the clock. It never goes back, and counts time spent suspended.
// The cores never call it: their callers pass the time in.
func Now() Instant {
	t := time.Now()
	awake := int64(t.Sub(start))
	s := t.UnixNano() - start.UnixNano() - awake
	if moved := s - skew.Load(); moved > tolerance || moved < -tolerance {
		ask.Lock()
		slept.Store(max(slept.Load(), suspended(slept.Load(), s-skew.Load())))
		skew.Store(s)
		ask.Unlock()
	}
	return Instant(1 + awake + slept.Load())
}
