package sim

import (
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
)

// A fault is one kind of trouble. Each undoes itself within settings.outage.
type fault struct {
	name   string
	strike func(*world)
}

// replicaFaults are those that a session should live through. One that is
// listed twice is drawn twice as often.
var replicaFaults = []fault{
	{"replica crash", (*world).crashReplica},
	{"replica pause", (*world).pauseReplica},
	{"replica pause", (*world).pauseReplica},
	{"cell pause", (*world).pauseCell},
	{"power loss", (*world).cutPower},
	{"cell's processes killed", (*world).killProcesses},
	{"bad disk", (*world).spoilDisk},
	{"bad disk", (*world).spoilDisk},
	{"stale majority", (*world).staleMajority},
	{"failed sync", (*world).failSync},
	{"failed sync", (*world).failSync},
	{"slow disk", (*world).slowDisk},
	{"hung disk", (*world).hangDisk},
	{"master cut off", (*world).cutOffMaster},
	{"master cut off", (*world).cutOffMaster},
	{"handover", (*world).handOver},
	{"frequent handovers", (*world).handOverOften},
	{"proxies cut off", (*world).cutOffProxies},
	{"proxies cut off", (*world).cutOffProxies},
	{"longest lease cut off", (*world).cutOffLongestLease},
	{"longest lease cut off", (*world).cutOffLongestLease},
	{"membership", (*world).addMember},
	{"membership", (*world).removeMember},
	{"vouch", (*world).vouch},
}

var allFaults = append(slices.Clip(replicaFaults), []fault{
	{"partition", (*world).partition},
	{"partition", (*world).partition},
	{"partial partition", (*world).cutLinks},
	{"flapping", (*world).flap},
	{"bad weather", (*world).spoilWeather},
	{"bad weather", (*world).spoilWeather},
	{"broken connection", (*world).breakConnection},
	{"sickness", (*world).sicken},
	{"sickness", (*world).sicken},
	{"sickness", (*world).sicken},
	{"proxy crash", (*world).crashProxy},
	{"proxy pause", (*world).pauseProxy},
	{"proxy replay", (*world).replay},
	{"proxy full", (*world).fillProxy},
	{"client crash", (*world).crashClient},
	{"client close", (*world).closeClient},
	{"client pause", func(w *world) { w.pause(&w.someClient().process) }},
	{"client just too late", (*world).delayClient},
	{"client just too late", (*world).delayClient},
	{"client cut off", (*world).cutOffClient},
	{"client deaf", (*world).deafenClient},
	{"client flood", (*world).floodFromClient},
}...)

// storm strikes with this seed's own mix of faults.
func (w *world) storm() {
	from := allFaults
	if w.settings.sheltered {
		from = replicaFaults
	}
	w.faults = mix(w.dice, 2+w.rand.IntN(8), from)
	if w.settings.careless {
		w.faults = slices.Concat(w.faults[:len(w.faults)/2], w.drawMistakes())
	}
	if w.settings.sheltered {
		w.faults = append(w.faults, fault{"cell wakes before its proxies", (*world).pauseCellAndProxies})
	}
	if w.settings.stepped && !w.settings.sheltered {
		w.faults = append(w.faults, fault{"client ends", (*world).endClient})
	}
	w.grow()
	w.pass(w.upTo(1500 * ms))
	for w.now < w.settings.storm {
		w.strike(nil)
		// Faults that come on each other's heels find the narrow windows.
		w.pass(w.upTo(pick(w.dice, 20*w.settings.latency, 2*w.settings.gap, 2*w.settings.gap)))
	}
}

func (w *world) strike(target *replica) {
	w.backUp()
	f := pick(w.dice, w.faults...)
	w.note("FAULT %s", f.name)
	w.target = target
	f.strike(w)
}

// provoke may strike a replica at a moment too brief for chance to find: as it
// votes, takes office, hands it over, or installs a snapshot.
func (w *world) provoke(r *replica) {
	if !w.chance(w.settings.provocable) {
		return
	}
	w.after(w.upTo(2*(w.settings.latency+w.settings.sync)), func() {
		if w.now < w.settings.storm {
			w.strike(r)
		}
	})
}

// interruptLockDelay may change the master just after a lock-delay has begun, which chance seldom does.
func (w *world) interruptLockDelay() {
	if w.now < w.settings.storm && w.chance(0.5) {
		w.after(w.upTo(100*ms), func() { w.handOverTo("") })
	}
}

// count notes a fault that has struck. Some that are drawn find nothing to strike.
func (w *world) count(kind string) { w.Faults[kind]++ }

func (w *world) outage() time.Duration { return w.upTo(w.settings.outage) }

// undo ends a fault after an outage.
func (w *world) undo(heal func()) { w.follow(w.outage(), heal) }

// follow takes a fault's next step after d. The calm waits for it.
func (w *world) follow(d time.Duration, step func()) {
	w.unhealed++
	w.after(d, func() {
		w.unhealed--
		step()
	})
}

// master returns the replica that is in office in the latest term, or nil.
func (w *world) master() *replica {
	var master *replica
	for _, r := range w.replicas {
		if r.status.GetEpoch() != 0 && (master == nil || r.status.Epoch > master.status.Epoch) {
			master = r
		}
	}
	return master
}

// victim is the master as often as not, unless a replica has provoked the fault.
func (w *world) victim() *replica {
	if w.target != nil {
		return w.target
	}
	if m := w.master(); m != nil && w.chance(0.5) {
		return m
	}
	return w.someReplica()
}

// someReplica returns one that runs, or will again.
func (w *world) someReplica() *replica {
	inUse := w.replicasWhere(func(r *replica) bool { return r.inUse })
	if len(inUse) == 0 {
		return w.replicas[0]
	}
	return pick(w.dice, inUse...)
}

func (w *world) replicasWhere(match func(*replica) bool) []*replica {
	return slices.DeleteFunc(slices.Clone(w.replicas), func(r *replica) bool { return !match(r) })
}

func (w *world) someClient() *client { return pick(w.dice, w.clients...) }
func (w *world) someProxy() *proxy   { return pick(w.dice, w.proxies...) }

func (w *world) restart(r *replica, powerCut bool) {
	if r.up {
		w.count("replica crash")
		r.crash(powerCut)
		w.undo(r.start)
	}
}

func (w *world) crashReplica() { w.restart(w.victim(), w.chance(0.5)) }

func (w *world) cutPower() {
	w.count("cell power loss")
	for _, r := range w.replicas {
		w.restart(r, true)
	}
}

func (w *world) pause(p *process) { p.pause(pick(w.dice, atOnce, afterClock, beforeSend), w.outage()) }

func (w *world) pauseReplica() { w.pause(&w.victim().process) }

func (w *world) pauseCell() {
	d := w.outage()
	for _, r := range w.replicas {
		r.pause(atOnce, d)
	}
}

// pauseCellAndProxies wakes the master before the KeepAlives that it missed can reach it (L5).
func (w *world) pauseCellAndProxies() {
	d := w.outage()
	for _, r := range w.replicas {
		r.pause(atOnce, d)
	}
	// One that was paused already wakes sooner. If the proxies slept on, leases would truly run out.
	for _, r := range w.replicas {
		if r.paused {
			d = min(d, r.wakeAt-w.now)
		}
	}
	for _, p := range w.proxies {
		p.pause(atOnce, d+w.upTo(200*ms))
	}
}

// delayClient has a KeepAlive come about when the master decides to expire its session.
func (w *world) delayClient() {
	c, s := w.someClient(), w.settings
	if left := w.ledger.promised[c.token()] - w.now; left > 0 {
		c.pause(atOnce, left+w.upTo(left/50+2*s.tick+2*s.latency))
	}
}

func (w *world) pauseProxy() { w.pause(&w.someProxy().process) }

func (w *world) crashProxy() {
	if p := w.someProxy(); p.host == nil && p.up {
		w.count("proxy crash")
		p.crash(w.chance(0.5))
		w.undo(p.start)
	}
}

// replay has a proxy repeat itself for a while, so as to meet the changes that come.
func (w *world) replay() {
	w.count("proxy replay")
	p := w.someProxy()
	for range 4 {
		w.undo(func() { p.post(p.replay) })
	}
}

func (w *world) fillProxy() {
	w.count("proxy full")
	w.someProxy().refusingTill = w.now + w.outage()
}

func (w *world) crashClient() {
	if c := w.someClient(); c.up {
		w.count("client crash")
		c.exit(w.chance(0.5))
	}
}

func (w *world) deafenClient() {
	w.count("client deaf")
	w.someClient().deafTill = w.now + w.outage()
}

func (w *world) floodFromClient() {
	w.count("client flood")
	c := w.someClient()
	c.act(c.flood)
}

func (w *world) closeClient() {
	c := w.someClient()
	c.act(func(now clock.Instant) { c.session.Close(now, func() { w.reach(Closed) }) })
}
