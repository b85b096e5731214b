package clock

import (
	"time"

	"golang.org/x/sys/unix"
)

// NeverJumps reports whether Now can tell a suspension from a step of the wall clock. A master needs that.
const NeverJumps = true

var process = newSteadyClock(kernelClocks{
	raw:       func() time.Duration { return read(unix.CLOCK_MONOTONIC_RAW) },
	monotonic: func() time.Duration { return read(unix.CLOCK_MONOTONIC) },
	boot:      func() time.Duration { return read(unix.CLOCK_BOOTTIME) },
})

func elapsed(skew time.Duration) time.Duration { return process.elapsed(skew) }

func read(id int32) time.Duration {
	var t unix.Timespec
	if err := unix.ClockGettime(id, &t); err != nil {
		panic("clock: the kernel lacks a clock that leases need: " + err.Error())
	}
	return time.Duration(t.Nano())
}
