package proxy

import (
	"net"
	"net/netip"

	"github.com/tallowmere/bastion/internal/relay"
)

// ProxyVitals is a snapshot of the proxy, for metrics.
func (p *Proxy) ProxyVitals() relay.Vitals {
	p.mu.Lock()
	defer p.mu.Unlock()
	v := p.relay.Vitals()
	v.MaxClients = p.maxClients
	return v
}

// origin returns where a client has connected from. One within the process has no address.
func origin(nc net.Conn) netip.AddrPort {
	addr, _ := nc.RemoteAddr().(*net.TCPAddr)
	return addr.AddrPort()
}
