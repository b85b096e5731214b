package fair

import (
	"net"
	"net/netip"
	"sync"
)

// Source names the caller at a host:port, for want of anything better. One
// machine may have a whole /64 of IPv6 addresses.
func Source(addr string) string {
	at, _ := netip.ParseAddrPort(addr) // all that are not IP are one caller
	if ip := at.Addr().Unmap(); !ip.Is6() {
		return ip.String()
	}
	return netip.PrefixFrom(at.Addr(), 64).Masked().String()
}

// Listener shares so many connections among their sources. It closes one that gets no place.
func Listener(l net.Listener, places int) net.Listener { return listener{l, NewRoom(places)} }

type listener struct {
	net.Listener
	room *Room
}

func (l listener) Accept() (net.Conn, error) {
	for {
		nc, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		if source := Source(nc.RemoteAddr().String()); l.room.Enter(source) {
			return &conn{nc, sync.OnceFunc(func() { l.room.Leave(source) })}, nil
		}
		_ = nc.Close()
	}
}

type conn struct {
	net.Conn
	leave func()
}

func (c *conn) Close() error {
	defer c.leave()
	return c.Conn.Close()
}
