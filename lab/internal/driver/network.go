package driver

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/bastion/internal/net/wire"
)

// A network makes one process's connections, and counts those that are open.
type network struct {
	shard   int
	dialed  atomic.Uint64
	open    atomic.Int64
	starved atomic.Int64 // dials that failed for want of a descriptor, as no separate client's would
}

// sources is how many loopback addresses a process dials from. One address has
// some 28,000 ports for each server, and the kernel's search for a free one
// slows down long before they run out.
const sources = 64

func (n *network) dial(ctx context.Context, addr string) (net.Conn, error) {
	dialer := net.Dialer{KeepAlive: -1} // the kernel must not speak for a silent client
	if to, err := netip.ParseAddrPort(addr); err == nil && to.Addr().Is4() && to.Addr().IsLoopback() {
		dialer.LocalAddr = &net.TCPAddr{IP: net.IPv4(127, 200, byte(n.shard), byte(1+n.dialed.Add(1)%sources))}
		dialer.Control = choosePortLate
	}
	conn, err := dialer.DialContext(ctx, "tcp", addr)
	if errors.Is(err, unix.EMFILE) {
		n.starved.Add(1)
	}
	if err != nil {
		return nil, err
	}
	n.open.Add(1)
	return &countedConn{wire.WrapSocket(conn), &n.open}, nil
}

// choosePortLate lets connections to different servers share a port.
func choosePortLate(_, _ string, raw syscall.RawConn) error {
	return raw.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1) // it only saves time
	})
}

type countedConn struct {
	net.Conn
	open *atomic.Int64
}

func (c *countedConn) NetConn() net.Conn { return c.Conn }

func (c *countedConn) Close() error {
	err := c.Conn.Close()
	if err == nil {
		c.open.Add(-1)
	}
	return err
}
