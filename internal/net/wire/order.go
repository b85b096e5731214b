package wire

// A host name may stand for several servers, of which one is revoked, hung, or of another cell. That one still
// accepts connections, so a dial that always began with it would never come to the others (P10).
// So an address that has been of no use is dialled after the other addresses of its host.

import (
	"cmp"
	"context"
	"net"
	"net/netip"
	"slices"
	"sync"

	"github.com/tallowmere/bastion/internal/pb"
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

// A Server is the one that a dial reached, of those that a host name stands for.
// The zero value is the only server at an address. If a dial reached none of several, only Others is set.
type Server struct {
	Addr netip.AddrPort
	// Others counts the name's other addresses of the same family. Those of the other family may be the same machines.
	Others int
	// All is every address of the name, of both families, in the order of dialling from Addr on.
	All []netip.AddrPort
}

// PutLast has the name's other servers dialled before this one.
func (s Server) PutLast() {
	if s.Addr.IsValid() {
		order.putLast(s.Addr)
	}
}

// serverKey is the key in a dial's context of a *Server, for the TCP dialer to fill in.
type serverKey struct{}

// inTurnKey is in the context of a dial that InTurn has marked.
type inTurnKey struct{}

// InTurn marks a dial so that the next begins with another of the name's servers, even while this one's handshake hangs.
func InTurn(ctx context.Context) context.Context { return context.WithValue(ctx, inTurnKey{}, true) }

// DialServer is Dial, and also returns which of a name's servers it reached, even if it then failed.
func DialServer(ctx context.Context, dial Dialer, addr string, hello *pb.Hello) (net.Conn, *pb.Welcome, Server, error) {
	var server Server
	nc, welcome, err := dialAndGreet(context.WithValue(ctx, serverKey{}, &server), dial, addr, hello)
	if err != nil || welcome.NoMaster {
		server.PutLast()
	}
	return nc, welcome, server, err
}

// noteNoneReached takes the addresses of a host, none of which accepted a connection.
func noteNoneReached(ctx context.Context, addrs []netip.AddrPort) {
	server, ok := ctx.Value(serverKey{}).(*Server)
	if !ok {
		return
	}
	byFamily := map[bool]int{}
	for _, addr := range addrs {
		byFamily[addr.Addr().Is4()]++
	}
	*server = Server{Others: max(byFamily[true], byFamily[false], 1) - 1}
}

// noteReached takes the addresses of a host in the order of dialling, and the one that accepted a connection.
func noteReached(ctx context.Context, addrs []netip.AddrPort, reached netip.AddrPort) {
	i := slices.Index(addrs, reached)
	for _, passedOver := range addrs[:i] {
		order.putLast(passedOver)
	}
	if ctx.Value(inTurnKey{}) != nil {
		order.putLast(reached)
	}
	server, ok := ctx.Value(serverKey{}).(*Server)
	if !ok {
		return
	}
	*server = Server{Addr: reached, All: slices.Concat(addrs[i:], addrs[:i])}
	for _, addr := range addrs {
		if addr != reached && addr.Addr().Is4() == reached.Addr().Is4() {
			server.Others++
		}
	}
}
