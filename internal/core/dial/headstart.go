package dial

// A roll call that began only at the first answer would cost a far or slow caller two handshakes in a row (P10). So once its first
// handshake proves slow, a new caller begins those that the roll call is likely to need. A near one waits, and its TLS then resumes.
// A crowded server is slow too, so a caller with a long list goes only by how long its connection took, and greets only a sample.

import (
	"slices"

	"github.com/tallowmere/bastion/internal/address"
	"github.com/tallowmere/bastion/internal/clock"
)

// greetAhead begins the handshakes that need not wait for the first answer.
func (d *Dialer) greetAhead(now clock.Instant) {
	e := d.effort
	if d.census == nil || len(d.census.cells) > 0 || e.crowdWait > 0 || d.isConnected() {
		return
	}
	most := d.earlyHandshakes(now)
	if most == 0 {
		return
	}
	var untried []*endpoint
	for i := range e.endpoints {
		p := &e.endpoints[i]
		if !p.isGiven || e.attemptAt(p.server, greeting) != nil {
			continue
		}
		_, greeted, _ := e.handshakes()
		if a := e.attemptAt(p.server, queued); a != nil && greeted < most {
			a.isAhead = true
			d.greet(now, a)
		} else if p.triedAt == longAgo {
			untried = append(untried, p)
		}
	}
	slices.SortFunc(untried, func(p, q *endpoint) int { return e.compare(p, q, d.caller.Zone) })
	for _, p := range untried[:min(len(untried), max(most-len(e.attempts), 0))] {
		if d.caller.LooksUp && address.HasName(p.server) && e.names[p.server] == nil {
			d.lookUp(now, p.addr)
		}
		if !e.isBeingLookedUp(p) && d.mayConnect() {
			d.connect(now, p)
		}
	}
}

// earlyHandshakes returns how many may be open before there has been an answer, or zero while the first has not proved slow.
func (d *Dialer) earlyHandshakes(now clock.Instant) int {
	e := d.effort
	i := slices.IndexFunc(e.attempts, func(a *attempt) bool { return a.stage == greeting })
	if i < 0 {
		return 0
	}
	first, patience := e.attempts[i], headStart+lagFactor*e.lag
	isFar := first.roundTrip >= patience
	if !isFar && !e.isDue(now, first.since.Add(patience-first.roundTrip)) {
		return 0
	}
	switch servers := d.census.shareOf(nil).servers; {
	case servers <= shortList, isFar && servers <= namedProxySample:
		return servers
	case isFar:
		names := slices.DeleteFunc(slices.Clone(e.given.Addrs), func(addr string) bool { return !address.HasName(addr) })
		return min(max(len(names), proxySample), namedProxySample)
	}
	return 0
}
