package sim

import (
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
)

// A machine's clock gains from 0 to maxGain parts in every gainUnit on true
// time, so that two clocks differ by clock.MaxDrift at most, and often by that.
const (
	gainUnit = 10_000
	maxGain  = gainUnit * clock.MaxDrift
)

// onFastestClock returns the true time in which some clock may count d.
func onFastestClock(d time.Duration) time.Duration { return d * gainUnit / (gainUnit + maxGain) }

// A machine has a clock and a place on the network.
type machine struct {
	name   string
	id     int
	zone   string // empty, but see zones.go
	origin clock.Instant
	gain   time.Duration
	read   clock.Instant // the last reading that a process took

	hasReplica bool
	uplink     uplink
}

func (w *world) newMachine(name string) *machine {
	m := &machine{
		name: w.prefix + name, id: len(w.net.machines), zone: w.settings.zoneOf(len(w.net.machines)),
		origin: clock.Instant(1 + w.upTo(time.Hour)), gain: pick(w.rng, 0, maxGain, 0, maxGain, w.upTo(maxGain)),
	}
	w.net.machines = append(w.net.machines, m)
	return m
}

// clockAt returns what the clock reads at a true time.
func (m *machine) clockAt(t time.Duration) clock.Instant { return m.origin.Add(t + t*m.gain/gainUnit) }

// trueTime returns when the clock has just reached a reading.
func (m *machine) trueTime(i clock.Instant) time.Duration {
	return i.Sub(m.origin)*gainUnit/(gainUnit+m.gain) + 1
}

// An input is a call of a core, which needs the time.
type input func(now clock.Instant)

// A pausePoint is where in its work a process is paused.
type pausePoint int

const (
	atOnce     pausePoint = iota
	afterClock            // it has read the clock, and will act on that when it wakes
	beforeSend            // a core has asked for effects, and not all have been carried out
)

// A reading is one look at the clock, with what only the simulator knows of it.
type reading struct {
	now      clock.Instant
	at       time.Duration // the true time
	revealed uint64        // the ledger's
}

// A process takes inputs in turns, and can crash or be paused at any point.
type process struct {
	*world
	*machine
	up     bool
	boot   int
	settle input // ends each turn, unless nil
	ends   []*end

	inbox   []input
	busy    bool    // a turn is under way or scheduled
	reading reading // of the step being taken

	paused   bool
	pauseAt  pausePoint    // where it is about to be paused, if not atOnce
	pauseFor time.Duration // and for how long
	wakeAt   time.Duration // while it is paused
	frozen   []func()      // what it was in the middle of
	pauses   []span        // all so far, from when to when

	wantsProbe bool // see replica.probe

	stalledTill time.Duration // until then, only its loop is paused
}

// post gives the process an input.
func (p *process) post(in input) {
	if !p.up {
		return
	}
	p.inbox = append(p.inbox, in)
	if p.busy || p.paused {
		return
	}
	p.busy = true
	if p.chance(0.25) {
		p.later(p.upTo(p.settings.turn), p.turn)
	} else {
		p.turn()
	}
}

// later does something after d, unless the process crashes first.
func (p *process) later(d time.Duration, do func()) {
	boot := p.boot
	p.after(d, func() {
		if p.up && p.boot == boot {
			do()
		}
	})
}

func (p *process) turn() {
	taken := 0
	for ; taken < len(p.inbox) && !p.paused; taken++ {
		if p.step(p.inbox[taken]); taken+1 < len(p.inbox) && p.chance(0.2) {
			p.endTurn() // the rest has yet to be read from the sockets
		}
	}
	p.inbox = slices.Delete(p.inbox, 0, taken)
	p.busy = false
	p.endTurn()
}

func (p *process) endTurn() {
	if !p.paused && p.settle != nil {
		p.step(p.settle)
	}
}

// step reads the clock, and takes an input.
func (p *process) step(in input) {
	p.reading = reading{p.clockAt(p.now), p.now, p.ledger.revealed}
	p.machine.read = p.reading.now
	if !p.shouldPause(afterClock) {
		in(p.reading.now)
		return
	}
	p.reach(StaleClock)
	p.frozen = append(p.frozen, func() { in(p.reading.now) })
}

// emit carries out one of a core's effects.
func (p *process) emit(effect func()) {
	if p.shouldPause(beforeSend) {
		p.reach(HeldSend)
	}
	if p.paused {
		p.frozen = append(p.frozen, effect)
	} else {
		effect()
	}
}

// pause stops the process for d, from when it next comes by a site.
func (p *process) pause(at pausePoint, d time.Duration) {
	p.pauseAt, p.pauseFor = at, d
	if at == atOnce && p.up && !p.paused {
		p.freeze()
	}
}

func (p *process) shouldPause(at pausePoint) bool {
	if p.pauseAt != at || p.paused || !p.chance(0.2) {
		return false
	}
	p.freeze()
	return true
}

func (p *process) freeze() {
	p.note("%s is paused for %v", p.name, p.pauseFor)
	p.count("pause")
	p.paused, p.pauseAt, p.wakeAt = true, atOnce, p.now+p.pauseFor
	p.pauses = append(p.pauses, span{p.now, p.wakeAt})
	p.later(p.pauseFor, p.wake)
}

func (p *process) wake() {
	p.note("%s wakes", p.name)
	p.wantsProbe = true
	frozen := p.frozen
	p.paused, p.frozen = false, nil
	for _, rest := range frozen {
		rest()
	}
	p.post(func(clock.Instant) {})
}

func (p *process) launch() {
	p.note("%s starts", p.name)
	p.up = true
	p.boot++
}

// halt ends the process. If the power has failed, no connection is closed.
func (p *process) halt(powerCut bool) {
	p.note("%s stops; power cut: %v", p.name, powerCut)
	for _, e := range p.ends {
		if !powerCut {
			e.hangUp()
		}
		e.closed = true
	}
	*p = process{world: p.world, machine: p.machine, boot: p.boot, settle: p.settle}
}
