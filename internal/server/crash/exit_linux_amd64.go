package crash

import (
	"os"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"
)

// CloseSocketsFirst has the process's connections close as soon as it dies, so that the others elect a master without waiting for a timeout.
// Call it before any socket is opened, and call the result before a clean exit.
//
// Linux frees a dead process's memory before it closes its files, which takes tens of milliseconds for each gigabyte.
// But memory is freed by the last process to use it. So a child shares ours, and does nothing but wait for a pipe of ours to close.
func CloseSocketsFirst() (stop func(), err error) {
	var pipe [2]int
	if err := unix.Pipe2(pipe[:], unix.O_CLOEXEC); err != nil {
		return func() {}, os.NewSyscallError("pipe2", err)
	}
	defer func() { _ = unix.Close(pipe[0]) }() // only the child reads it

	// The child has no stack, and so must never take a signal.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	all, before := unix.Sigset_t{Val: [16]uint64{^uint64(0)}}, unix.Sigset_t{}
	_ = unix.PthreadSigmask(unix.SIG_SETMASK, &all, &before) // it fails only for bad arguments
	pid := startMemoryHolder(pipe[0], pipe[1], &holderName[0])
	_ = unix.PthreadSigmask(unix.SIG_SETMASK, &before, nil)
	if pid < 0 {
		_ = unix.Close(pipe[1])
		return func() {}, os.NewSyscallError("clone", syscall.Errno(-pid))
	}
	return func() {
		_ = unix.Kill(pid, unix.SIGKILL) // it may have ended, but is ours until it has been waited for
		_, _ = unix.Wait4(pid, nil, unix.WALL, nil)
		_ = unix.Close(pipe[1])
	}, nil
}

// holderName is what ps shows for the child.
var holderName = []byte("memory-holder\x00")

// startMemoryHolder returns the child's id, or minus the error.
func startMemoryHolder(readEnd, writeEnd int, name *byte) int
