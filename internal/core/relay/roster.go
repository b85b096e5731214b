package relay

// A new caller must learn whether most of its addresses are this cell's (P13). Those of
// proxies that have died are among them, or a list of two would fail whenever one did.

import (
	"slices"
	"strings"

	"github.com/tallowmere/bastion/internal/pb"
)

// maxRosterBytes is for each of a Welcome's two lists. Both fit in a handshake with room to spare.
const maxRosterBytes = 5 << 10

// formerProxies returns the others on the cell's list.
func (v *cellView) formerProxies() (addrs []string) {
	for _, p := range v.absent.GetProxies() {
		addrs = append(addrs, p.Addr)
	}
	return addrs
}

// missingProxies returns those of them that were not stopped on purpose, by address.
func (v *cellView) missingProxies() (missing []*pb.ProxyStatus) {
	for _, p := range v.absent.GetProxies() {
		if p.State == pb.ListedProxy_EXPECTED {
			missing = append(missing, &pb.ProxyStatus{Addr: p.Addr, Zone: p.Zone, State: "unreachable"})
		}
	}
	slices.SortFunc(missing, func(a, b *pb.ProxyStatus) int { return strings.Compare(a.Addr, b.Addr) })
	return missing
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

// LostServers returns the addresses of the members that it does not hear, and of the proxies that are missing.
func (r *Relay) LostServers() []string {
	addrs := r.cell.silentReplicas()
	for _, p := range r.cell.missingProxies() {
		addrs = append(addrs, p.Addr)
	}
	return addrs
}

// Identify fills in what a caller needs to recognise this cell.
func (r *Relay) Identify(w *pb.Welcome, hello *pb.Hello) {
	w.Ancestors = r.cell.ancestors
	if hello.WantsAllProxies {
		w.SilentReplicas = r.cell.silentReplicas()
		w.LiveProxies = withinRoster(r.cell.liveProxies())
		w.FormerProxies = withinRoster(r.cell.formerProxies())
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
