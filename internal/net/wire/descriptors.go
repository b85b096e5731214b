package wire

// All of a process's ports draw on one supply of descriptors, and a replica that
// cannot open a file stops. So a reserve is kept from clients. A Gate gives a
// quarter of it to servers and an eighth to strangers, and the rest is for files
// and the calls that we make.
//
// Those we do not count. In case they are many, no caller is given a descriptor in
// the last quarter of the reserve: the kernel gives out the lowest number that is
// free, so a connection's own descriptor says how many are in use.

import (
	"net"
	"os"
	"syscall"
)

func descriptors() (limit, reserve int) {
	var rlimit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &rlimit) != nil {
		rlimit.Cur = 1024
	}
	limit = int(min(rlimit.Cur, 1<<20))
	return limit, min(limit/4, 1000)
}

// HasSpareDescriptor reports whether the process has one free, besides its reserve.
func HasSpareDescriptor() bool {
	r, w, err := os.Pipe()
	if err != nil {
		return false
	}
	defer func() { _, _ = r.Close(), w.Close() }() // never used
	limit, reserve := descriptors()
	return int(r.Fd()) < limit-reserve
}

// leavesDescriptors reports whether a connection's descriptor, if it has one, is below the last quarter of the reserve.
func leavesDescriptors(nc net.Conn) bool {
	socket, ok := nc.(syscall.Conn)
	if !ok {
		return true
	}
	limit, reserve := descriptors()
	raw, err := socket.SyscallConn()
	if err == nil {
		err = raw.Control(func(fd uintptr) { ok = int(fd) < limit-reserve/4 })
	}
	return ok && err == nil
}

// A descriptorLimitListener closes a connection that does not leave enough descriptors.
type descriptorLimitListener struct{ net.Listener }

func (l descriptorLimitListener) Accept() (net.Conn, error) {
	for {
		nc, err := l.Listener.Accept()
		if err != nil || leavesDescriptors(nc) {
			return nc, err
		}
		_ = nc.Close()
	}
}
