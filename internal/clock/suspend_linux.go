package clock

import "golang.org/x/sys/unix"

var suspendedAtStart = suspendedSinceBoot()

// suspended returns the time spent suspended since the process began.
func suspended(_, _ int64) int64 { return suspendedSinceBoot() - suspendedAtStart }

func suspendedSinceBoot() int64 {
	var boot, awake unix.Timespec
	if unix.ClockGettime(unix.CLOCK_MONOTONIC, &awake) != nil || unix.ClockGettime(unix.CLOCK_BOOTTIME, &boot) != nil {
		panic("clock: the kernel cannot say how long it was suspended")
	}
	return boot.Nano() - awake.Nano()
}
