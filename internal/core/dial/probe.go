package dial

// To greet hung servers one at a time takes too long if they are many, and to greet them all at once would crush a cell that is only
// starved. So a caller that has met two probes the rest: it connects, and closes its own half. A server that runs then closes the other
// half, which costs it no handshake. For one that has hung, only its kernel answers. Probes change the order of handshakes, and not their pace.

import (
	"cmp"
	"slices"

	"github.com/tallowmere/bastion/internal/clock"
)

// probeOthers follows the start of a handshake. It probes only once in an effort.
func (d *Dialer) probeOthers(now clock.Instant, latest *attempt) {
	e := d.effort
	_, greeted, _ := e.handshakes()
	greetsManyAnyway := e.vote != nil || d.goal.expectsSilence
	if e.hasProbed || greeted <= silentBeforeProbes || greetsManyAnyway {
		return
	}
	e.hasProbed = true
	var others []*endpoint
	for i := range e.endpoints {
		p := &e.endpoints[i]
		isBeingTried := slices.ContainsFunc(e.attempts, func(a *attempt) bool { return a.isAt(p.server) })
		if d.wants(p) && p.failures == 0 && !isBeingTried {
			others = append(others, p)
		}
	}
	if greeted+len(others) <= quickHandshakes+1 { // all will soon have been greeted
		return
	}
	rank := func(p *endpoint) int {
		if p.isMember {
			return 0
		}
		return 1
	}
	slices.SortFunc(others, func(p, q *endpoint) int { return cmp.Or(rank(p)-rank(q), e.compare(p, q, d.caller.Zone)) })
	for _, p := range others[:min(len(others), maxProbes)] {
		if !d.mayConnect() {
			return
		}
		d.lastID++
		e.attempts = append(e.attempts, &attempt{id: d.lastID, server: p.server, stage: probing, since: now, endsAt: now.Add(turn + latest.distance())})
		d.ask(Action{Verb: Probe, Attempt: d.lastID, Addr: p.addrToDial()})
	}
}

// Awake says that a server has closed the connection of a Probe.
func (d *Dialer) Awake(id ID) {
	if a := d.attempt(id); a != nil {
		d.effort.find(a.server).isAwake = true
		d.close(a)
	}
}
