package bastion

// An attempt to connect may be allowed up to maxDialTimeout, for the sake of clients that are slow. Where
// a firewall drops its packets all that time is wasted, and a server that the client can reach may be
// back meanwhile (P10). So while an attempt has not even made a connection, the given addresses are
// tried beside it. A handshake is never overlapped: a fleet that is short of CPU has too many already.

import (
	"context"
	"net"
	"slices"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/net/wire"
)

// onConnectKey is the key in a dial's context of a context.CancelFunc, to call once there is a connection.
type onConnectKey struct{}

// reportingConnects wraps the dialer that is under TLS.
func reportingConnects(dial wire.Dialer) wire.Dialer {
	return func(ctx context.Context, addr string) (net.Conn, error) {
		nc, err := dial(ctx, addr)
		if connected, ok := ctx.Value(onConnectKey{}).(context.CancelFunc); ok && err == nil {
			connected()
		}
		return nc, err
	}
}

// dialWithFallback dials addr, unless a given address leads to a master before that has connected.
func (k *connector) dialWithFallback(ctx context.Context, addr string, secret uint64) (dialResult, error) {
	if k.timeout <= dialTimeout {
		return k.dialerFor(addr).dial(ctx, addr, secret)
	}
	ctx, abort := context.WithCancel(ctx)
	defer abort()
	polling, stopPolling := context.WithCancel(ctx)
	given := slices.DeleteFunc(slices.Clone(k.book.given), func(a string) bool { return a == addr })
	fallback := make(chan dialResult)
	go func(c dialer) {
		l := c.pollForMaster(polling, given, secret)
		if l.conn != nil {
			abort()
		}
		fallback <- l
	}(k.dialer)

	l, err := k.dialerFor(addr).dial(context.WithValue(ctx, onConnectKey{}, stopPolling), addr, secret)
	stopPolling()
	other := <-fallback
	if other.conn == nil {
		return l, err
	}
	if l.conn != nil {
		l.conn.Close()
	}
	return other, nil
}

// pollForMaster tries the addresses after each pause of dialTimeout, until one has a master or ctx ends.
func (c dialer) pollForMaster(ctx context.Context, addrs []string, secret uint64) (found dialResult) {
	for found.conn == nil && clock.Sleep(ctx, dialTimeout) {
		found = c.dialFirst(ctx, addrs, secret, func(l dialResult) bool { return l.welcome.CellId != 0 && !l.welcome.NoMaster })
	}
	return found
}
