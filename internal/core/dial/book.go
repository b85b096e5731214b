package dial

import (
	"slices"

	"github.com/tallowmere/bastion/internal/address"
	"github.com/tallowmere/bastion/internal/pb"
)

// A Placement says where a caller may connect. The client's type of that name describes each.
type Placement uint8

// The placements.
const (
	Spread Placement = iota
	Sticky
	Pinned
)

// A book is what a caller has learned of where its cell is. Its slices are never changed in place.
type book struct {
	proxies []string // a few, from the latest Welcome that named any
	zones   []string // of each of those, or empty
	// replicas begins with the members as last heard. Those that were heard of before follow, since the news may have been old.
	replicas      []string
	members       int
	givenHasNames bool
	isDirect      bool // it has reached a proxy at the address that the proxy advertises
}

// learn takes what a server of the right cell has said, which was reached by those addresses.
func (d *Dialer) learn(w *pb.Welcome, reachedBy ...string) {
	if d.met != w.CellId || len(w.Ancestors) > 0 { // a replica on a new disk knows of none
		d.lastingID = address.LastingID(w)
	}
	d.met = w.CellId
	d.LearnReplicas(w.Replicas)
	if d.caller.Placement != Spread {
		return
	}
	if len(w.Proxies) > 0 { // during a failover none is ready, and the old are better than none
		d.book.proxies = w.Proxies
		d.book.zones = w.ProxyZones
	}
	d.book.isDirect = d.book.isDirect || w.Addr != "" && slices.Contains(reachedBy, w.Addr)
	d.effort.isStale = true
}

// LearnReplicas takes news of the members.
func (d *Dialer) LearnReplicas(members []*pb.Address) {
	if len(members) == 0 {
		return
	}
	replicas := make([]string, len(members))
	for i, member := range members {
		replicas[i] = member.Addr
	}
	for _, addr := range d.book.replicas {
		if len(replicas) < maxReplicas && !slices.Contains(replicas, addr) {
			replicas = append(replicas, addr)
		}
	}
	d.book.replicas = replicas
	d.book.members = len(members)
	if d.effort != nil {
		d.effort.isStale = true
	}
}

// Names returns the addresses that it may dial and would have to look up.
func (d *Dialer) Names() []string {
	var addrs []string
	if d.book.givenHasNames {
		given, _ := address.ParseCell(d.caller.Cell) // New has checked it
		addrs = given.Addrs
	}
	if d.caller.Placement != Pinned {
		addrs = slices.Concat(addrs, d.book.proxies, d.book.replicas)
	}
	return slices.DeleteFunc(addrs, func(addr string) bool { return !address.HasName(addr) })
}

// Proxies returns those that it has been told of.
func (d *Dialer) Proxies() []string { return d.book.proxies }

func (b *book) zoneOf(proxy int) string {
	if proxy < len(b.zones) {
		return b.zones[proxy]
	}
	return ""
}
