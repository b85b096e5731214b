package dial

// A roll call may last for seconds, in which the server whose connection is held may hang. A session would take seconds more
// to leave it, and the two waits together would break P10. So that server is probed meanwhile, which costs it no handshake,
// and last of all just before the roll call's longest wait ends. If it leaves a probe unanswered, others are dialled.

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
	// lastResortAt is when it is used all the same. It is Never until it has been set aside.
	lastResortAt clock.Instant
}

func (a *attempt) beginHold(now clock.Instant) {
	a.stage = held
	a.endsAt = now.Add(restorationWait + turn) // after which its answer is too old to go by
	a.hold = hold{allowance: stagger + a.roundTrip + now.Sub(a.since), awakeAt: now, probedAt: clock.Never, lastResortAt: clock.Never}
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

// judgeHeld follows a vote. It judges the answers that were held, the latest first, since that is the best.
// One whose server has left a probe unanswered is the last resort: that server may only be taking no new connections.
func (d *Dialer) judgeHeld(now clock.Instant) {
	for _, a := range slices.Backward(slices.Clone(d.effort.attempts)) {
		if a.stage != held || d.attempt(a.id) == nil {
			continue
		}
		isSilent := a.hold.probedAt <= now.Add(-a.hold.allowance)
		if isSilent && !a.isSetAside() {
			d.setAside(now, a)
		}
		if !isSilent || d.effort.isDue(now, a.hold.lastResortAt) {
			d.judge(now, a)
		}
	}
}

func (a *attempt) isSetAside() bool { return a.stage == held && a.hold.lastResortAt != clock.Never }

// setAside gives other servers a turn to answer. It greets this one again too, since not every dialer can probe.
func (d *Dialer) setAside(now clock.Instant, a *attempt) {
	a.hold.lastResortAt = now.Add(turn + a.hold.allowance)
	a.endsAt = a.hold.lastResortAt.Add(turn)
	if d.mayConnect() {
		d.connect(now, d.effort.find(a.server))
		d.attempt(d.lastID).isAhead = true
	}
}
