package wire

// A host name may stand for several servers, of which one is revoked, hung, or of another cell. That one still
// accepts connections, so a dial that always began with it would never come to the others (P10).
// So an address that has been of no use is dialled after the other addresses of its host.
// This is for single calls. Package dial looks names up itself, and ranks their servers.

import (
	"cmp"
	"context"
	"net/netip"
	"slices"
	"sync"
)

var order = &dialOrder{failedAt: map[netip.AddrPort]uint64{}}

// A dialOrder remembers in what order addresses were last of no use.
type dialOrder struct {
	mu       sync.Mutex
	failures uint64
	failedAt map[netip.AddrPort]uint64
}

func (o *dialOrder) putLast(addr netip.AddrPort) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(o.failedAt) >= maxHosts {
		clear(o.failedAt)
	}
	o.failures++
	o.failedAt[addr] = o.failures
}

// sorted returns a host's addresses in the order in which to dial them.
func (o *dialOrder) sorted(ips []netip.Addr, port uint16) (addrs []netip.AddrPort) {
	for _, ip := range ips {
		addrs = append(addrs, netip.AddrPortFrom(ip.Unmap(), port))
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	slices.SortStableFunc(addrs, func(a, b netip.AddrPort) int { return cmp.Compare(o.failedAt[a], o.failedAt[b]) })
	return addrs
}

// reachedKey is the key in a dial's context of a *netip.AddrPort, in which the TCP dialer notes which of a name's several addresses it reached.
type reachedKey struct{}

// noteReached takes the addresses of a host in the order of dialling, and the one that accepted a connection.
func noteReached(ctx context.Context, addrs []netip.AddrPort, reached netip.AddrPort) {
	for _, passedOver := range addrs[:slices.Index(addrs, reached)] {
		order.putLast(passedOver)
	}
	if server, ok := ctx.Value(reachedKey{}).(*netip.AddrPort); ok {
		*server = reached
	}
}
