package dial

// A Census decides which cell a caller's addresses mean (P13).
//
// Any address may have passed to another cell, so a caller does not simply believe the first server that answers.
//
//   - It never takes a cell whose restoration has answered, and gives that its time to: see rollcall.go.
//   - With an id, it takes a server of that cell that has a master, or after a round, any.
//   - Otherwise the addresses mean the cell that owns more than half of the servers that they stand for. A cell owns
//     a server if it has answered there, or if it has a master and lists it. It also owns a newcomer
//     that has been started to join it. Silence alone counts for nobody.
//   - With a name, which a certificate gives too, no other cell is ever meant. A majority is then needed only
//     if two cells of that name answer.
//
// Without a name, no cell is meant because the others were slow, unless it lists their addresses as its own.
// With one, a second cell of that name is meant if it alone answers in the first round. Only an id rules out both.

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tallowmere/bastion/internal/address"
	"github.com/tallowmere/bastion/internal/pb"
)

// maxTargets is the most greetings in a round that looks for a master, so that a name with hundreds of proxies costs a new fleet no storm.
const maxTargets = 9

// A Config is what a caller knows before it has greeted anybody.
type Config struct {
	Cell address.Cell
	// Certified says that every server that answers has shown a certificate with the cell's name.
	Certified bool
	// Pinned forbids a greeting of any address but those given.
	Pinned bool
	// Offset is where in the list its greetings begin. It is drawn at random, so that a fleet's are spread evenly.
	Offset uint
	// Bound, unless it is zero, is the id of the only cell that may be meant, as for a session that follows another.
	Bound uint64
}

// A Census records who has answered where. It is not safe for concurrent use.
// All addresses in it are canonical. A server is an IP address and port, or a name that has yet to be resolved.
type Census struct {
	cfg        Config
	given      []string
	servers    []string               // that those stand for
	resolved   map[string][]string    // the servers of each name whose look-up has ended; none if it failed
	answers    map[string]uint64      // the cell that last answered at each server, which stands while that is silent
	tried      map[string]bool        // the servers that have had a round to answer in, since the last cell was found
	passedOver map[string]bool        // those that have had their time in a roll call, likewise
	preferred  []string               // those that the caller was dialling as that began, and so samples first, in this order
	unjoined   map[string]*pb.Welcome // by server, its latest answer as a replica that has joined no cell
	cells      map[uint64]*cell
	rounds     int
	askedIn    map[string]int // the last round that greeted each server
}

// A cell is what its servers have said of it.
type cell struct {
	welcome  *pb.Welcome     // the latest from a server with a master, or else the latest
	lineage  *pb.Welcome     // one with the most ancestors, since a replica on a new disk knows of none
	leads    map[string]bool // every member that any has listed
	former   map[string]bool // every proxy that any has known
	running  map[string]bool // see Census.running; nil until it is needed
	ownAddrs map[string]bool // the IP addresses that those have given as their own; set with running
}

// NewCensus returns one in which nobody has answered.
func NewCensus(cfg Config) *Census {
	c := &Census{
		cfg: cfg, given: make([]string, 0, len(cfg.Cell.Addrs)), resolved: map[string][]string{}, answers: map[string]uint64{},
		tried: map[string]bool{}, passedOver: map[string]bool{},
		unjoined: map[string]*pb.Welcome{}, cells: map[uint64]*cell{}, askedIn: map[string]int{},
	}
	for _, addr := range cfg.Cell.Addrs {
		if addr = address.Canonical(addr); !slices.Contains(c.given, addr) {
			c.given = append(c.given, addr)
		}
	}
	c.servers = c.given
	return c
}

// Resolved takes the result of a look-up. If that failed there are no servers, and an earlier result stands.
func (c *Census) Resolved(name string, servers []string) {
	name = address.Canonical(name)
	if len(servers) > 0 || c.resolved[name] == nil {
		c.resolved[name] = servers
		c.servers = c.serversAt(c.given...)
		for _, known := range c.cells {
			known.running = nil
		}
	}
	if id := c.answers[name]; id != 0 && len(servers) == 1 {
		c.answers[servers[0]] = id
		delete(c.answers, name)
	}
}

// Answered takes a server's answer, which may be a refusal.
func (c *Census) Answered(server string, w *pb.Welcome) {
	servers := c.serversAt(server)
	if w.GetCellId() == 0 {
		if w.GetReplica() != "" && len(servers) == 1 {
			c.unjoined[servers[0]] = w
		}
		return
	}
	if len(servers) == 1 {
		c.answers[servers[0]] = w.CellId
	}
	known := c.cells[w.CellId]
	if known == nil {
		known = &cell{welcome: w, lineage: w, leads: map[string]bool{}, former: map[string]bool{}}
		c.cells[w.CellId] = known
		clear(c.tried) // the outage in which they were silent may have just ended // mutant:identity-Answered
		clear(c.passedOver)
	}
	if len(w.Ancestors) > len(known.lineage.Ancestors) {
		known.lineage = w
	}
	if !w.NoMaster || known.welcome.NoMaster {
		known.welcome = w
		known.running = nil
	}
	for _, member := range w.Replicas {
		known.leads[address.Canonical(member.Addr)] = true
	}
	for _, proxy := range w.FormerProxies {
		known.former[address.Canonical(proxy)] = true
	}
}

// Lookups returns the names whose servers it needs to know.
func (c *Census) Lookups() []string {
	names := slices.Clone(c.given) // afresh each time, since the answer may be what an operator corrects
	for _, id := range c.candidates() {
		listed := c.cells[id]
		for _, addr := range slices.Concat(listed.members(), listed.liveProxies(), listed.formerProxies()) {
			if _, done := c.resolved[address.Canonical(addr)]; !done {
				names = append(names, addr)
			}
		}
	}
	slices.Sort(names)
	return slices.DeleteFunc(slices.Compact(names), func(addr string) bool { return !address.HasName(addr) })
}

// BeginRound returns whom to greet next, up to so many at once: the given servers that have had no turn, or else those
// that have waited longest for another. The members that a cell has listed are among the latter, since one may have a master.
func (c *Census) BeginRound(most int) []string {
	targets := c.unheard(c.given)
	if len(targets) == 0 {
		targets = c.serversAt(c.givenAndLeads()...)
	}
	first := int(c.cfg.Offset % uint(len(targets)))
	targets = slices.Concat(targets[first:], targets[:first])
	slices.SortStableFunc(targets, func(a, b string) int { return cmp.Compare(c.askedIn[a], c.askedIn[b]) })
	targets = targets[:min(len(targets), most)]
	c.rounds++
	for _, server := range targets {
		c.askedIn[server] = c.rounds
	}
	return targets
}

// EndRound says that a round's targets have had their time. Their answers still count if they come later.
func (c *Census) EndRound(targets []string) {
	for _, server := range targets {
		c.tried[server] = true
	}
}

// HasTriedAll reports whether every given server has answered for some cell, or had its time to.
func (c *Census) HasTriedAll() bool { return len(c.unheard(c.given)) == 0 }

// HasHeardOnlyOthers reports whether every given server has answered, and each for a cell with the wrong name or id.
func (c *Census) HasHeardOnlyOthers() bool { return c.whereIs(0) == "" && len(c.candidates()) == 0 }

func (c *Census) givenAndLeads() []string {
	addrs := slices.Clone(c.given)
	if c.cfg.Pinned {
		return addrs
	}
	for _, id := range c.candidates() {
		addrs = append(addrs, slices.Sorted(maps.Keys(c.cells[id].leads))...)
	}
	return addrs
}

func (c *Census) unheard(addrs []string) []string {
	return slices.DeleteFunc(c.serversAt(addrs...), func(server string) bool { return !c.isUnheard(server) })
}

func (c *Census) isUnheard(server string) bool { return c.answers[server] == 0 && !c.tried[server] }

// serversAt returns the servers that some addresses stand for, each once.
func (c *Census) serversAt(addrs ...string) (servers []string) {
	servers = make([]string, 0, len(addrs))
	for _, addr := range addrs {
		addr = address.Canonical(addr)
		behind := c.resolved[addr]
		if len(behind) == 0 {
			behind = []string{addr}
		}
		for _, server := range behind {
			if !slices.Contains(servers, server) {
				servers = append(servers, server)
			}
		}
	}
	return servers
}

// answering returns the cells that answer at the given addresses, in order of id.
func (c *Census) answering() (ids []uint64) {
	for _, server := range c.servers {
		if id := c.answers[server]; id != 0 {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// candidates returns those of them that have the right name or id, and are not known to have been replaced.
func (c *Census) candidates() []uint64 {
	if id := c.cfg.Bound; id != 0 { // at whatever address it has answered
		return slices.DeleteFunc([]uint64{id}, func(id uint64) bool { return c.cells[id] == nil })
	}
	return slices.DeleteFunc(c.answering(), func(id uint64) bool {
		isReplaced := c.successorOf(id) != 0 // mutant:restoration-replaced
		return isReplaced || !c.cfg.Cell.Identity.Matches(c.cells[id].welcome)
	})
}

func (c *cell) hasMaster() bool { return !c.welcome.NoMaster }

func (c *cell) members() (addrs []string) {
	for _, member := range c.welcome.Replicas {
		addrs = append(addrs, member.Addr)
	}
	return addrs
}

func (c *cell) liveProxies() []string { return slices.Concat(c.welcome.Proxies, c.welcome.LiveProxies) }

func (c *cell) formerProxies() []string { return slices.Sorted(maps.Keys(c.former)) }
