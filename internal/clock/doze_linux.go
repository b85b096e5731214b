package clock

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Doze sleeps without telling Go, which therefore runs nothing else on this
// thread meanwhile. A signal from Go ends it early, whenever that needs the thread.
func Doze(d time.Duration) {
	t := unix.NsecToTimespec(int64(d))
	_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&t)), 0, 0) // it fails only by waking early
}
