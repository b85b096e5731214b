package wire

// When the first of a machine's name servers is silent, every look-up takes 5 s, which is longer than
// any dial waits. So a look-up outlives the dial that began it, and its answer serves the next.
// Every dial still asks again, so a name that moves is followed. An old answer is safe to use,
// because a connection is checked for who has answered, and not for where.

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
	"time"
)

const (
	lookupTimeout = 30 * time.Second
	// freshAnswerWait is how long a dial waits for a look-up if it has an earlier answer to fall back on.
	freshAnswerWait = 50 * time.Millisecond
	maxHosts        = 4096
)

var hosts = newHostCache(func(ctx context.Context, host string) ([]netip.Addr, error) {
	return net.DefaultResolver.LookupNetIP(ctx, "ip", host)
})

// LookUpAhead begins to look up those of the addresses' hosts that have no answer yet, for DialerFrom.
// Otherwise the first dial of a spare server, at the moment when it is needed, would have nothing to fall back on.
func LookUpAhead(addrs []string) { hosts.lookUpAhead(addrs) }

func (c *hostCache) lookUpAhead(addrs []string) {
	for _, addr := range addrs {
		host, _, _ := net.SplitHostPort(addr)
		if _, err := netip.ParseAddr(host); err == nil || host == "" {
			continue
		}
		c.mu.Lock()
		_, known := c.known[host]
		c.mu.Unlock()
		if !known {
			c.begin(host)
		}
	}
}

// A LookUp returns the addresses of the servers that a HOST:PORT stands for, or none if it cannot tell.
type LookUp func(ctx context.Context, addr string) []string

// LookUpServers is the LookUp that agrees with DialerFrom.
func LookUpServers(ctx context.Context, addr string) (servers []string) {
	host, port, _ := net.SplitHostPort(addr)
	ips, _ := hosts.resolve(ctx, host) // a dial of it says what is wrong
	for _, ip := range ips {
		servers = append(servers, net.JoinHostPort(ip.Unmap().String(), port))
	}
	return servers
}

// A hostCache remembers the latest addresses of each host name.
type hostCache struct {
	lookUp func(ctx context.Context, host string) ([]netip.Addr, error)

	mu      sync.Mutex
	known   map[string][]netip.Addr
	pending map[string]*lookup
}

type lookup struct {
	done chan struct{}
	ips  []netip.Addr // once done is closed, like err
	err  error
}

func newHostCache(lookUp func(context.Context, string) ([]netip.Addr, error)) *hostCache {
	return &hostCache{lookUp: lookUp, known: map[string][]netip.Addr{}, pending: map[string]*lookup{}}
}

// resolve returns at least one address for a host, or an error.
func (c *hostCache) resolve(ctx context.Context, host string) ([]netip.Addr, error) {
	if ip, err := netip.ParseAddr(host); err == nil {
		return []netip.Addr{ip}, nil
	}
	l, earlier := c.begin(host)
	var fallBack <-chan time.Time
	if len(earlier) > 0 {
		fallBack = time.After(freshAnswerWait)
	}
	select {
	case <-l.done:
		return l.ips, l.err
	case <-fallBack:
		return earlier, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// begin returns the look-up that is under way for a host, which it starts if need be, and the latest answer.
func (c *hostCache) begin(host string) (l *lookup, earlier []netip.Addr) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.pending[host] == nil {
		c.pending[host] = &lookup{done: make(chan struct{})}
		go c.run(host, c.pending[host])
	}
	return c.pending[host], c.known[host]
}

func (c *hostCache) run(host string, l *lookup) {
	defer close(l.done)
	ctx, cancel := context.WithTimeout(context.Background(), lookupTimeout)
	defer cancel()
	l.ips, l.err = c.lookUp(ctx, host)

	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.pending, host)
	failure, _ := errors.AsType[*net.DNSError](l.err)
	switch {
	case l.err == nil:
		if len(c.known) >= maxHosts {
			clear(c.known)
		}
		c.known[host] = l.ips
	case failure != nil && failure.IsNotFound:
		delete(c.known, host)
	case len(c.known[host]) > 0:
		l.ips, l.err = c.known[host], nil
	}
}
