package clock

import (
	"time"

	"golang.org/x/sys/unix"
)

// NeverJumps reports whether Now can tell a suspension from a step of the wall clock. A master needs that.
const NeverJumps = true

var rawAtStart = raw()

func elapsed(time.Duration) time.Duration { return raw() - rawAtStart }

// raw reads a clock that is never slewed and that, on this system, goes on while the machine sleeps.
func raw() time.Duration { return read(unix.CLOCK_MONOTONIC_RAW) }

func unstepped() time.Duration { return read(unix.CLOCK_MONOTONIC) }

func read(id int32) time.Duration {
	var t unix.Timespec
	if err := unix.ClockGettime(id, &t); err != nil {
		panic("clock: the kernel lacks a clock that leases need: " + err.Error())
	}
	return time.Duration(t.Nano())
}
