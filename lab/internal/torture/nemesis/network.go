package nemesis

import (
	"net/netip"
	"slices"
	"time"

	"github.com/tallowmere/bastion/lab/internal/cell"
)

var networkFaults = []fault{
	{"isolate", 3, true, (*injector).isolate},
	{"partition", 4, true, (*injector).partition},
	{"one_way_partition", 4, true, (*injector).oneWay},
	{"partial_partition", 4, true, (*injector).partial},
	{"flapping_partition", 3, true, (*injector).flap},
}

var clientNetworkFaults = []fault{{"cut_off_clients", 1, true, (*injector).cutOffClients}}

func addresses(servers []*cell.Server) (ips []netip.Addr) {
	for _, s := range servers {
		ips = append(ips, s.Addr.Addr())
	}
	return ips
}

// from returns the links from one side to the other.
func from(side, other []netip.Addr, calls bool) (links []cell.Link) {
	for _, a := range side {
		for _, b := range other {
			links = append(links, cell.Link{From: a, To: b, Calls: calls})
		}
	}
	return links
}

func between(side, other []netip.Addr) []cell.Link {
	return slices.Concat(from(side, other, false), from(other, side, false))
}

func cut(links []cell.Link, while func()) error {
	heal, err := cell.Cut(links)
	if err != nil {
		return err
	}
	while()
	return heal()
}

// split returns a minority of the replicas, and the rest.
func (s *injector) split() (few, rest []netip.Addr) {
	members, n := s.someMembers(), 1+s.rng.IntN(2)
	return addresses(s.recordVictims(members[:n]...)), addresses(members[n:])
}

func (s *injector) isolate() error {
	victim := s.recordVictims(s.someMembers()[0])[0]
	if err := victim.Isolate(); err != nil {
		return err
	}
	s.hold()
	return victim.Rejoin()
}

// partition leaves the minority within reach of clients, and half the time
// leaves a proxy with nobody else. That is where a deposed master would do harm.
func (s *injector) partition() error {
	few, rest := s.split()
	if s.rng.IntN(2) == 0 {
		few = append(few, addresses(s.recordVictims(pick(s.rng, s.Cell.Proxies)))...)
	}
	return cut(between(few, rest), s.hold)
}

func (s *injector) oneWay() error {
	side, other := s.split()
	if s.rng.IntN(2) == 0 {
		s.note.Victims += " (deaf)"
		side, other = other, side
	}
	return cut(from(side, other, s.rng.IntN(3) > 0), s.hold)
}

// partial cuts a few pairs of servers apart, so that each has its own view of who is there.
func (s *injector) partial() error {
	var links []cell.Link
	for range 1 + s.rng.IntN(4) {
		members := s.someMembers()
		pair := addresses(s.recordVictims(members[0], pick(s.rng, slices.Concat(members[1:], s.Cell.Proxies))))
		links = append(links, between(pair[:1], pair[1:])...)
	}
	return cut(links, s.hold)
}

func (s *injector) flap() error {
	const longest = 500 * time.Millisecond
	links := between(s.split())
	for n := 2 + s.rng.IntN(5); n > 0 && s.wait(longest); n-- {
		if err := cut(links, func() { s.wait(longest) }); err != nil {
			return err
		}
	}
	return nil
}

// cutOffClients leaves them running, and reading what they have cached.
func (s *injector) cutOffClients() error {
	victim := pick(s.rng, s.Clients)
	s.note.Victims = victim.Name
	side, other := []netip.Addr{victim.IP}, addresses(s.Cell.Servers())
	ways := [][]cell.Link{between(side, other), from(side, other, false), from(other, side, false)}
	return cut(pick(s.rng, ways), s.outlastLease)
}
