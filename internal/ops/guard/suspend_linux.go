package guard

import (
	"os"
	"os/signal"
	"runtime"
	"syscall"
	"unsafe"
)

// A sigaction has room for the kernel's struct of that name. The zero one is the default action.
type sigaction struct {
	handler uintptr
	_       [7]uintptr
}

// swapSIGTSTP goes past Go's runtime, which never gives a signal's default action back. With nil it changes nothing.
func swapSIGTSTP(next *sigaction) (old sigaction) {
	const maskBytes = 8
	_, _, _ = syscall.RawSyscall6(syscall.SYS_RT_SIGACTION, uintptr(syscall.SIGTSTP), uintptr(unsafe.Pointer(next)), uintptr(unsafe.Pointer(&old)), maskBytes, 0, 0)
	return old
}

// catchSIGTSTP returns nil if that is ignored.
func catchSIGTSTP() <-chan os.Signal {
	if swapSIGTSTP(nil).handler != 0 {
		return nil
	}
	caught := make(chan os.Signal, 1)
	signal.Notify(caught, syscall.SIGTSTP)
	return caught
}

// allowSIGTSTP lets it stop this process, unless it is ignored, until undo is called.
func allowSIGTSTP() (undo func()) {
	const sigIgn = 1
	old := swapSIGTSTP(nil)
	if old.handler != sigIgn {
		swapSIGTSTP(&sigaction{})
	}
	return func() { swapSIGTSTP(&old) }
}

// suspendSelf returns when this process is continued, or at once if there is no shell to do that.
func suspendSelf() {
	defer allowSIGTSTP()()
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	_ = syscall.Tgkill(os.Getpid(), syscall.Gettid(), syscall.SIGTSTP)
}
