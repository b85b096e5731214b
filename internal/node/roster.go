package node

import (
	"maps"
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	// rosterEvery paces news of mere counts, whose cost is the square of the number of proxies.
	rosterEvery = time.Second
	// absentAfter is when a proxy whose link is open is taken to be hung.
	absentAfter = 3 * pb.AnnounceEvery
)

// enrol takes a proxy's announcement. Nothing of it is replicated: every
// replica hears from every proxy, and a wrong roster costs only time.
func (n *Node) enrol(now clock.Instant, p *proxy, status *pb.ProxyStatus) {
	if status.State != p.status.GetState() || status.Via != p.status.GetVia() {
		n.rosterAt = now
	}
	p.status, p.heardAt = status, now
}

// roster returns the proxies for the next report, or nil if that need not name them.
func (n *Node) roster(now clock.Instant) *pb.Roster {
	if now < n.rosterAt {
		return nil
	}
	n.rosterAt = now.Add(rosterEvery)
	byAddr := map[string]*pb.ProxyStatus{}
	for _, p := range n.proxies { // of two links from one proxy, the later is the live one
		if p.status != nil && now.Sub(p.heardAt) < absentAfter {
			byAddr[p.status.Addr] = p.status
		}
	}
	roster := &pb.Roster{}
	for _, addr := range slices.Sorted(maps.Keys(byAddr)) {
		roster.Proxies = append(roster.Proxies, byAddr[addr])
	}
	return roster
}
