package proxy

import (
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
