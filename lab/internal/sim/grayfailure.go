package sim

import (
	"slices"
	"time"
)

// A grayFailure is a fault that leaves a majority of the replicas well and connected, or
// slows all alike. A storm mixes these with other faults. liveness.go takes one at a time.
type grayFailure struct {
	name string
	// inject makes it last for d. Those that do not strike a replica ignore r.
	inject func(g *grayFaults, r *replica, d time.Duration)
	effect effect
}

// An effect is what a gray failure must do to the mastership, if it strikes the master.
type effect int

const (
	stays effect = iota
	mayMove
	moves
)

var grayFailureKinds = []grayFailure{
	{"late packets", (*grayFaults).delayPackets, moves},
	{"narrow link", (*grayFaults).narrowLink, moves},
	{"lost entries", (*grayFaults).loseEntries, moves},
	{"wrong MTU", (*grayFaults).loseLargePackets, moves},
	{"starved process", (*grayFaults).starve, moves},
	{"frozen process", (*grayFaults).freezeReplica, moves},
	{"dead process", (*grayFaults).kill, moves},
	{"stuck loop", (*grayFaults).stallLoop, moves},
	{"long steps", (*grayFaults).stallLoopOften, stays},
	{"slow log", (*grayFaults).slowLog, moves},
	{"stuck log", (*grayFaults).hangLog, moves},
	{"stuck store", (*grayFaults).hangStore, mayMove}, // if a read needs it
	{"cut from the replicas", (*grayFaults).cutFromReplicas, moves},
	{"cut from everything", (*grayFaults).cutFromEverything, moves},
	{"cut from the proxies", (*grayFaults).cutFromProxies, stays},
	{"cut from one replica", (*grayFaults).cutFromOneReplica, stays},
	{"false hang-ups", (*grayFaults).hangUpOnOne, stays},
	{"false hang-up on all", (*grayFaults).hangUpOnAll, mayMove},
	{"all links slow", (*grayFaults).slowAllLinks, stays},
	{"all disks slow", (*grayFaults).slowAllDisks, stays},
	{"hung proxy", (*grayFaults).hangProxy, stays},
	{"proxy cut off", (*grayFaults).cutOffProxy, stays},
}

// injectGrayFailure is the storm's way to strike with a gray failure.
func (s *storm) injectGrayFailure() {
	failure := pick(s.rng, grayFailureKinds...)
	s.note("the gray failure is: %s", failure.name)
	s.count(failure.name)
	failure.inject(s.gray, s.victims.victim(), s.world.outage())
}

// grayFaults injects the faults of that table, each for a given time.
type grayFaults struct {
	*simulation
	world *world
}

// lengthen adds to a delay, for d.
func (g *grayFaults) lengthen(delay *time.Duration, by, d time.Duration) {
	*delay += by
	g.follow(d, func() { *delay -= by })
}

// repeat does something now, and again after each pause that it returns, for d.
func (g *grayFaults) repeat(d time.Duration, do func() (pause time.Duration)) {
	if pause := do(); pause < d {
		g.follow(pause, func() { g.repeat(d-pause, do) })
	}
}

func (g *grayFaults) delayPackets(r *replica, d time.Duration) {
	g.lengthen(&r.uplink.lag, pick(g.rng, 30*ms, 100*ms, 200*ms, 500*ms), d)
}

// narrowLink lets out fewer packets than a master sends, and about as many as a follower does.
func (g *grayFaults) narrowLink(r *replica, d time.Duration) {
	r.uplink.queue = pick(g.rng, 50*ms, 200*ms, 500*ms)
	g.lengthen(&r.uplink.perPacket, pick(g.rng, 4*ms, 10*ms), d)
}

// loseEntries stops the connections that carry r's entries, and leaves those for its heartbeats alone.
func (g *grayFaults) loseEntries(r *replica, d time.Duration) { r.entriesLostTill = g.now + d }

// loseLargePackets drops the large messages that other replicas send to r, or that it sends them, or both.
func (g *grayFaults) loseLargePackets(r *replica, d time.Duration) {
	for _, till := range pick(g.rng, []*time.Duration{&r.largeInLostTill}, []*time.Duration{&r.largeOutLostTill},
		[]*time.Duration{&r.largeInLostTill, &r.largeOutLostTill}) {
		*till = g.now + d
	}
}

// processes returns r's own and, since they are really one, that of the proxy that is embedded in it.
func (r *replica) processes() []*process {
	all := []*process{&r.process}
	for _, p := range r.proxies {
		if p.host == r {
			all = append(all, &p.process)
		}
	}
	return all
}

func (g *grayFaults) freezeReplica(r *replica, d time.Duration) {
	for _, p := range r.processes() {
		p.pause(atOnce, d)
	}
}

// starve gives a process the CPU for only a moment at a time.
func (g *grayFaults) starve(r *replica, d time.Duration) {
	wait := pick(g.rng, 40*ms, 80*ms, 300*ms)
	g.repeat(d, func() time.Duration {
		pause := g.about(wait)
		g.freezeReplica(r, pause)
		return pause + g.about(2*ms)
	})
}

func (g *grayFaults) kill(r *replica, d time.Duration) {
	if r.up {
		r.crash(g.chance(0.3))
		g.follow(d, r.start)
	}
}

func (g *grayFaults) stallLoop(r *replica, d time.Duration) {
	if r.up && !r.paused {
		r.pause(atOnce, d)
		r.stalledTill = r.wakeAt
	}
}

// stallLoopOften stalls it for longer than the shortest election timeout, and less than the longest.
func (g *grayFaults) stallLoopOften(r *replica, d time.Duration) {
	g.repeat(d, func() time.Duration {
		g.stallLoop(r, g.about(100*ms))
		return g.about(time.Second)
	})
}

func (g *grayFaults) slowLog(r *replica, d time.Duration) {
	g.lengthen(&r.disk.logSlowness, pick(g.rng, 300*ms, time.Second), d)
}

func (g *grayFaults) hangLog(r *replica, d time.Duration)   { r.disk.logHungTill = g.now + d }
func (g *grayFaults) hangStore(r *replica, d time.Duration) { r.disk.storeHungTill = g.now + d }

// cutFor parts a machine from some others, in one direction or both.
func (g *grayFaults) cutFor(d time.Duration, m *machine, others []*machine) {
	paths := g.across([]*machine{m}, others)
	g.block(paths, 1)
	g.follow(d, func() { g.block(paths, -1) })
}

func (g *grayFaults) cutFromReplicas(r *replica, d time.Duration) {
	g.cutFor(d, r.machine, machinesOf(g.world.replicas))
}

func (g *grayFaults) cutFromEverything(r *replica, d time.Duration) {
	g.cutFor(d, r.machine, g.net.machines)
}

// cutFromProxies leaves a replica only the machines of other replicas.
func (g *grayFaults) cutFromProxies(r *replica, d time.Duration) {
	g.cutFor(d, r.machine, slices.DeleteFunc(slices.Clone(g.net.machines), func(m *machine) bool { return m.hasReplica }))
}

// otherThan returns a running replica that is not r, or r if there is none.
func (w *world) otherThan(r *replica) *replica {
	others := w.replicasWhere(func(other *replica) bool { return other != r && other.up })
	if len(others) == 0 {
		return r
	}
	return pick(w.rng, others...)
}

func (g *grayFaults) cutFromOneReplica(r *replica, d time.Duration) {
	g.cutFor(d, r.machine, []*machine{g.world.otherThan(r).machine})
}

// hangUpOnOne has one replica think again and again that r has died.
func (g *grayFaults) hangUpOnOne(r *replica, d time.Duration) {
	to := g.world.otherThan(r)
	g.repeat(d, func() time.Duration {
		r.hangUpOn(to)
		return g.upTo(400 * ms)
	})
}

func (g *grayFaults) hangUpOnAll(r *replica, _ time.Duration) { r.closePeerConnections() }

func (g *grayFaults) slowAllLinks(_ *replica, d time.Duration) {
	lag := pick(g.rng, 20*ms, 100*ms, 200*ms)
	for _, r := range g.world.replicas {
		g.lengthen(&r.uplink.lag, lag, d)
	}
}

func (g *grayFaults) slowAllDisks(_ *replica, d time.Duration) {
	slowness := pick(g.rng, 30*ms, 100*ms, 300*ms)
	for _, r := range g.world.replicas {
		g.lengthen(&r.disk.logSlowness, slowness, d)
	}
}

// hangProxy strikes the first proxy, as does cutOffProxy. A liveness seed has another for clients to turn to.
func (g *grayFaults) hangProxy(_ *replica, d time.Duration) { g.world.proxies[0].pause(atOnce, d) }

func (g *grayFaults) cutOffProxy(_ *replica, d time.Duration) {
	if p := g.world.proxies[0]; p.host == nil {
		g.cutFor(d, p.machine, pick(g.rng, machinesOf(g.world.replicas), g.net.machines))
	}
}
