package bastion

import (
	"math/rand/v2"
	"slices"

	"github.com/tallowmere/bastion/internal/address"
	"github.com/tallowmere/bastion/internal/pb"
)

// A Placement says where a client may connect.
type Placement int

const (
	// Spread, the default, finds the cell's proxies from any one address,
	// prefers them to replicas, and moves when a proxy asks. It never leaves
	// a working connection before it has the next.
	Spread Placement = iota
	// Sticky keeps to the addresses given, and turns to the replicas only
	// when all of those fail. It moves only off a proxy that is shutting down.
	Sticky
	// Pinned is Sticky, but never dials an address that it was not given.
	Pinned
)

// WithPlacement limits where the client connects.
//
// Sticky and Pinned gain control over which servers the client dials; that gain was not
// measured. They are off because such a client helps less to even out the proxies' load,
// and a pinned one is cut off when its own addresses fail. Use Sticky to keep a client near
// chosen servers, and Pinned if it must dial no others. See journal/proxies.md.
func WithPlacement(p Placement) Option { return func(o *options) { o.placement = p } }

// maxUnverifiedProxies is how many proxies are tried on the cell's word alone. Where their
// addresses lead nowhere, as from behind NAT, each costs a timeout.
const maxUnverifiedProxies = 2

// An addressBook chooses where to connect next. Each client goes round the
// addresses in an order of its own, so those of a dead proxy spread evenly.
type addressBook struct {
	cell            address.Cell // as it was given; never changed
	placement       Placement
	given, replicas []string
	proxies         []string // a few, from the latest Welcome; never the whole list of proxies
	members         []string // the replicas as last heard, less those that may not be dialled
	direct          bool     // it has reached a proxy at the address that the proxy advertises

	// lookUpAhead, unless it is nil, is told of every address that may have to be dialled.
	lookUpAhead func(addrs []string)
}

func newAddressBook(cell string, placement Placement) (addressBook, error) {
	parsed, err := address.ParseCell(cell)
	if err != nil {
		return addressBook{}, err
	}
	b := addressBook{cell: parsed, placement: placement, given: slices.Clone(parsed.Addrs)}
	rand.Shuffle(len(b.given), func(i, j int) { b.given[i], b.given[j] = b.given[j], b.given[i] })
	return b, nil
}

// clone returns a book that shares nothing with this one.
func (b addressBook) clone() addressBook {
	b.given, b.replicas, b.proxies, b.members = slices.Clone(b.given), slices.Clone(b.replicas), slices.Clone(b.proxies), slices.Clone(b.members)
	return b
}

// round returns the addresses to try, best first. The replicas are a last resort.
func (b *addressBook) round() []string {
	n := min(maxUnverifiedProxies, len(b.proxies))
	if b.direct {
		return distinct(b.proxies[:n], b.given, b.proxies[n:], b.replicas)
	}
	return distinct(b.given, b.proxies[:n], b.replicas)
}

// distinct joins lists, and keeps only the first place of each address.
func distinct(lists ...[]string) (joined []string) {
	for _, addr := range slices.Concat(lists...) {
		if !slices.Contains(joined, addr) {
			joined = append(joined, addr)
		}
	}
	return joined
}

// knownReplicas returns a copy of the addresses that the cell last said were its replicas'.
func (b *addressBook) knownReplicas() []string { return slices.Clone(b.members) }

// others returns a round without the server of a connection.
func (b *addressBook) others(than dialResult) []string {
	return slices.DeleteFunc(b.round(), than.isOnlyServerAt)
}

// tried sends an address to the back of its kind.
func (b *addressBook) tried(addr string) {
	for _, kind := range [...][]string{b.given, b.proxies} {
		if i := slices.Index(kind, addr); i >= 0 {
			copy(kind[i:], kind[i+1:])
			kind[len(kind)-1] = addr
		}
	}
}

// learn takes what a server said, which was reached by the addresses given.
func (b *addressBook) learn(w *pb.Welcome, reachedBy ...string) {
	b.learnReplicas(w.Replicas)
	if b.placement != Spread {
		return
	}
	if len(w.Proxies) > 0 { // during a failover none is ready, and the old are better than none
		b.proxies = w.Proxies
	}
	b.direct = b.direct || slices.Contains(reachedBy, w.Addr)
	b.prepareToDial(w.Proxies)
}

func (b *addressBook) prepareToDial(addrs []string) {
	if b.lookUpAhead != nil {
		b.lookUpAhead(addrs)
	}
}

func (b *addressBook) learnReplicas(replicas []*pb.Address) {
	if len(replicas) > 0 {
		b.members = b.members[:0]
	}
	for _, r := range replicas {
		if b.placement != Pinned || slices.Contains(b.given, r.Addr) {
			b.members = append(b.members, r.Addr)
		}
		if b.placement != Pinned && !slices.Contains(b.given, r.Addr) && !slices.Contains(b.replicas, r.Addr) {
			b.replicas = slices.Insert(b.replicas, rand.N(len(b.replicas)+1), r.Addr)
		}
	}
	b.prepareToDial(slices.Concat(b.given, b.members))
}

// destinations returns where to go when a proxy asks, best first.
func (b *addressBook) destinations(m *pb.Move) []string {
	var named []string
	if b.placement == Spread && m.To != "" {
		named = []string{m.To}
	}
	switch {
	case !m.Draining:
		return named
	case b.direct:
		return slices.Concat(named, b.round())
	}
	return slices.Concat(b.given, named, b.replicas)
}

// alternatives returns a few places to try in place of a connection, which is kept meanwhile:
// the best two, and then one replica. They are few because a whole fleet may search at once.
// But if the proxy has named the replicas that it cannot reach, all of those take the place of the one.
func (b *addressBook) alternatives(to dialResult, onlyReplica bool, unreachable []string) []string {
	var found []string
	add := func(most int, from []string) {
		for _, addr := range from {
			if len(found) < most && !to.isOnlyServerAt(addr) && !slices.Contains(found, addr) {
				found = append(found, addr)
			}
		}
	}
	if !onlyReplica {
		add(maxUnverifiedProxies, b.round())
	}
	replicas, most := slices.Clone(b.members), 1
	if len(unreachable) > 0 {
		replicas = slices.DeleteFunc(replicas, func(addr string) bool { return !slices.Contains(unreachable, addr) })
		most = len(replicas)
	}
	rand.Shuffle(len(replicas), func(i, j int) { replicas[i], replicas[j] = replicas[j], replicas[i] })
	add(len(found)+most, replicas)
	return found
}
