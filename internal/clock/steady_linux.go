package clock

// A lease needs a clock that runs at a steady rate and goes on while the machine is suspended.
// Linux has none that does both. CLOCK_BOOTTIME counts a suspension, but a time daemon may slew
// it by far more than MaxDrift: chrony by 8%, unless told otherwise. CLOCK_MONOTONIC_RAW is never
// slewed, but stops in a suspension. So we add the time spent suspended to the raw clock.
//
// That time is the difference between two clocks, which cannot be read at one moment: a thread may
// wait for the CPU between any two readings, for any length of time. Both errors are unsafe. If a
// master's clock jumps ahead it gives up on leases that still run, and if a client's misses a
// suspension it trusts a lease that has ended.

import (
	"sync"
	"sync/atomic"
	"time"
)

// tolerance is the precision to which a suspension is measured. No real one is as short.
const tolerance = time.Millisecond

// kernelClocks reads the clocks of Linux.
type kernelClocks struct {
	raw       func() time.Duration // CLOCK_MONOTONIC_RAW
	monotonic func() time.Duration // CLOCK_MONOTONIC
	boot      func() time.Duration // CLOCK_BOOTTIME: monotonic, plus the time spent suspended
}

// suspended returns the time spent suspended since boot. It is never too much, and at most tolerance too little.
func (k kernelClocks) suspended() time.Duration {
	for {
		before, boot, after := k.monotonic(), k.boot(), k.monotonic()
		if after-before <= tolerance { // mutant:L2-suspended
			return boot - after
		}
	}
}

// A steadyClock counts the time since it was made.
type steadyClock struct {
	kernel                   kernelClocks
	rawAtStart, sleptAtStart time.Duration

	measuring sync.Mutex
	skew      atomic.Int64 // wall less monotonic time, when slept was last measured
	slept     atomic.Int64 // since the start; it never falls
}

func newSteadyClock(k kernelClocks) *steadyClock {
	return &steadyClock{kernel: k, sleptAtStart: k.suspended(), rawAtStart: k.raw()}
}

// elapsed takes the difference between the wall clock and the monotonic one, as time.Now has just
// read them. A suspension changes it, so the three further readings are needed only when it has changed.
func (c *steadyClock) elapsed(skew time.Duration) time.Duration {
	if (skew - time.Duration(c.skew.Load())).Abs() > tolerance {
		c.measure(skew)
	}
	return c.kernel.raw() - c.rawAtStart + time.Duration(c.slept.Load()) // mutant:L2-elapsed
}

func (c *steadyClock) measure(skew time.Duration) {
	// The readings are made outside the lock, so that a thread that is held among them holds up no other.
	slept := c.kernel.suspended() - c.sleptAtStart
	c.measuring.Lock()
	defer c.measuring.Unlock()
	// Two measurements can differ by the tolerance with no suspension between them.
	if slept-time.Duration(c.slept.Load()) > tolerance {
		c.slept.Store(int64(slept))
	}
	c.skew.Store(int64(skew))
}
