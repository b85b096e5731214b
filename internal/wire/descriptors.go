package wire

// All of a process's ports draw on one supply of descriptors, and a replica
// that cannot open a file stops. So the last of them are kept from callers.
// Nothing need be counted for that: the kernel gives out the lowest number that
// is free, so a connection's own descriptor says how many are in use.
//
//	| clients | or HTTP | any caller | files, and calls that we make |
//	          └──────────────────── the reserve ─────────────────────┘

import (
	"net"
	"syscall"

	"github.com/tallowmere/bastion/internal/pb"
)

// How much of the reserve, in quarters, each kind of caller must leave.
const (
	leftByUsers  = 3 // clients, and callers of the HTTP port
	leftByAnyone = 2 // servers, operators, and those who have yet to say
)

var errNoDescriptors = pb.Errorf(pb.Code_OVERLOADED, "this server is short of descriptors; use another")

func descriptors() (limit, reserve int) {
	var rlimit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &rlimit) != nil {
		rlimit.Cur = 1024
	}
	limit = int(min(rlimit.Cur, 1<<20))
	return limit, min(limit/4, 1000)
}

// MaxClients returns how many clients this process can hold, if it has no other callers.
func MaxClients() int {
	limit, reserve := descriptors()
	return limit - reserve
}

// leaves reports whether a connection's descriptor, if it has one, is below so many quarters of the reserve.
func leaves(nc net.Conn, quarters int) bool {
	socket, ok := innermost(nc).(syscall.Conn)
	if !ok {
		return true
	}
	limit, reserve := descriptors()
	raw, err := socket.SyscallConn()
	if err == nil {
		err = raw.Control(func(fd uintptr) { ok = int(fd) < limit-reserve*quarters/4 })
	}
	return ok && err == nil
}

// Frugal keeps the HTTP port to the descriptors that clients may have.
func Frugal(l net.Listener) net.Listener { return frugalListener{l, leftByUsers} }

// A frugalListener closes a connection that does not leave its quarters.
type frugalListener struct {
	net.Listener
	quarters int
}

func (l frugalListener) Accept() (net.Conn, error) {
	for {
		nc, err := l.Listener.Accept()
		if err != nil || leaves(nc, l.quarters) {
			return nc, err
		}
		_ = nc.Close()
	}
}
