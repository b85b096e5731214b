package dns

import (
	"iter"
	"sync"

	"github.com/miekg/dns"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/recipe"
)

const (
	// A query looks at maxScanned children before it turns to an index. Most
	// end sooner, so a busy group is not indexed again at each of its changes.
	maxScanned = 4 * maxRecords
	// maxIndexed bounds the children of all the indexes together, unless there is only one.
	maxIndexed = 1 << 18
)

// A need is what a query wants of a group: records of one type, or else the host with a label.
type need struct {
	recordType uint16
	label      string
}

// An index has, for each need, the addresses in one listing that meet it.
type index struct {
	listing   bastion.Listing
	addresses func() map[need][]string
}

// indexes has those of the large groups that have needed one.
type indexes struct {
	mu       sync.Mutex
	byDir    map[string]index
	children int
}

// members yields addresses, which may repeat. Among them are enough to meet the need, if the group can.
func (x *indexes) members(dir string, listing bastion.Listing, n need) iter.Seq[string] {
	children := shuffled(listing.Len(), listing.At)
	if n.label != "" {
		children = childrenFrom(listing, addressPrefix(n.label))
	}
	return func(yield func(string) bool) {
		scanned := 0
		for e := range children {
			if address, ok := recipe.MemberAddress(e); ok && !yield(address) {
				return
			}
			if scanned++; scanned == maxScanned {
				all := x.of(dir, listing).addresses()[n]
				shuffled(len(all), func(i int) string { return all[i] })(yield)
				return
			}
		}
	}
}

func (x *indexes) of(dir string, listing bastion.Listing) index {
	x.mu.Lock()
	defer x.mu.Unlock()
	if old := x.byDir[dir].listing; old != listing {
		x.children += listing.Len() - old.Len()
		if x.byDir == nil || x.children > maxIndexed {
			x.byDir = map[string]index{}
			x.children = listing.Len()
		}
		x.byDir[dir] = index{listing, sync.OnceValue(func() map[need][]string { return addressesByNeed(listing) })}
	}
	return x.byDir[dir]
}

func addressesByNeed(listing bastion.Listing) map[need][]string {
	all := map[need][]string{}
	for child := range listing.All() {
		address, isMember := recipe.MemberAddress(child)
		if !isMember {
			continue
		}
		e, ok := parseEndpoint(address)
		add := func(n need) { all[n] = append(all[n], address) }
		if ok && e.port != 0 {
			add(need{recordType: dns.TypeSRV})
		}
		host := need{label: e.label()}
		if !e.ip.IsValid() || all[host] != nil {
			continue
		}
		add(host)
		if e.ip.Is4() {
			add(need{recordType: dns.TypeA})
		} else {
			add(need{recordType: dns.TypeAAAA})
		}
	}
	return all
}
