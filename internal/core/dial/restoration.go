package dial

// An old cell that is cut off from its restoration goes on serving, and a list of addresses may lead to both. Which of them
// answers first must not matter. So a caller hears out the addresses that a cell cannot speak for, before it takes that cell.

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

// awaited returns the given servers that must answer, or have their time, before a cell is taken: those that it does not hear itself.
// Those that it does not even list come first. It asks maxTargets in all, or a dark zone would cost each new client a storm.
// An unlisted address that takes no connection does not count, or enough dead ones would hide a restoration.
func (c *Census) awaited(id uint64) []string {
	known := c.cells[id]
	if !slices.ContainsFunc(c.servers, c.isUnheard) {
		return nil
	}
	heard := c.serversAt(known.liveProxies()...)
	if known.hasMaster() {
		silent := c.serversAt(known.welcome.SilentReplicas...)
		heard = append(heard, slices.DeleteFunc(c.serversAt(known.members()...), func(s string) bool { return slices.Contains(silent, s) })...)
	}
	open := slices.DeleteFunc(slices.Clone(c.servers), func(server string) bool { return slices.Contains(heard, server) })
	if len(open) == 0 {
		return nil
	}
	listed := c.listedBy(id)
	var unknown, lost []string
	asked := 0
	for _, server := range open {
		isUnheard := c.isUnheard(server)
		isListed := slices.Contains(listed, server)
		switch {
		case isUnheard && !isListed:
			unknown = append(unknown, server)
		case isUnheard && (!c.dark[server] || !known.hasMaster()):
			lost = append(lost, server)
		case isListed || !c.dark[server]:
			asked++
		}
	}
	awaited := slices.Concat(unknown, lost)
	return awaited[:min(len(awaited), max(maxTargets-asked, 0))]
}

// Dark says that a server has taken no connection in the time that its neighbours need. If the cell has lost it too, it is awaited no longer.
func (c *Census) Dark(server string) { c.dark[server] = true }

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
