package relay

// A new caller must learn whether most of its addresses are this cell's (P13). Those of
// proxies that have died are among them, or a list of two would fail whenever one did.

import (
	"slices"

	"github.com/tallowmere/bastion/internal/pb"
)

const (
	maxFormerProxies = 256
	// maxRosterBytes is for each of a Welcome's two lists. Both fit in a handshake with room to spare.
	maxRosterBytes = 5 << 10
)

// setProxies takes a new list of proxies, and remembers those that have left it, the latest first.
func (v *cellView) setProxies(proxies []*pb.ProxyStatus) {
	sameAddr := func(a, b *pb.ProxyStatus) bool { return a.Addr == b.Addr }
	if !slices.EqualFunc(v.proxies, proxies, sameAddr) {
		live := map[string]bool{}
		for _, p := range proxies {
			live[p.Addr] = true
		}
		former := slices.DeleteFunc(append(v.liveProxies(), v.formerProxies...), func(addr string) bool { return live[addr] })
		v.formerProxies = former[:min(len(former), maxFormerProxies)]
	}
	v.proxies = proxies
}

func (v *cellView) liveProxies() (addrs []string) {
	for _, p := range v.proxies {
		addrs = append(addrs, p.Addr)
	}
	return addrs
}

// silentReplicas returns the addresses of the members to which there is no link.
func (v *cellView) silentReplicas() (addrs []string) {
	for _, r := range v.replicas {
		if v.reports[r.Name] == nil {
			addrs = append(addrs, r.Addr)
		}
	}
	return addrs
}

// Identify fills in what a caller needs to recognise this cell.
func (r *Relay) Identify(w *pb.Welcome, hello *pb.Hello) {
	w.Ancestors = r.cell.ancestors
	if hello.WantsAllProxies {
		w.SilentReplicas = r.cell.silentReplicas()
		w.LiveProxies = withinRoster(r.cell.liveProxies())
		w.FormerProxies = withinRoster(r.cell.formerProxies)
	}
}

func withinRoster(addrs []string) []string {
	const overhead = 3 // a field's tag and length
	size := 0
	for i, addr := range addrs {
		if size += overhead + len(addr); size > maxRosterBytes {
			return addrs[:i]
		}
	}
	return addrs
}
