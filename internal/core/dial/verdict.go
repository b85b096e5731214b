package dial

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tallowmere/bastion/internal/address"
	"github.com/tallowmere/bastion/internal/pb"
)

// A Purpose is what a caller wants of its cell.
type Purpose int

const (
	// ToUse is for all that needs a master. Without one a cell's lists may be of any age, so they do not count.
	ToUse Purpose = iota
	// ToRepair is for status and vouching, which are needed most when most members are down.
	// The lists of a cell that has no master count, once every server, given or listed, has had its time to contradict them.
	ToRepair
)

// Meant returns the best answer from the cell that the addresses mean, or nil if there is no telling yet.
func (c *Census) Meant(purpose Purpose) (best *pb.Welcome) {
	for _, id := range c.candidates() {
		if c.Means(id, purpose) && (best == nil || best.NoMaster) {
			best = c.cells[id].welcome
		}
	}
	return best
}

// Means reports whether the addresses mean the cell with that id.
func (c *Census) Means(id uint64, purpose Purpose) bool {
	return c.isChosen(id, purpose) && len(c.awaited(id)) == 0 // mutant:restoration-awaited
}

// chosen returns a cell that isChosen, one with a master if it can, or else zero.
func (c *Census) chosen(purpose Purpose) (best uint64) {
	for _, id := range c.candidates() {
		if c.isChosen(id, purpose) && (best == 0 || !c.cells[best].hasMaster()) {
			best = id
		}
	}
	return best
}

// isChosen reports whether a cell is meant, unless a restoration of it has yet to answer.
func (c *Census) isChosen(id uint64, purpose Purpose) bool {
	candidates := c.candidates()
	if !slices.Contains(candidates, id) || purpose == ToUse && c.mayBeGivenUp(id) {
		return false
	}
	if c.cfg.Bound != 0 {
		return true
	}
	if c.cfg.Cell.Identity.IsIDOf(c.cells[id].welcome) {
		isAlone := len(candidates) == 1 // two restores may have been given one incarnation
		return isAlone && (c.cells[id].hasMaster() || c.hasFoundNoMaster())
	}
	if c.accountsForAll(id) && c.hearsMost(id) {
		return true
	}
	isNamed := c.cfg.Certified || c.cfg.Cell.Identity != "" // mutant:identity-Means
	if isNamed && len(candidates) == 1 && c.HasTriedAll() { // mutant:identity-Means-2
		return true
	}
	listsCount := c.cells[id].hasMaster() || purpose == ToRepair && len(c.unheard(c.givenAndLeads())) == 0 // mutant:identity-Means-3
	return c.isResolved() && c.isMajority(c.ownedBy(id, listsCount))
}

// hasFoundNoMaster reports whether the servers have had a round to answer, and no cell that could be meant has a master.
// Until then one that has none may be what is left of a cell that has been restored at the other addresses.
func (c *Census) hasFoundNoMaster() bool {
	hasAsked := len(c.tried) > 0 || c.HasTriedAll()
	return hasAsked && !slices.ContainsFunc(c.candidates(), func(id uint64) bool { return c.cells[id].hasMaster() })
}

// accountsForAll reports whether a cell has answered at, or lists, every given server. That spares an ordinary start a vote among them all.
func (c *Census) accountsForAll(id uint64) bool {
	var listed []string
	var running map[string]bool
	if known := c.cells[id]; known.hasMaster() {
		listed, running = c.serversAt(known.members()...), c.running(id)
	}
	owns := func(server string) bool {
		return c.answers[server] == id || c.answers[server] == 0 && (running[server] || slices.Contains(listed, server))
	}
	if !slices.ContainsFunc(c.servers, func(server string) bool { return !owns(server) }) {
		return true // as at nearly every login, which need not pay for what follows
	}
	owned := map[string]bool{}
	for _, server := range c.servers {
		owned[server] = owns(server)
	}
	share := c.shareOf(owned)
	return share.owned == share.servers
}

// hearsMost reports whether a cell that lists every given server has a majority without its silent members. Another cell may run there.
func (c *Census) hearsMost(id uint64) bool {
	silent := c.serversAt(c.cells[id].welcome.SilentReplicas...)
	if len(silent) == 0 {
		return true
	}
	heard := map[string]bool{}
	for _, server := range c.servers {
		heard[server] = c.answers[server] == id || !slices.Contains(silent, server)
	}
	return c.isMajority(heard)
}

// ownedBy returns the given servers that are a cell's, or of one that it replaces. An answer beats any list. A member that
// is listed may be dead, and its address another cell's, so it must first have had its time to say so.
func (c *Census) ownedBy(id uint64, listsCount bool) map[string]bool {
	var running, listed, contested []string
	if listsCount {
		running = append(c.serversAt(c.cells[id].liveProxies()...), c.newcomersTo(id)...)
		listed = c.listedBy(id)
	}
	for _, rival := range c.candidates() {
		if rival != id && (c.cells[rival].hasMaster() || !c.cells[id].hasMaster()) {
			contested = append(contested, c.listedBy(rival)...) // mutant:identity-ownedBy
		}
	}
	owned := map[string]bool{}
	for _, server := range c.servers {
		switch {
		case c.answers[server] != 0:
			owned[server] = c.answers[server] == id || c.replaces(id, c.answers[server])
		case !slices.Contains(contested, server):
			owned[server] = slices.Contains(running, server) || c.tried[server] && slices.Contains(listed, server) // mutant:identity-ownedBy-2
		}
	}
	return owned
}

// newcomersTo returns the replicas that have joined no cell, and were started with this one's name and every one of its members.
func (c *Census) newcomersTo(id uint64) (servers []string) {
	members := c.serversAt(c.cells[id].members()...)
	for server, w := range c.unjoined {
		awaited := c.serversAt((&cell{welcome: w}).members()...)
		lacksOne := slices.ContainsFunc(members, func(member string) bool { return !slices.Contains(awaited, member) })
		if w.Cell == c.cells[id].welcome.Cell && len(members) > 0 && !lacksOne { // mutant:identity-newcomersTo
			servers = append(servers, server)
		}
	}
	return servers
}

func (c *Census) listedBy(id uint64) []string {
	known := c.cells[id]
	return c.serversAt(slices.Concat(known.members(), known.liveProxies(), known.formerProxies())...)
}

// isResolved reports whether it is known how many servers there are. A name that has had its time counts as one.
func (c *Census) isResolved() bool {
	return !slices.ContainsFunc(c.unheard(c.given), func(server string) bool {
		_, done := c.resolved[server]
		return address.HasName(server) && !done
	})
}

// A share is how much of a list is one cell's.
type share struct {
	servers, owned int
	addrs          int // of those given, how many stand for some server that it owns
}

// shareOf counts a name's servers in one family of addresses, that in which the
// cell does best, since those of the other may be the same machines.
func (c *Census) shareOf(owned map[string]bool) (s share) {
	count := func(servers []string) int {
		return len(slices.DeleteFunc(slices.Clone(servers), func(server string) bool { return !owned[server] }))
	}
	var counted []string
	for _, addr := range c.given {
		family, other := byFamily(c.serversAt(addr))
		if count(other) > count(family) {
			family = other
		}
		if count(family) > 0 {
			s.addrs++
		}
		counted = append(counted, family...)
	}
	counted = c.serversAt(counted...)
	s.servers = len(counted)
	s.owned = count(counted)
	return s
}

// byFamily divides servers into those of IPv4 and of IPv6, and returns the larger part first.
func byFamily(servers []string) (larger, smaller []string) {
	var four, six []string
	for _, server := range servers {
		if strings.HasPrefix(server, "[") {
			six = append(six, server)
		} else {
			four = append(four, server)
		}
	}
	if len(six) > len(four) {
		return six, four
	}
	return four, six
}

// isMajority also asks for a part in half of the addresses as they were given, or one stale name for a whole cell would outweigh all the rest.
func (c *Census) isMajority(owned map[string]bool) bool {
	share := c.shareOf(owned)
	return 2*share.owned > share.servers && 2*share.addrs >= len(c.given) // mutant:identity-isMajority
}

// Doubt says why no cell is meant, and what to give in place of these addresses. It is nil if one is meant, or if none has answered.
func (c *Census) Doubt(purpose Purpose) error {
	answering := c.answering()
	if len(answering) == 0 || c.cfg.Bound != 0 || c.Meant(purpose) != nil {
		return nil
	}
	var facts, choices []string
	for _, id := range answering {
		fact := fmt.Sprintf("cell %q (id %s) answers at %s", c.cells[id].welcome.Cell, pb.CellID(id), c.whereIs(id))
		if !c.cells[id].hasMaster() {
			fact += ", with no master"
		}
		facts = append(facts, fact)
	}
	if silent := c.whereIs(0); silent != "" {
		facts = append(facts, "no cell answers at "+silent)
	}
	if advice := c.doubtOfRestore(); advice != "" {
		return fmt.Errorf("%s; %s", advice, strings.Join(facts, "; "))
	}
	if id := c.chosen(purpose); id != 0 {
		return fmt.Errorf("%s; a silent address has %v to show whether that cell has been restored there", strings.Join(facts, "; "), restorationWait)
	}
	for _, id := range c.candidates() {
		choices = append(choices, c.cfg.Cell.WithID(id).String())
	}
	if len(choices) == 0 {
		return fmt.Errorf("no server of cell %q has answered: %s; check the name and the addresses", c.cfg.Cell.Identity, strings.Join(facts, "; "))
	}
	why := "none has most of the addresses"
	if c.cfg.Cell.Identity.IsID() {
		why = "that id leads to several, or some addresses have yet to answer"
	}
	return fmt.Errorf("cannot tell which cell is meant, since %s: %s; correct them, or name the cell, as in %s",
		why, strings.Join(facts, "; "), strings.Join(choices, " or "))
}

// whereIs lists a few of the given servers at which a cell, or with zero no cell, has answered.
func (c *Census) whereIs(id uint64) string {
	servers := slices.DeleteFunc(slices.Clone(c.servers), func(server string) bool { return c.answers[server] != id })
	if len(servers) > maxTargets {
		servers = append(servers[:maxTargets], fmt.Sprintf("and %d more", len(servers)-maxTargets))
	}
	return strings.Join(servers, ", ")
}
