package zookeeper

// A server in TLS may have a second listener, in the clear, for clients that cannot speak TLS. Nothing proves who they are,
// so they must come from listed networks, and all act as one ordinary client. They share the port's mount and budgets.

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/net/trust"
)

const (
	// reviewEvery is how often the principal's certificate is checked.
	reviewEvery = 500 * time.Millisecond
	// widestNetwork is the length of the shortest prefix that may be listed, as in 10.0.0.0/8 and fd00::/8.
	widestNetwork = 8
)

// Plain is a listener in the clear.
type Plain struct {
	Listener net.Listener
	From     []netip.Prefix
	As       *trust.Delegate
}

// ParseNetworks reads networks and single addresses, with commas. It refuses those that look like more than was meant.
func ParseNetworks(list string) (networks []netip.Prefix, _ error) {
	for text := range strings.SplitSeq(list, ",") {
		text = strings.TrimSpace(text)
		network, err := netip.ParsePrefix(text)
		if addr, addrErr := netip.ParseAddr(text); addrErr == nil && addr.Zone() == "" {
			network, err = addr.Prefix(addr.BitLen())
		}
		switch {
		case err != nil || network.Addr().Is4In6():
			return nil, fmt.Errorf("%q is not a network such as 10.1.0.0/16, or an IP address", text)
		case network.Bits() < widestNetwork:
			return nil, fmt.Errorf("%s would let in much of the Internet; list networks of /%d or narrower", text, widestNetwork)
		case network != network.Masked():
			return nil, fmt.Errorf("%s could mean one machine or a network; write %s or %s", text, network.Addr(), network.Masked())
		}
		networks = append(networks, network)
	}
	return networks, nil
}

// A plainListener hangs up on those whom it does not admit, before they can take a stranger's place or be told anything.
type plainListener struct {
	net.Listener
	Plain
	log      *slog.Logger
	refusals *trust.RefusalLog

	// valid ends when the certificate ceases to be good, and is replaced if it is good again.
	valid atomic.Pointer[context.Context]
}

var errUnlisted = errors.New("its address is in none of the networks that may call ZooKeeper's port in the clear")

func (l *plainListener) Accept() (net.Conn, error) {
	for {
		nc, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		refusal := context.Cause(*l.valid.Load())
		if !l.isListed(nc.RemoteAddr()) {
			refusal = errUnlisted
		}
		if refusal == nil {
			return nc, nil
		}
		l.refusals.Log("from", nc.RemoteAddr().String(), "error", refusal)
		_ = nc.Close()
	}
}

func (l *plainListener) isListed(from net.Addr) bool {
	tcp, _ := from.(*net.TCPAddr)
	addr := tcp.AddrPort().Addr().Unmap().WithZone("")
	return slices.ContainsFunc(l.From, func(network netip.Prefix) bool { return network.Contains(addr) })
}

// listenPlain returns a listener, and the function that keeps it in step with its certificate until ctx ends.
func listenPlain(ctx context.Context, plain Plain, log *slog.Logger) (_ *plainListener, review func()) {
	l := &plainListener{Listener: plain.Listener, Plain: plain, log: log, refusals: trust.NewRefusalLog(log)}
	first := l.renew(ctx)
	l.check(ctx, first)
	return l, func() {
		for end := first; clock.Sleep(ctx, reviewEvery); {
			end = l.check(ctx, end)
		}
	}
}

func (l *plainListener) renew(ctx context.Context) context.CancelCauseFunc {
	valid, end := context.WithCancelCause(ctx)
	l.valid.Store(&valid)
	return end
}

// check takes the function that ends valid, and returns that for the next time.
func (l *plainListener) check(ctx context.Context, end context.CancelCauseFunc) context.CancelCauseFunc {
	wasValid := (*l.valid.Load()).Err() == nil
	switch err := l.As.Check(); {
	case err != nil && wasValid:
		l.log.Warn("ZooKeeper's port in the clear admits nobody until its principal has a good certificate", "error", err)
		end(err)
	case err == nil && !wasValid:
		l.log.Info("ZooKeeper's port in the clear admits callers again", "principal", l.As.Principal().Name)
		return l.renew(ctx)
	}
	return end
}
