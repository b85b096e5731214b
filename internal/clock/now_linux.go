package clock

import (
	"time"
	"unsafe"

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

func unstepped() time.Duration { return read(unix.CLOCK_BOOTTIME) }

// read does not tell the Go runtime of its call, which would wake a thread to watch over it.
func read(id int32) time.Duration {
	var t unix.Timespec
	if _, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, uintptr(id), uintptr(unsafe.Pointer(&t)), 0); errno != 0 {
		panic("clock: the kernel lacks a clock that leases need: " + errno.Error())
	}
	return time.Duration(t.Nano())
}
