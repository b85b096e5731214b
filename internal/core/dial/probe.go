package dial

// To greet hung servers one at a time takes too long if they are many, and to greet them all at once would crush a cell that is only
// starved. So a caller that has met two probes the rest: it connects, and closes its own half. A server that runs then closes the other
// half, which costs it no handshake. For one that has hung, only its kernel answers. Probes change the order of handshakes, and not their pace.

import (
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
)

// probeOthers follows the start of a handshake. It probes only once in an effort.
func (d *Dialer) probeOthers(now clock.Instant, latest *attempt) {
	e := d.effort
	_, greeted, _ := e.handshakes()
	greetsManyAnyway := e.vote != nil || latest.isAhead || d.goal.expectsSilence
	if e.hasProbed || greeted <= silentBeforeProbes || greetsManyAnyway {
		return
	}
	e.hasProbed = true
	others := slices.Concat(d.untried(func(p *endpoint) bool { return p.isMember }), d.untried(func(p *endpoint) bool { return !p.isMember }))
	if greeted+len(others) > quickHandshakes+1 { // or else all will soon have been greeted
		d.probe(now, others[:min(len(others), maxProbes)], turn+latest.distance())
	}
}

// Hurry follows a Search that has begun too late to spend a turn on a hung server. It probes the best few before it greets any.
func (d *Dialer) Hurry(now clock.Instant) {
	if !d.goal.takesAny() {
		return
	}
	others := d.untried(func(*endpoint) bool { return true })
	if len(others) > 1 {
		d.probe(now, others[:min(len(others), quickHandshakes)], turn)
		d.effort.pauseUntil = max(d.effort.pauseUntil, now.Add(stagger))
	}
}

// untried returns those of some servers of which nothing is known, the best first.
func (d *Dialer) untried(suits func(*endpoint) bool) (found []*endpoint) {
	e := d.effort
	for i := range e.endpoints {
		p := &e.endpoints[i]
		isBeingTried := slices.ContainsFunc(e.attempts, func(a *attempt) bool { return a.isAt(p.server) })
		if isUnknown := p.failures == 0 && !isBeingTried; isUnknown && d.wants(p) && suits(p) {
			found = append(found, p)
		}
	}
	slices.SortFunc(found, func(p, q *endpoint) int { return e.compare(p, q, d.caller.Zone) })
	return found
}

// probe takes no socket from a process that is using many, since handshakes need them more.
func (d *Dialer) probe(now clock.Instant, servers []*endpoint, timeout time.Duration) {
	if d.caller.MayHaveMore != nil && !d.caller.MayHaveMore(1) {
		return
	}
	for _, p := range servers {
		d.lastID++
		d.effort.attempts = append(d.effort.attempts, &attempt{id: d.lastID, server: p.server, stage: probing, since: now, endsAt: now.Add(timeout)})
		d.ask(Action{Verb: Probe, Attempt: d.lastID, Addr: p.addrToDial()})
	}
}

// Awake says that a server has closed the connection of a Probe.
func (d *Dialer) Awake(id ID) {
	if a := d.attempt(id); a != nil {
		d.effort.find(a.server).isAwake = true
		d.effort.noteAwake(a)
		d.close(a)
	}
}
