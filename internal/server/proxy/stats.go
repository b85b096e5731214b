package proxy

import "github.com/tallowmere/bastion/internal/core/relay"

// ProxyStats is a snapshot of the proxy, for metrics.
func (p *Proxy) ProxyStats() relay.Stats {
	p.mu.Lock()
	defer p.mu.Unlock()
	v := p.relay.Stats()
	v.MaxClients = p.gate.MaxClients()
	return v
}
