package dial

// What a Census knows of restorations. rollcall.go greets the servers that it awaits.

import (
	"fmt"
	"maps"
	"slices"

	"github.com/tallowmere/bastion/internal/address"
	"github.com/tallowmere/bastion/internal/pb"
)

// replaces reports whether one cell's lineage shows that it has taken the place of another.
func (c *Census) replaces(later, earlier uint64) bool {
	return later != earlier && address.Supersedes(c.cells[later].lineage, c.cells[earlier].lineage)
}

// successorOf returns a cell that has answered and replaces this one, or zero.
func (c *Census) successorOf(id uint64) uint64 {
	if len(c.cells) == 1 {
		return 0
	}
	for _, other := range slices.Sorted(maps.Keys(c.cells)) {
		if c.replaces(other, id) {
			return other
		}
	}
	return 0
}

// mayBeGivenUp reports whether a restoration has no master, while a cell that it replaces has one. Only an operator knows which is to stay.
func (c *Census) mayBeGivenUp(id uint64) bool {
	isServing := func(old uint64) bool { return c.cells[old].hasMaster() && c.replaces(id, old) }
	return !c.cells[id].hasMaster() && slices.ContainsFunc(c.answering(), isServing)
}

// awaited returns the given servers that must answer, or have their time, before a cell is taken. Those are all that have
// yet to, except in a fleet of proxies that the cell says are running: a million clients cannot each greet eighty.
// The sample has first, and has more of, those to which a proxy's name leads the caller, if the proxy is not known to listen there.
func (c *Census) awaited(id uint64) (servers []string) {
	running := c.running(id)
	first := int(c.cfg.Offset % uint(len(c.servers)))
	order := slices.Concat(c.servers[first:], c.servers[:first])
	for _, server := range slices.Backward(c.preferred) {
		if i := slices.Index(order, server); i > 0 {
			order = slices.Insert(slices.Delete(order, i, i+1), 0, server)
		}
	}
	var sampled, sampledInDoubt int
	var fleet, inDoubt []string
	for _, server := range order {
		isOpen := c.answers[server] == 0 && !c.passedOver[server]
		switch isRunning, isOwn := running[server], c.cells[id].ownAddrs[server]; {
		case isRunning && isOpen && isOwn:
			fleet = append(fleet, server)
		case isRunning && isOpen:
			inDoubt = append(inDoubt, server)
		case isRunning && isOwn:
			sampled++
		case isRunning:
			sampledInDoubt++
		case isOpen:
			servers = append(servers, server)
		}
	}
	inDoubt = inDoubt[:min(len(inDoubt), max(namedProxySample-sampledInDoubt, 0))]
	sample := proxySample - sampledInDoubt - len(inDoubt)
	return slices.Concat(servers, inDoubt, fleet[:min(len(fleet), max(sample-sampled, 0))]) // mutant:restoration-sample
}

// running returns the proxies that a cell says are running.
func (c *Census) running(id uint64) map[string]bool {
	known := c.cells[id]
	if known.running == nil {
		servers := c.serversAt(known.liveProxies()...)
		known.running = make(map[string]bool, len(servers))
		for _, server := range servers {
			known.running[server] = true
		}
		known.ownAddrs = make(map[string]bool, len(servers))
		for _, addr := range slices.Concat(known.liveProxies(), known.welcome.NamedProxyIps) {
			known.ownAddrs[address.Canonical(addr)] = !address.HasName(addr)
		}
	}
	return known.running
}

// isKnownLost reports whether there is a reason, besides the caller's own try, to think that a server takes no connections.
// Either the cell has lost it, or the same name has led to the cell in the other family of addresses.
func (c *Census) isKnownLost(id uint64, server string) bool {
	known := c.cells[id]
	if slices.Contains(c.serversAt(slices.Concat(known.welcome.SilentReplicas, known.welcome.FormerProxies)...), server) {
		return true
	}
	return slices.ContainsFunc(c.given, func(addr string) bool {
		servers := c.serversAt(addr)
		hasAnswered := func(other string) bool { return c.answers[other] != 0 }
		isOfSameFamily := func(other string) bool { return isIPv6(other) == isIPv6(server) && hasAnswered(other) }
		return slices.Contains(servers, server) && slices.ContainsFunc(servers, hasAnswered) && !slices.ContainsFunc(servers, isOfSameFamily)
	})
}

// isKnownHung reports whether the cell has lost a server, and has its own calls there left waiting.
func (c *Census) isKnownHung(id uint64, server string) bool {
	return c.isKnownLost(id, server) && slices.Contains(c.serversAt(c.cells[id].welcome.ReachedReplicas...), server)
}

// passOver says that an awaited server has had its time.
func (c *Census) passOver(server string) { c.passedOver[server] = true }

// silent returns the servers that were passed over, and have not answered since.
// One that was a name's only server is given by that name, which may yet be moved.
func (c *Census) silent() (addrs []string) {
	if len(c.passedOver) == 0 {
		return nil
	}
	for _, addr := range c.given {
		servers := c.serversAt(addr)
		for _, server := range servers {
			switch {
			case c.answers[server] != 0 || !c.passedOver[server]:
			case len(servers) == 1:
				addrs = append(addrs, addr)
			default:
				addrs = append(addrs, server)
			}
		}
	}
	return addrs
}

// doubtOfRestore says what to do if the addresses lead to a cell that has been replaced, and otherwise returns "".
func (c *Census) doubtOfRestore() string {
	for _, old := range c.answering() {
		id := c.successorOf(old)
		if id == 0 {
			continue
		}
		earlier, later := c.cells[old].welcome, c.cells[id].lineage
		fact := fmt.Sprintf("cell %q (id %s) has been restored as %q", earlier.Cell, pb.CellID(old), later.Cell)
		if c.mayBeGivenUp(id) {
			return fact + ", which has no master: stop the old cell for good, or else the new one if that restore was given up"
		}
		return fmt.Sprintf("%s: stop the old cell for good, and give the address %s", fact, c.cfg.Cell.WithID(address.LastingID(later)))
	}
	return ""
}
