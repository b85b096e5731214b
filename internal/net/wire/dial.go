package wire

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/netip"
	"time"
)

// nextIPAfter is how long one of a host's addresses may be silent before the next is dialled beside it.
const nextIPAfter = 300 * time.Millisecond

// DialerFrom returns a TCP dialer for a process that listens at local, which
// may be nil. If that is one IP the dialer uses it too, so that others see the
// process at a single address, unless they are of the other family of addresses.
func DialerFrom(local net.Addr) Dialer { return dialerWith(local, hosts) }

func dialerWith(local net.Addr, hosts *hostCache) Dialer {
	var from netip.Addr
	if a, ok := local.(*net.TCPAddr); ok && !a.IP.IsUnspecified() {
		from = a.AddrPort().Addr().Unmap()
	}
	return func(ctx context.Context, addr string) (net.Conn, error) {
		host, service, err := net.SplitHostPort(addr)
		if err != nil {
			return nil, err
		}
		port, err := net.DefaultResolver.LookupPort(ctx, "tcp", service)
		if err != nil {
			return nil, fmt.Errorf("dial tcp %s: %w", addr, err)
		}
		ips, err := hosts.resolve(ctx, cmp.Or(host, "127.0.0.1"))
		if err != nil {
			return nil, fmt.Errorf("dial tcp %s: %w", addr, err)
		}
		nc, err := dialAny(ctx, from, order.sorted(ips, uint16(port)))
		return WrapSocket(nc), err
	}
}

// dialAny returns the first connection to be made to any of a host's addresses, or else the first error.
func dialAny(ctx context.Context, from netip.Addr, addrs []netip.AddrPort) (found net.Conn, failure error) {
	if len(addrs) == 1 {
		return dialIP(ctx, from, addrs[0])
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type result struct {
		addr netip.AddrPort
		nc   net.Conn
		err  error
	}
	results := make(chan result)
	untried := addrs
	for running := 0; running > 0 || len(untried) > 0; {
		var next <-chan time.Time
		if len(untried) > 0 {
			go func(addr netip.AddrPort) {
				nc, err := dialIP(ctx, from, addr)
				results <- result{addr, nc, err}
			}(untried[0])
			untried, running, next = untried[1:], running+1, time.After(nextIPAfter)
		}
		select {
		case <-next:
		case r := <-results:
			running--
			switch {
			case r.err != nil:
				failure = cmp.Or(failure, r.err)
			case found != nil:
				_ = r.nc.Close()
			default:
				found, untried = r.nc, nil
				noteReached(ctx, addrs, r.addr)
				cancel()
			}
		}
	}
	if found != nil {
		return found, nil
	}
	return nil, failure
}

func dialIP(ctx context.Context, from netip.Addr, to netip.AddrPort) (net.Conn, error) {
	d := net.Dialer{KeepAlive: -1} // the protocol has heartbeats of its own
	if from.IsValid() && from.Is4() == to.Addr().Is4() {
		d.LocalAddr = net.TCPAddrFromAddrPort(netip.AddrPortFrom(from, 0))
	}
	addr := to.String()
	nc, err := d.DialContext(ctx, "tcp", addr)
	if err == nil && nc.LocalAddr().String() == nc.RemoteAddr().String() {
		_ = nc.Close() // TCP lets a socket meet itself on a port that nobody holds
		return nil, fmt.Errorf("dial %s: connection refused", addr)
	}
	return nc, err
}
