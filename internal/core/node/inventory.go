package node

// A master notes what members and proxies say of themselves, and has each audit's entry carry whatever the inventory lacks.
// So it costs other entries nothing.

import (
	"fmt"
	"maps"
	"slices"

	"github.com/tallowmere/bastion/internal/address"
	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/consensus"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	// maxProxyNews bounds what one entry carries.
	maxProxyNews = 32
	// maxListedAddr allows for the longest host name, and a port.
	maxListedAddr = 260
)

// inventoryNews is what a replica has heard that may not be in the inventory.
type inventoryNews struct {
	zones   map[string]string          // by member, since the last audit
	proxies map[string]*pb.ListedProxy // by address, until the inventory agrees
}

func (news *inventoryNews) hearMember(name, zone string) {
	if news.zones == nil {
		news.zones = map[string]string{}
	}
	if len(zone) <= address.MaxZone {
		news.zones[name] = zone
	}
}

// hearProxy takes an announcement. A proxy that drains is about to stop on purpose, and so will not be missed.
func (news *inventoryNews) hearProxy(status *pb.ProxyStatus) {
	p := &pb.ListedProxy{Addr: status.Addr, Zone: status.Zone}
	if status.State == pb.ProxyDraining {
		p.State = pb.ListedProxy_STOPPED
	}
	if p.Addr != "" && len(p.Addr) <= maxListedAddr && len(p.Zone) <= address.MaxZone {
		news.noteProxy(p)
	}
}

func (news *inventoryNews) noteProxy(p *pb.ListedProxy) {
	if news.proxies == nil {
		news.proxies = map[string]*pb.ListedProxy{}
	}
	if len(news.proxies) < state.MaxProxies || news.proxies[p.Addr] != nil || p.State == pb.ListedProxy_RETIRED {
		news.proxies[p.Addr] = p
	}
}

// take returns what an inventory lacks, or nil.
func (news *inventoryNews) take(known *pb.Inventory, members []consensus.Member) *pb.Inventory {
	lacked := &pb.Inventory{Zones: news.takeZones(known, members), Proxies: news.lackedProxies(known)}
	if lacked.SizeVT() == 0 {
		return nil
	}
	return lacked
}

// takeZones returns every member's, unless the inventory has them already.
func (news *inventoryNews) takeZones(known *pb.Inventory, members []consensus.Member) (zones []*pb.MemberZone) {
	defer clear(news.zones)
	hasChanged := false
	for _, m := range members {
		zone, isHeard := news.zones[m.Name]
		if !isHeard {
			zone = known.ZoneOf(m.Name)
		}
		hasChanged = hasChanged || zone != known.ZoneOf(m.Name)
		zones = append(zones, &pb.MemberZone{Member: m.Name, Zone: zone})
	}
	hasLeft := func(z *pb.MemberZone) bool {
		return !slices.ContainsFunc(members, func(m consensus.Member) bool { return m.Name == z.Member })
	}
	if !hasChanged && !slices.ContainsFunc(known.GetZones(), hasLeft) {
		return nil
	}
	return zones
}

// lackedProxies forgets the news that the inventory has, or has no room for.
func (news *inventoryNews) lackedProxies(known *pb.Inventory) (lacked []*pb.ListedProxy) {
	listed, room := map[string]*pb.ListedProxy{}, state.MaxProxies
	for _, p := range known.GetProxies() {
		listed[p.Addr] = p
		if p.State != pb.ListedProxy_STOPPED {
			room--
		}
	}
	maps.DeleteFunc(news.proxies, func(addr string, p *pb.ListedProxy) bool {
		if old := listed[addr]; old != nil {
			return old.State == p.State && old.Zone == p.Zone
		}
		return p.State == pb.ListedProxy_RETIRED || room == 0
	})
	for _, addr := range slices.Sorted(maps.Keys(news.proxies)) {
		lacked = append(lacked, news.proxies[addr])
	}
	return lacked[:min(len(lacked), maxProxyNews)]
}

// keepOnlyStops is for a follower. The rest would be out of date by the time that it was master, and is said again anyway.
// But a proxy that has stopped says no more, and the master may fail before it has stored that.
func (news *inventoryNews) keepOnlyStops(known *pb.Inventory) {
	stops := map[string]*pb.ListedProxy{}
	for _, old := range known.GetProxies() {
		if p := news.proxies[old.Addr]; old.State == pb.ListedProxy_EXPECTED && p.GetState() == pb.ListedProxy_STOPPED {
			stops[p.Addr] = p
		}
	}
	*news = inventoryNews{proxies: stops}
}

// keepInventory is called at each audit.
func (n *Node) keepInventory() {
	news, members := &n.news, n.consensus.Position().Members()
	news.hearMember(n.cfg.Consensus.Name, n.cfg.Zone)
	if n.master == nil {
		news.keepOnlyStops(n.state.Inventory())
		return
	}
	n.master.SetInventoryNews(news.take(n.state.Inventory(), members))
}

// addInventory completes a list of the proxies that are heard, which may be nil.
func (n *Node) addInventory(list *pb.ProxyList) *pb.ProxyList {
	if list == nil {
		return nil
	}
	isHeard := map[string]bool{}
	for _, p := range list.Proxies {
		isHeard[p.Addr] = true
	}
	list.Absent = &pb.Inventory{Zones: n.state.Inventory().GetZones()}
	for _, p := range slices.Backward(n.state.Inventory().GetProxies()) {
		if !isHeard[p.Addr] {
			list.Absent.Proxies = append(list.Absent.Proxies, p)
		}
	}
	return list
}

// retireProxy returns errRetiring until the inventory lacks it.
func (n *Node) retireProxy(now clock.Instant, addr string) error {
	isHeard := func(p *proxyLink) bool { return p.status.GetAddr() == addr && now.Sub(p.heardAt) < absentAfter }
	isListed := func(p *pb.ListedProxy) bool { return p.Addr == addr }
	switch {
	case slices.ContainsFunc(n.proxies.links, isHeard):
		return fmt.Errorf("the proxy at %s is running; stop it, and it leaves the list by itself", addr)
	case !slices.ContainsFunc(n.state.Inventory().GetProxies(), isListed):
		return nil
	}
	n.news.noteProxy(&pb.ListedProxy{Addr: addr, State: pb.ListedProxy_RETIRED})
	return errRetiring
}
