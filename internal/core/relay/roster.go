package relay

// A new caller must learn whether most of its addresses are this cell's (P13). Those of
// proxies that have died are among them, or a list of two would fail whenever one did.

import (
	"slices"
	"strings"

	"github.com/tallowmere/bastion/internal/pb"
)

// maxRosterBytes is for each of a Welcome's two lists, and the IP addresses have what those leave. All fit in a handshake with room to spare.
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

func (v *cellView) namedProxyIPs() (addrs []string) {
	for _, p := range v.proxies {
		if p.ListensAt != "" {
			addrs = append(addrs, p.ListensAt)
		}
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
		var liveBytes, formerBytes int
		w.LiveProxies, liveBytes = within(maxRosterBytes, r.cell.liveProxies())
		w.FormerProxies, formerBytes = within(maxRosterBytes, r.cell.formerProxies())
		w.NamedProxyIps, _ = within(2*maxRosterBytes-liveBytes-formerBytes, r.cell.namedProxyIPs())
	}
}

// within returns the first addresses that fit in so many bytes, and their size.
func within(room int, addrs []string) (_ []string, size int) {
	const overhead = 3 // a field's tag and length
	for i, addr := range addrs {
		if size+overhead+len(addr) > room {
			return addrs[:i], size
		}
		size += overhead + len(addr)
	}
	return addrs, size
}
