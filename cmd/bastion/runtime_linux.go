package main

import (
	"context"
	"runtime"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// lullMonitor keeps Go's monitor thread to its slowest beat, until ctx ends.
//
// The monitor stops while a process is wholly idle, and the next system call
// starts it again at one look every 20 µs. A replica is idle between any two
// syncs, and so spent a fifth of its CPU on being watched. This goroutine
// sleeps without telling Go, which therefore never sees the process idle.
// A signal from Go wakes it, whenever that needs its thread.
func lullMonitor(ctx context.Context) {
	nap := unix.NsecToTimespec(int64(20 * time.Millisecond))
	for runtime.GOMAXPROCS(0) >= 4 && ctx.Err() == nil {
		_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&nap)), 0, 0) // waking early does no harm
	}
}
