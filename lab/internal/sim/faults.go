package sim

import (
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
)

// A fault is one kind of trouble. Each undoes itself within settings.outage.
type fault struct {
	name   string
	inject func()
}

// A storm is the first part of most seeds: faults of a few kinds, at random times.
// It chooses what strikes and when, and the types that it holds inject each kind.
type storm struct {
	*simulation
	world     *world
	victims   *victimPicker
	operator  *operator
	disks     *diskFaults
	processes *processFaults
	network   *networkFaults
	mistakes  *mistakes
	gray      *grayFaults

	faults []fault // this seed's mix
}

func newStorm(w *world) *storm {
	u, victims := w.simulation, &victimPicker{simulation: w.simulation, world: w}
	s := &storm{
		simulation: u, world: w, victims: victims, operator: &operator{u, w},
		processes: &processFaults{u, w, victims},
		network:   &networkFaults{u, w, victims},
		disks:     &diskFaults{simulation: u, world: w, victims: victims},
		gray:      &grayFaults{u, w},
	}
	s.mistakes = &mistakes{simulation: u, world: w, victims: victims, operator: s.operator, disks: s.disks, processes: s.processes}
	w.injectAt = s.inject
	return s
}

// replicaFaults are those that a session should live through. One that is
// listed twice is drawn twice as often.
func (s *storm) replicaFaults() []fault {
	return []fault{
		{"replica crash", s.processes.crashReplica},
		{"replica pause", s.processes.pauseReplica},
		{"replica pause", s.processes.pauseReplica},
		{"cell pause", s.processes.pauseCell},
		{"power loss", s.processes.cutPower},
		{"cell's processes killed", s.processes.killProcesses},
		{"bad disk", s.disks.corruptDisk},
		{"bad disk", s.disks.corruptDisk},
		{"stale majority", s.disks.staleMajority},
		{"failed sync", s.disks.failSync},
		{"failed sync", s.disks.failSync},
		{"slow disk", s.disks.slowDisk},
		{"hung disk", s.disks.hangDisk},
		{"master cut off", s.network.cutOffMaster},
		{"master cut off", s.network.cutOffMaster},
		{"handover", s.world.handOver},
		{"frequent handovers", s.world.handOverOften},
		{"proxies cut off", s.network.cutOffProxies},
		{"proxies cut off", s.network.cutOffProxies},
		{"longest lease cut off", s.network.cutOffLongestLease},
		{"longest lease cut off", s.network.cutOffLongestLease},
		{"membership", s.operator.changeMembers},
		{"membership", s.operator.removeMember},
		{"vouch", s.operator.vouch},
	}
}

func (s *storm) allFaults() []fault {
	return append(s.replicaFaults(), []fault{
		{"partition", s.network.partition},
		{"partition", s.network.partition},
		{"wrong state", s.processes.spoilState},
		{"wrong state", s.processes.spoilState},
		{"clock stops", s.processes.stopClock},
		{"clock stops", s.processes.stopClock},
		{"partial partition", s.network.cutLinks},
		{"flapping", s.network.flap},
		{"impaired network", s.network.impair},
		{"impaired network", s.network.impair},
		{"broken connection", s.network.breakConnection},
		{"gray failure", s.injectGrayFailure},
		{"gray failure", s.injectGrayFailure},
		{"gray failure", s.injectGrayFailure},
		{"proxy crash", s.processes.crashProxy},
		{"proxy pause", s.processes.pauseProxy},
		{"proxy replay", s.processes.replay},
		{"proxy full", s.processes.fillProxy},
		{"client crash", s.processes.crashClient},
		{"client close", s.processes.closeClient},
		{"client pause", s.processes.pauseClient},
		{"client just too late", s.processes.delayClient},
		{"client just too late", s.processes.delayClient},
		{"client cut off", s.network.cutOffClient},
		{"client deaf", s.processes.deafenClient},
		{"client flood", s.processes.floodFromClient},
	}...)
}

// run strikes with this seed's own mix of faults.
func (s *storm) run() {
	from := s.allFaults()
	if s.world.settings.replicaFaultsOnly {
		from = s.replicaFaults()
	}
	if len(s.world.zkClients) > 0 {
		from = s.withZKFaults(from)
	}
	s.faults = mix(s.rng, 2+s.rand.IntN(8), from)
	if s.world.settings.operatorMistakes {
		s.faults = slices.Concat(s.faults[:len(s.faults)/2], s.mistakes.drawMistakes())
	}
	if s.world.settings.replicaFaultsOnly {
		s.faults = append(s.faults, fault{"cell wakes before its proxies", s.processes.pauseCellAndProxies})
	}
	if s.world.settings.stepped && !s.world.settings.replicaFaultsOnly {
		s.faults = append(s.faults, fault{"client ends", s.processes.endClient})
	}
	if s.world.settings.history {
		s.faults = append(s.faults, s.historyFaults()...)
	}
	if s.world.settings.leavesEmptyDisks {
		s.faults = append(s.faults, fault{"power cut empties disks", s.mistakes.loseDisksInAPowerCut})
	}
	s.mistakes.emptyAFormerMember()
	s.mistakes.grow()
	s.mistakes.vouchThroughTheStorm()
	s.pass(s.upTo(1500 * ms))
	for s.now < s.world.settings.storm {
		s.inject(nil)
		// Faults that come on each other's heels find the narrow windows.
		s.pass(s.upTo(pick(s.rng, 20*s.world.settings.latency, 2*s.world.settings.gap, 2*s.world.settings.gap)))
	}
}

func (s *storm) inject(target *replica) {
	s.disks.backUp()
	f := pick(s.rng, s.faults...)
	s.note("FAULT %s", f.name)
	s.victims.target = target
	f.inject()
}

// maybeInjectAt may strike a replica at a moment too brief for chance to find: as it
// votes, takes office, hands it over, or installs a snapshot.
func (w *world) maybeInjectAt(r *replica) {
	if !w.chance(w.settings.targetedFaultChance) {
		return
	}
	w.after(w.upTo(2*(w.settings.latency+w.settings.sync)), func() {
		if w.now < w.settings.storm {
			w.injectAt(r)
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
func (u *simulation) count(kind string) { u.Faults[kind]++ }

func (w *world) outage() time.Duration { return w.upTo(w.settings.outage) }

// undo ends a fault after an outage.
func (w *world) undo(heal func()) { w.follow(w.outage(), heal) }

// follow takes a fault's next step after d. The calm waits for it.
func (u *simulation) follow(d time.Duration, step func()) {
	u.unhealed++
	u.after(d, func() {
		u.unhealed--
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

// A victimPicker chooses the replica that a fault strikes.
type victimPicker struct {
	*simulation
	world *world

	target *replica // the one that provoked the current fault, if any
}

// victim is the master as often as not, unless a replica has provoked the fault.
func (v *victimPicker) victim() *replica {
	if v.target != nil {
		return v.target
	}
	if m := v.world.master(); m != nil && v.chance(0.5) {
		return m
	}
	return v.world.someReplica()
}

// someReplica returns one that runs, or will again.
func (w *world) someReplica() *replica {
	inUse := w.replicasWhere(func(r *replica) bool { return r.inUse })
	if len(inUse) == 0 {
		return w.replicas[0]
	}
	return pick(w.rng, inUse...)
}

func (w *world) replicasWhere(match func(*replica) bool) []*replica {
	return slices.DeleteFunc(slices.Clone(w.replicas), func(r *replica) bool { return !match(r) })
}

func (w *world) someClient() *client { return pick(w.rng, w.clients...) }
func (w *world) someProxy() *proxy   { return pick(w.rng, w.proxies...) }

func (w *world) restart(r *replica, powerCut bool) {
	if r.up {
		w.count("replica crash")
		r.crash(powerCut)
		w.undo(r.start)
	}
}

// processFaults crash and pause replicas, proxies and clients, and make the last two misbehave.
type processFaults struct {
	*simulation
	world   *world
	victims *victimPicker
}

func (f *processFaults) crashReplica() { f.world.restart(f.victims.victim(), f.chance(0.5)) }

func (f *processFaults) cutPower() {
	f.count("cell power loss")
	for _, r := range f.world.replicas {
		f.world.restart(r, true)
	}
}

func (f *processFaults) pause(p *process) {
	p.pause(pick(f.rng, atOnce, afterClock, beforeSend), f.world.outage())
}

func (f *processFaults) pauseReplica() { f.pause(&f.victims.victim().process) }

func (f *processFaults) pauseCell() {
	d := f.world.outage()
	for _, r := range f.world.replicas {
		r.pause(atOnce, d)
	}
}

// pauseCellAndProxies wakes the master before the KeepAlives that it missed can reach it (L5).
func (f *processFaults) pauseCellAndProxies() {
	d := f.world.outage()
	for _, r := range f.world.replicas {
		r.pause(atOnce, d)
	}
	// One that was paused already wakes sooner. If the proxies slept on, leases would truly run out.
	for _, r := range f.world.replicas {
		if r.paused {
			d = min(d, r.wakeAt-f.now)
		}
	}
	for _, p := range f.world.proxies {
		p.pause(atOnce, d+f.upTo(200*ms))
	}
}

// delayClient has a KeepAlive come about when the master decides to expire its session.
func (f *processFaults) delayClient() {
	c, s := f.world.someClient(), f.world.settings
	if left := f.world.ledger.promised[c.token()] - f.now; left > 0 {
		c.pause(atOnce, left+f.upTo(left/50+2*s.tick+2*s.latency))
	}
}

func (f *processFaults) pauseClient() { f.pause(&f.world.someClient().process) }

func (f *processFaults) pauseProxy() { f.pause(&f.world.someProxy().process) }

func (f *processFaults) crashProxy() {
	if p := f.world.someProxy(); p.host == nil && p.up {
		f.count("proxy crash")
		p.crash(f.chance(0.5))
		f.world.undo(p.start)
	}
}

// replay has a proxy repeat itself for a while, so as to meet the changes that come.
func (f *processFaults) replay() {
	f.count("proxy replay")
	p := f.world.someProxy()
	for range 4 {
		f.world.undo(func() { p.post(p.replay) })
	}
}

func (f *processFaults) fillProxy() {
	f.count("proxy full")
	f.world.someProxy().refusingTill = f.now + f.world.outage()
}

func (f *processFaults) crashClient() {
	if c := f.world.someClient(); c.up {
		f.count("client crash")
		c.exit(f.chance(0.5))
	}
}

func (f *processFaults) deafenClient() {
	f.count("client deaf")
	f.world.someClient().deafTill = f.now + f.world.outage()
}

func (f *processFaults) floodFromClient() {
	f.count("client flood")
	c := f.world.someClient()
	c.act(c.flood)
}

func (f *processFaults) closeClient() {
	c := f.world.someClient()
	c.act(func(now clock.Instant) { c.session.Close(now, func() { f.reach(Closed) }) })
}
