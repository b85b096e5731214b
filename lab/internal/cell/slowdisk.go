package cell

import (
	"fmt"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A disk is slowed from outside the program, by seccomp_unotify(2). The thread
// that starts a replica takes a filter, which the replica inherits: each fsync
// and fdatasync stops in the kernel until we let it go on.

// notification and response are the kernel's seccomp_notif and seccomp_notif_resp.
type notification struct {
	id uint64
	_  [72]byte
}

type response struct {
	id    uint64
	_     [12]byte
	flags uint32
}

// delaySyncs makes the syncs of this thread's future children wait for delay,
// until stop is closed.
func delaySyncs(delay *atomic.Int64, stop <-chan struct{}) error {
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}, // the system call's number
		{Code: unix.BPF_JMP | unix.BPF_JEQ, K: unix.SYS_FSYNC, Jt: 2},
		{Code: unix.BPF_JMP | unix.BPF_JEQ, K: unix.SYS_FDATASYNC, Jt: 1},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_USER_NOTIF},
	}
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return err
	}
	listener, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER,
		unix.SECCOMP_FILTER_FLAG_NEW_LISTENER, uintptr(unsafe.Pointer(&program)))
	if errno != 0 {
		return fmt.Errorf("this machine does not permit slow_disk, which needs seccomp's user notification (Linux 5.5): %w", errno)
	}
	go answerSyncs(listener, delay, stop)
	return nil
}

func answerSyncs(listener uintptr, delay *atomic.Int64, stop <-chan struct{}) {
	const pollMillis = 100
	var waiting atomic.Int64 // answers that still need the listener open
	defer unix.Close(int(listener))
	for !isClosed(stop) || waiting.Load() > 0 {
		ready := []unix.PollFd{{Fd: int32(listener), Events: unix.POLLIN}}
		if _, err := unix.Poll(ready, pollMillis); err != nil || ready[0].Revents&unix.POLLIN == 0 {
			if ready[0].Revents != 0 {
				time.Sleep(pollMillis * time.Millisecond) // the replica is gone
			}
			continue
		}
		// Both calls fail if the sync was interrupted. Then it is made again.
		var n notification
		if _, _, errno := unix.Syscall(unix.SYS_IOCTL, listener, unix.SECCOMP_IOCTL_NOTIF_RECV, uintptr(unsafe.Pointer(&n))); errno != 0 {
			continue
		}
		proceed := func() {
			r := response{id: n.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}
			_, _, _ = unix.Syscall(unix.SYS_IOCTL, listener, unix.SECCOMP_IOCTL_NOTIF_SEND, uintptr(unsafe.Pointer(&r)))
			waiting.Add(-1)
		}
		waiting.Add(1)
		if d := time.Duration(delay.Load()); d > 0 {
			time.AfterFunc(d, proceed)
		} else {
			proceed()
		}
	}
}

func isClosed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}
