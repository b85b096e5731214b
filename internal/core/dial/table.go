package dial

import (
	"cmp"
	"math"
	"math/rand/v2"
	"strings"

	"github.com/tallowmere/bastion/internal/address"
	"github.com/tallowmere/bastion/internal/clock"
)

// A tier ranks servers that have waited equally long for a turn. The lowest goes first.
type tier uint8

const (
	firstChoice tier = iota
	secondChoice
	thirdChoice
	inSuspectZone
	lastResort // the replicas
)

// An endpoint is one server, however many addresses lead to it, or a name that has yet to be looked up.
type endpoint struct {
	server string // canonical
	addr   string // as it was given or learned
	zone   string

	triedAt clock.Instant // the one that has waited longest goes first
	dueAt   clock.Instant // it is not dialled before then
	refusal *refusal      // why it could not be ours when it was last tried, if so

	order    uint32 // drawn at random, so that a fleet spreads evenly
	failures uint16
	tier     tier

	isGiven, isMember bool
	hasHadTurn        bool // it has answered, failed or been silent for a turn
	isWanted          bool // a search or a move has yet to try it
	isDown            bool // its latest attempt failed at once, or it is a member and that failed or made no connection
	wasUnreachable    bool // a connection to it has been refused, or not made in a turn, since it last answered
	wasUseless        bool // it has let us in, and that came to nothing
	isAwake           bool // it has answered a probe since it was last tried
}

func (p *endpoint) addrToDial() string {
	if p.server == address.Canonical(p.addr) {
		return p.addr // an application's dialer may go by the spelling
	}
	return p.server
}

// A table has the servers that a caller may dial, and how each has fared.
type table struct {
	given     address.Cell
	endpoints []endpoint
	isStale   bool // the book or a look-up has changed since it was filled
	isDirect  bool // as in the book
	names     map[string]*hostName

	left, leftRemote string // the server that was last in use, as in a connection

	misses     int            // see missesBeforeReplicas
	zoneMisses map[string]int // how many servers of each zone have been silent, lost or of no use
}

// A hostName is an address that must be looked up.
type hostName struct {
	servers   []string // canonical; the latest that were found
	isPending bool
	askAt     clock.Instant // when the answer is old
}

// fill lists the servers afresh, and keeps what is known of each.
func (t *table) fill(b *book, caller Caller, rng *rand.PCG) {
	old := table{endpoints: t.endpoints}
	t.endpoints = make([]endpoint, 0, len(t.given.Addrs)+len(b.proxies)+len(b.replicas))
	t.isStale = false
	t.isDirect = b.isDirect
	each := func(addr string, mayAdd bool, set func(*endpoint)) {
		name := address.Canonical(addr)
		servers := []string{name}
		if host := t.names[name]; host != nil && len(host.servers) > 0 {
			servers = host.servers
		}
		for _, server := range servers {
			p := t.lookFor(server)
			if p == nil && mayAdd {
				t.endpoints = append(t.endpoints, old.carryOver(server, name, servers[0], rng))
				p = &t.endpoints[len(t.endpoints)-1]
				p.addr = addr
			}
			if p != nil {
				set(p)
			}
		}
	}
	for _, addr := range t.given.Addrs {
		each(addr, true, func(p *endpoint) {
			p.isGiven = true
			p.tier = firstChoice
			if b.isDirect {
				p.tier = thirdChoice
			}
		})
	}
	for i, addr := range b.proxies {
		each(addr, b.isDirect || i < fewProxies, func(p *endpoint) {
			p.zone = b.zoneOf(i)
			p.tier = min(p.tier, secondChoice)
			if b.isDirect && p.zone != "" && p.zone == caller.Zone {
				p.tier = firstChoice
			}
		})
	}
	for i, addr := range b.replicas {
		each(addr, caller.Placement != Pinned, func(p *endpoint) {
			p.isMember = p.isMember || i < b.members
			if b.isDirect && p.isMember {
				p.tier = lastResort
			}
		})
	}
}

// carryOver returns a server's endpoint for the next table. One that is new takes the place of its name in the order.
// A name's servers then come at random, but those in the family of the resolver's first choice before the others.
func (t *table) carryOver(server, name, first string, rng *rand.PCG) endpoint {
	const byName, otherFamily = 0xffff0000, 0x8000
	p := endpoint{server: server, triedAt: longAgo, dueAt: longAgo, order: uint32(rng.Uint64()) &^ otherFamily}
	if known := t.lookFor(server); known != nil {
		p = *known
	} else if parent := t.lookFor(name); parent != nil {
		p.order = parent.order&byName | p.order&^byName
		p.isWanted = parent.isWanted
		p.isAwake = parent.isAwake
	}
	if isIPv6(server) != isIPv6(first) {
		p.order |= otherFamily
	}
	p.tier = lastResort
	p.isMember = false
	return p
}

func isIPv6(server string) bool { return strings.HasPrefix(server, "[") }

func (t *table) lookFor(server string) *endpoint {
	for i := range t.endpoints {
		if t.endpoints[i].server == server {
			return &t.endpoints[i]
		}
	}
	return nil
}

// find is lookFor, but for a server that is not listed it returns an endpoint that is not kept.
func (t *table) find(server string) *endpoint {
	if p := t.lookFor(server); p != nil {
		return p
	}
	return &endpoint{server: server, addr: server}
}

func (t *table) noteZoneMiss(zone string) {
	if zone == "" {
		return
	}
	if t.zoneMisses == nil {
		t.zoneMisses = map[string]int{}
	}
	t.zoneMisses[zone]++
}

// tierOf suspects a whole zone once one of its servers has failed us. For the caller's own it takes two.
func (t *table) tierOf(p *endpoint, ownZone string) tier {
	misses := t.zoneMisses[p.zone]
	isSuspect := misses > 1 || misses == 1 && p.zone != ownZone
	if isSuspect || t.wasLeft(p) && t.isDirect {
		return max(p.tier, inSuspectZone)
	}
	return p.tier
}

func (t *table) wasLeft(p *endpoint) bool { return p.server == t.left || p.server == t.leftRemote }

func (t *table) orderOf(p *endpoint) uint32 {
	if t.wasLeft(p) {
		return math.MaxUint32
	}
	return p.order
}

// outOfTurn is the triedAt of a server that is to go before all others.
const outOfTurn = longAgo - 1

// isUrgent reports whether a server now comes before the proxies that have yet to be tried.
func (t *table) isUrgent(p *endpoint) bool {
	return p.triedAt == outOfTurn || p.isMember && t.misses >= missesBeforeReplicas
}

// compare puts the better server to try first.
func (t *table) compare(p, q *endpoint, ownZone string) int {
	return cmp.Or(cmp.Compare(p.triedAt, q.triedAt), cmp.Compare(t.tierOf(p, ownZone), t.tierOf(q, ownZone)), cmp.Compare(t.orderOf(p), t.orderOf(q)))
}

// lookUp asks for a name's servers, unless it has done so lately.
func (d *Dialer) lookUp(now clock.Instant, addr string) {
	e, name := d.effort, address.Canonical(addr)
	host := e.names[name]
	if host == nil {
		if e.names == nil {
			e.names = map[string]*hostName{}
		}
		host = &hostName{askAt: now}
		e.names[name] = host
	}
	if !host.isPending && now >= host.askAt {
		host.isPending = true
		d.ask(Action{Verb: LookUp, Addr: addr})
	}
}

// Resolved takes the result of a LookUp. If that failed there are no servers, and an earlier result stands.
// With none, the name is dialled as it is, which says what is wrong with it.
func (d *Dialer) Resolved(now clock.Instant, name string, servers []string) {
	name = address.Canonical(name)
	if d.effort == nil || d.effort.names[name] == nil {
		return
	}
	host := d.effort.names[name]
	host.isPending = false
	host.askAt = now.Add(turn)
	if len(servers) > 0 {
		host.servers = servers
		d.effort.isStale = true
	}
	if d.effort.awaited == name {
		d.effort.awaited = ""
		d.effort.pauseUntil = now
	}
	if d.census != nil {
		d.census.Resolved(name, servers)
	}
}

// isBeingLookedUp reports whether an endpoint is a name whose servers will soon be known.
func (t *table) isBeingLookedUp(p *endpoint) bool {
	host := t.names[p.server]
	return host != nil && host.isPending
}

// serversAt returns the servers that an address is known to stand for.
func (t *table) serversAt(addr string) []string {
	name := address.Canonical(addr)
	if host := t.names[name]; host != nil && len(host.servers) > 0 {
		return host.servers
	}
	return []string{name}
}
