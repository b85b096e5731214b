package dial

// An old cell that is cut off from its restoration goes on serving, and a list of addresses may lead to both. Which of them
// answers first must not matter. So before a caller takes a cell, it greets every address that the cell does not hear, all at once.
// Each has a whole turn, except where an ordinary fault would then slow every new caller: an address that the cell lists and
// that takes no connection, and a member's at which the cell too is left waiting. Those need only keep up with the cell's others.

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

// awaited returns the given servers that must answer, or have their time, before a cell is taken.
func (c *Census) awaited(id uint64) []string {
	known := c.cells[id]
	open := slices.DeleteFunc(slices.Clone(c.servers), func(server string) bool { return !c.isUnheard(server) })
	if len(open) == 0 {
		return nil
	}
	heard := c.serversAt(known.liveProxies()...)
	if known.hasMaster() {
		silent := c.serversAt(known.welcome.SilentReplicas...)
		heard = append(heard, slices.DeleteFunc(c.serversAt(known.members()...), func(s string) bool { return slices.Contains(silent, s) })...)
	}
	open = slices.DeleteFunc(open, func(server string) bool { return slices.Contains(heard, server) })
	if len(open) == 0 || !known.hasMaster() { // without one its lists may be of any age
		return open
	}
	listed, reached := c.listedBy(id), c.serversAt(known.welcome.ReachedReplicas...)
	return slices.DeleteFunc(open, func(server string) bool {
		if c.connected[server] && !slices.Contains(reached, server) { // mutant:restoration-connected
			return false
		}
		return c.behind[server] && slices.Contains(listed, server) // mutant:restoration-behind
	})
}

// FellBehind says that a server has been much slower than those that have answered.
func (c *Census) FellBehind(server string) { c.behind[server] = true }

// SetConnected says whether a server has taken a connection, on which its answer is awaited.
func (c *Census) SetConnected(server string, isConnected bool) { c.connected[server] = isConnected }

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
