package proxy

import (
	"github.com/tallowmere/bastion/internal/relay"
	"github.com/tallowmere/bastion/internal/wire"
)

// ProxyVitals is a snapshot of the proxy, for metrics.
func (p *Proxy) ProxyVitals() relay.Vitals {
	p.mu.Lock()
	defer p.mu.Unlock()
	v := p.relay.Vitals()
	v.MaxClients = wire.MaxClients()
	return v
}
