package sim

import (
	"slices"
	"time"
)

// A sickness is a fault that leaves a majority of the replicas well and connected, or
// slows all alike. A storm mixes these with other faults. liveness.go takes one at a time.
type sickness struct {
	name string
	// strike makes it last for d. Those that do not strike a replica ignore r.
	strike func(w *world, r *replica, d time.Duration)
	effect effect
}

// An effect is what a sickness must do to the mastership, if it strikes the master.
type effect int

const (
	stays effect = iota
	mayMove
	moves
)

var sicknesses = []sickness{
	{"late packets", (*world).delayPackets, moves},
	{"narrow link", (*world).narrowLink, moves},
	{"lost entries", (*world).loseEntries, moves},
	{"starved process", (*world).starve, moves},
	{"frozen process", (*world).freezeReplica, moves},
	{"dead process", (*world).kill, moves},
	{"stuck loop", (*world).stallLoop, moves},
	{"long steps", (*world).stallLoopOften, stays},
	{"slow log", (*world).slowLog, moves},
	{"stuck log", (*world).hangLog, moves},
	{"stuck store", (*world).hangStore, mayMove}, // if a read needs it
	{"cut from the replicas", (*world).cutFromReplicas, moves},
	{"cut from everything", (*world).cutFromEverything, moves},
	{"cut from the proxies", (*world).cutFromProxies, stays},
	{"cut from one replica", (*world).cutFromOneReplica, stays},
	{"false hang-ups", (*world).hangUpOnOne, stays},
	{"false hang-up on all", (*world).hangUpOnAll, mayMove},
	{"all links slow", (*world).slowAllLinks, stays},
	{"all disks slow", (*world).slowAllDisks, stays},
	{"hung proxy", (*world).hangProxy, stays},
	{"proxy cut off", (*world).cutOffProxy, stays},
}

// sicken is the storm's way to strike with a sickness.
func (w *world) sicken() {
	s := pick(w.dice, sicknesses...)
	w.note("the sickness is: %s", s.name)
	w.count(s.name)
	s.strike(w, w.victim(), w.outage())
}

// lengthen adds to a delay, for d.
func (w *world) lengthen(delay *time.Duration, by, d time.Duration) {
	*delay += by
	w.follow(d, func() { *delay -= by })
}

// repeat does something now, and again after each pause that it returns, for d.
func (w *world) repeat(d time.Duration, do func() (pause time.Duration)) {
	if pause := do(); pause < d {
		w.follow(pause, func() { w.repeat(d-pause, do) })
	}
}

func (w *world) delayPackets(r *replica, d time.Duration) {
	w.lengthen(&r.uplink.lag, pick(w.dice, 30*ms, 100*ms, 200*ms, 500*ms), d)
}

// narrowLink lets out fewer packets than a master sends, and about as many as a follower does.
func (w *world) narrowLink(r *replica, d time.Duration) {
	r.uplink.queue = pick(w.dice, 50*ms, 200*ms, 500*ms)
	w.lengthen(&r.uplink.perPacket, pick(w.dice, 4*ms, 10*ms), d)
}

// loseEntries stops the connections that carry r's entries, and leaves those for its heartbeats alone.
func (w *world) loseEntries(r *replica, d time.Duration) { r.entriesLostTill = w.now + d }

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

func (w *world) freezeReplica(r *replica, d time.Duration) {
	for _, p := range r.processes() {
		p.pause(atOnce, d)
	}
}

// starve gives a process the CPU for only a moment at a time.
func (w *world) starve(r *replica, d time.Duration) {
	wait := pick(w.dice, 40*ms, 80*ms, 300*ms)
	w.repeat(d, func() time.Duration {
		pause := w.about(wait)
		w.freezeReplica(r, pause)
		return pause + w.about(2*ms)
	})
}

func (w *world) kill(r *replica, d time.Duration) {
	if r.up {
		r.crash(w.chance(0.3))
		w.follow(d, r.start)
	}
}

func (w *world) stallLoop(r *replica, d time.Duration) {
	if r.up && !r.paused {
		r.pause(atOnce, d)
		r.stalledTill = r.wakeAt
	}
}

// stallLoopOften stalls it for longer than the shortest election timeout, and less than the longest.
func (w *world) stallLoopOften(r *replica, d time.Duration) {
	w.repeat(d, func() time.Duration {
		w.stallLoop(r, w.about(100*ms))
		return w.about(time.Second)
	})
}

func (w *world) slowLog(r *replica, d time.Duration) {
	w.lengthen(&r.disk.logSlowness, pick(w.dice, 300*ms, time.Second), d)
}

func (w *world) hangLog(r *replica, d time.Duration)   { r.disk.logHungTill = w.now + d }
func (w *world) hangStore(r *replica, d time.Duration) { r.disk.storeHungTill = w.now + d }

// cutFor parts a machine from some others, in one direction or both.
func (w *world) cutFor(d time.Duration, m *machine, others []*machine) {
	ways := w.across([]*machine{m}, others)
	w.block(ways, 1)
	w.follow(d, func() { w.block(ways, -1) })
}

func (w *world) cutFromReplicas(r *replica, d time.Duration) {
	w.cutFor(d, r.machine, machinesOf(w.replicas))
}

func (w *world) cutFromEverything(r *replica, d time.Duration) {
	w.cutFor(d, r.machine, w.net.machines)
}

// cutFromProxies leaves a replica only the machines of other replicas.
func (w *world) cutFromProxies(r *replica, d time.Duration) {
	w.cutFor(d, r.machine, slices.DeleteFunc(slices.Clone(w.net.machines), func(m *machine) bool { return m.hasReplica }))
}

// otherThan returns a running replica that is not r, or r if there is none.
func (w *world) otherThan(r *replica) *replica {
	others := w.replicasWhere(func(other *replica) bool { return other != r && other.up })
	if len(others) == 0 {
		return r
	}
	return pick(w.dice, others...)
}

func (w *world) cutFromOneReplica(r *replica, d time.Duration) {
	w.cutFor(d, r.machine, []*machine{w.otherThan(r).machine})
}

// hangUpOnOne has one replica think again and again that r has died.
func (w *world) hangUpOnOne(r *replica, d time.Duration) {
	to := w.otherThan(r)
	w.repeat(d, func() time.Duration {
		r.hangUpOn(to)
		return w.upTo(400 * ms)
	})
}

func (w *world) hangUpOnAll(r *replica, _ time.Duration) { r.closePeerConnections() }

func (w *world) slowAllLinks(_ *replica, d time.Duration) {
	lag := pick(w.dice, 20*ms, 100*ms, 200*ms)
	for _, r := range w.replicas {
		w.lengthen(&r.uplink.lag, lag, d)
	}
}

func (w *world) slowAllDisks(_ *replica, d time.Duration) {
	slowness := pick(w.dice, 30*ms, 100*ms, 300*ms)
	for _, r := range w.replicas {
		w.lengthen(&r.disk.logSlowness, slowness, d)
	}
}

// hangProxy strikes the first proxy, as does cutOffProxy. A liveness seed has another for clients to turn to.
func (w *world) hangProxy(_ *replica, d time.Duration) { w.proxies[0].pause(atOnce, d) }

func (w *world) cutOffProxy(_ *replica, d time.Duration) {
	if p := w.proxies[0]; p.host == nil {
		w.cutFor(d, p.machine, pick(w.dice, machinesOf(w.replicas), w.net.machines))
	}
}
