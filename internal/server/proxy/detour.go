package proxy

// The address that a replica publishes may lead nowhere from here. A replica in a container may be unable
// to dial its own, and a proxy may have been given a forwarded port. A link then takes a detour.

import (
	"cmp"
	"net"

	"github.com/tallowmere/bastion/internal/pb"
)

// PublishedAt tells an embedded proxy the address at which others reach its replica. It dials the one where that listens instead.
func (p *Proxy) PublishedAt(published string) {
	host, port, _ := net.SplitHostPort(p.Addr()) // it is a TCP address
	if net.ParseIP(host).IsUnspecified() {
		host = "127.0.0.1"
	}
	p.detours.Store(published, net.JoinHostPort(host, port))
}

// findDetour takes the answer at a given address, from a server that has long had a master while we have had none.
func (p *Proxy) findDetour(given string, w *pb.Welcome) {
	for _, member := range w.Replicas {
		if member.Name == w.Replica && member.Addr != given {
			p.detours.Store(member.Addr, given)
		}
	}
}

// detour returns where to dial for a published address.
func (p *Proxy) detour(published string) string {
	take := p.detours.Load
	if p.standalone {
		take = p.detours.LoadAndDelete // it will be found again for as long as it is needed
	}
	stored, _ := take(published)
	addr, _ := stored.(string)
	return cmp.Or(addr, published)
}
