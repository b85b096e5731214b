package dial

// A roll call may last for seconds, in which the server whose connection is held may hang. A session would take seconds more
// to leave it, and the two waits together would break P10. So that server is probed meanwhile, which costs it no handshake,
// and last of all just before the roll call's longest wait ends. If it leaves a probe unanswered, another server is dialled.

import (
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
)

// A hold is what is known of a server since it answered.
type hold struct {
	allowance time.Duration // that it has to answer a probe
	awakeAt   clock.Instant // it has run since then
	probedAt  clock.Instant // Never unless a probe is unanswered
}

func (a *attempt) beginHold(now clock.Instant) {
	a.stage = held
	a.endsAt = now.Add(restorationWait + turn) // after which its answer is too old to go by
	a.hold = hold{allowance: stagger + a.roundTrip + now.Sub(a.since), awakeAt: now, probedAt: clock.Never}
}

// probeHeld sends the probes that are due.
func (d *Dialer) probeHeld(now clock.Instant) {
	e := d.effort
	for _, a := range e.attempts {
		if a.stage != held || a.hold.probedAt != clock.Never {
			continue
		}
		dueAt := a.hold.awakeAt.Add(turn + a.hold.allowance)
		if lastAt := e.beganAt.Add(restorationWait - a.hold.allowance); lastAt > a.hold.awakeAt.Add(a.hold.allowance) {
			dueAt = min(dueAt, lastAt)
		}
		if e.isDue(now, dueAt) {
			a.hold.probedAt = now
			d.probe(now, []*endpoint{e.find(a.server)}, a.endsAt.Sub(now))
		}
	}
}

// noteAwake follows a probe's answer.
func (e *effort) noteAwake(probe *attempt) {
	for _, a := range e.attempts {
		if a.stage == held && a.server == probe.server {
			a.hold.awakeAt = max(a.hold.awakeAt, probe.since)
			a.hold.probedAt = clock.Never
		}
	}
}

// dropSilentHeld closes the held connections whose servers have had their time to answer a probe.
// Not every dialer can probe, so each of those servers is greeted again, beside the others.
func (d *Dialer) dropSilentHeld(now clock.Instant) {
	e := d.effort
	for _, a := range slices.Clone(e.attempts) {
		if a.stage == held && a.hold.probedAt <= now.Add(-a.hold.allowance) {
			p := e.find(a.server)
			p.hasHadTurn = false
			e.unjoinedAt = clock.Never
			d.close(a)
			d.connect(now, p)
			d.attempt(d.lastID).isAhead = true
		}
	}
}
