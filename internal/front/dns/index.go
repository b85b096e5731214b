package dns

import (
	"iter"
	"slices"
	"sync"

	"github.com/miekg/dns"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/recipe"
)

const (
	// A query looks at maxScanned children before it turns to an index. Most end sooner, so most groups need none.
	maxScanned = 4 * maxRecords
	// maxIndexed bounds the children of all the indexes together, unless there is only one.
	maxIndexed = 1 << 18
)

// A need is what a query wants of a group: records of one type, or else the host with a label.
type need struct {
	recordType uint16
	label      string
}

// indexes has those of the large groups that have needed one.
type indexes struct {
	mu       sync.Mutex
	byDir    map[string]*index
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
				slices.Values(x.of(dir, listing.Len()).sample(listing, n))(yield)
				return
			}
		}
	}
}

// of returns the index of a directory that has so many children.
func (x *indexes) of(dir string, children int) *index {
	x.mu.Lock()
	defer x.mu.Unlock()
	found := x.byDir[dir]
	if found == nil {
		found = &index{members: map[string]string{}, hosts: map[string][]string{}}
	}
	x.children += children - found.charged
	found.charged = children
	if x.byDir == nil || x.children > maxIndexed {
		x.byDir = map[string]*index{}
		x.children = children
	}
	x.byDir[dir] = found
	return found
}

// An index has, for each need, the addresses in a listing that meet it. It goes from one listing to
// another by their differences, so a busy group costs time in proportion to its changes.
type index struct {
	charged int // children, in indexes.children; it is used under indexes.mu

	mu       sync.Mutex
	listing  bastion.Listing
	members  map[string]string   // addresses, by child
	hosts    map[string][]string // the addresses that have an IP, by its label
	ip4, ip6 countedSet          // of those labels
	services countedSet          // of the addresses that have a port
}

// sample returns up to maxScanned addresses of a listing that meet a need, at random.
func (x *index) sample(listing bastion.Listing, n need) []string {
	x.mu.Lock()
	defer x.mu.Unlock()
	for child, isPresent := range listing.ChangesSince(x.listing) {
		x.remove(child.Name)
		if address, isMember := recipe.MemberAddress(child); isMember && isPresent {
			x.add(child.Name, address)
		}
	}
	x.listing = listing
	switch {
	case len(x.hosts[n.label]) > 0:
		return []string{x.hosts[n.label][0]}
	case n.recordType == dns.TypeSRV:
		return x.services.sample()
	case n.recordType == dns.TypeA:
		return x.addressesOf(x.ip4.sample())
	case n.recordType == dns.TypeAAAA:
		return x.addressesOf(x.ip6.sample())
	}
	return nil
}

// addressesOf replaces each label with an address of that host.
func (x *index) addressesOf(labels []string) []string {
	for i, label := range labels {
		labels[i] = x.hosts[label][0]
	}
	return labels
}

func (x *index) add(child, address string) {
	x.members[child] = address
	if label := x.count(address, +1); label != "" {
		x.hosts[label] = append(x.hosts[label], address)
	}
}

func (x *index) remove(child string) {
	address, isMember := x.members[child]
	if !isMember {
		return
	}
	delete(x.members, child)
	switch label := x.count(address, -1); {
	case label == "":
	case len(x.hosts[label]) == 1:
		delete(x.hosts, label)
	default:
		at := slices.Index(x.hosts[label], address)
		x.hosts[label] = slices.Delete(x.hosts[label], at, at+1)
	}
}

// count adds an address to the sets, or with a sign of -1 takes it away. It returns its label, if it has an IP.
func (x *index) count(address string, sign int) (label string) {
	e, ok := parseEndpoint(address)
	if ok && e.port != 0 {
		x.services.count(address, sign)
	}
	switch {
	case !e.ip.IsValid():
		return ""
	case e.ip.Is4():
		x.ip4.count(e.label(), sign)
	default:
		x.ip6.count(e.label(), sign)
	}
	return e.label()
}

// A countedSet has each key that has been added more often than it has been taken away. The zero countedSet is empty.
type countedSet struct {
	keys   []string
	places map[string]keyPlace
}

type keyPlace struct{ at, count int }

func (s *countedSet) count(key string, sign int) {
	if s.places == nil {
		s.places = map[string]keyPlace{}
	}
	place, isKnown := s.places[key]
	if !isKnown {
		place.at = len(s.keys)
		s.keys = append(s.keys, key)
	}
	if place.count += sign; place.count > 0 {
		s.places[key] = place
		return
	}
	last := s.keys[len(s.keys)-1]
	s.keys[place.at] = last
	s.places[last] = keyPlace{place.at, s.places[last].count}
	s.keys = s.keys[:len(s.keys)-1]
	delete(s.places, key)
}

func (s *countedSet) sample() (keys []string) {
	for key := range shuffled(len(s.keys), func(i int) string { return s.keys[i] }) {
		if keys = append(keys, key); len(keys) == maxScanned {
			break
		}
	}
	return keys
}
