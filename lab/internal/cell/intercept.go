package cell

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"strings"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// An interceptor changes what a server's system calls do, from outside the
// program, by seccomp_unotify(2). The thread that starts the server takes a
// filter, which the server inherits: each chosen call stops in the kernel until
// we let it go on. The zero value intercepts nothing.
type interceptor struct {
	// syncDelay, unless it is nil, is how long each fsync and fdatasync waits.
	syncDelay *atomic.Int64
	// source, if it is valid, is the address that every connection is dialled from.
	source netip.Addr
	// fail is told if a connection cannot be given that address.
	fail func(error)
}

// notification and response are the kernel's seccomp_notif and seccomp_notif_resp.
type notification struct {
	id     uint64
	thread uint32
	_      uint32
	call   int32
	_      [12]byte
	args   [6]uint64
}

type response struct {
	id    uint64
	_     [12]byte
	flags uint32
}

// install intercepts the calls of this thread's future children, until stop is closed.
func (in interceptor) install(stop <-chan struct{}) error {
	var calls []uint32
	if in.syncDelay != nil {
		calls = append(calls, unix.SYS_FSYNC, unix.SYS_FDATASYNC)
	}
	if in.source.IsValid() {
		calls = append(calls, unix.SYS_CONNECT)
	}
	if len(calls) == 0 {
		return nil
	}
	filter := []unix.SockFilter{{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}} // the system call's number
	for i, call := range calls {
		filter = append(filter, unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JEQ, K: call, Jt: uint8(len(calls) - i)})
	}
	filter = append(filter,
		unix.SockFilter{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW},
		unix.SockFilter{Code: unix.BPF_RET, K: unix.SECCOMP_RET_USER_NOTIF})
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return err
	}
	listener, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER,
		unix.SECCOMP_FILTER_FLAG_NEW_LISTENER, uintptr(unsafe.Pointer(&program)))
	if errno != 0 {
		return fmt.Errorf("this machine does not permit seccomp's user notification (Linux 5.5), which faults of disks and of links need: %w", errno)
	}
	go in.answer(listener, stop)
	return nil
}

func (in interceptor) answer(listener uintptr, stop <-chan struct{}) {
	const pollMillis = 100
	var waiting atomic.Int64 // answers that still need the listener open
	defer unix.Close(int(listener))
	for !isClosed(stop) || waiting.Load() > 0 {
		ready := []unix.PollFd{{Fd: int32(listener), Events: unix.POLLIN}}
		if _, err := unix.Poll(ready, pollMillis); err != nil || ready[0].Revents&unix.POLLIN == 0 {
			if ready[0].Revents != 0 {
				time.Sleep(pollMillis * time.Millisecond) // the server is gone
			}
			continue
		}
		// Both ioctls fail if the call was interrupted. Then it is made again.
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
		if d := in.handle(n); d > 0 {
			time.AfterFunc(d, proceed)
		} else {
			proceed()
		}
	}
}

// handle does what is to be done before a call, and returns how long the call must then wait.
func (in interceptor) handle(n notification) time.Duration {
	if n.call != unix.SYS_CONNECT {
		return time.Duration(in.syncDelay.Load())
	}
	// Any other error means that the caller has died, or that the socket is bound already or is not IPv4.
	err := bindSocketOf(n.thread, int(n.args[0]), in.source)
	if errors.Is(err, os.ErrPermission) || errors.Is(err, unix.ENOSYS) {
		in.fail(fmt.Errorf("this machine does not permit pidfd_getfd (Linux 5.6), which faults of links need: %w", err))
	}
	return 0
}

// bindSocketOf binds a socket of another process to an address, and leaves the port for connect to choose.
func bindSocketOf(thread uint32, fd int, source netip.Addr) error {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", thread))
	if err != nil {
		return err
	}
	var pid int
	_, rest, _ := strings.Cut(string(status), "\nTgid:")
	if _, err := fmt.Sscan(rest, &pid); err != nil {
		return err
	}
	process, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return err
	}
	defer unix.Close(process)
	socket, err := unix.PidfdGetfd(process, fd, 0)
	if err != nil {
		return err
	}
	defer unix.Close(socket)
	if err := unix.SetsockoptInt(socket, unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1); err != nil {
		return err
	}
	return unix.Bind(socket, &unix.SockaddrInet4{Addr: source.As4()})
}

func isClosed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}
