package sim

import (
	"cmp"
	"slices"

	"github.com/tallowmere/bastion/internal/pb"
)

// A netPath is one direction between two machines.
type netPath struct{ from, to *machine }

func (u *simulation) block(paths []netPath, by int) {
	for _, netPath := range paths {
		u.net.cuts[netPath.from.id][netPath.to.id] += by
	}
	for _, w := range u.worlds {
		w.noteIsolation()
	}
}

func (w *world) cut(paths []netPath) {
	w.count("partition")
	w.block(paths, 1)
	w.undo(func() {
		w.note("a partition heals")
		w.block(paths, -1)
	})
}

// across returns the ways out of side to the rest of all, or the ways in, or both.
func (u *simulation) across(side, all []*machine) []netPath {
	var paths []netPath
	direction := pick(u.rng, "out", "in", "both", "both")
	for _, in := range side {
		u.note("%s is on the side that is blocked: %s", in.name, direction)
		for _, out := range all {
			if slices.Contains(side, out) {
				continue
			}
			if direction != "in" {
				paths = append(paths, netPath{in, out})
			}
			if direction != "out" {
				paths = append(paths, netPath{out, in})
			}
		}
	}
	return paths
}

// networkFaults partition the network, slow it and break its connections.
type networkFaults struct {
	*simulation
	world   *world
	victims *victimPicker
}

// split divides all machines, so that an old master may keep proxies and clients.
func (f *networkFaults) split() []netPath {
	side := []*machine{f.victims.victim().machine}
	for _, m := range f.net.machines {
		if m != side[0] && f.chance(0.4) && (!m.hasReplica || f.chance(0.5)) {
			side = append(side, m)
		}
	}
	return f.across(side, f.net.machines)
}

func (f *networkFaults) partition() { f.world.cut(f.split()) }

// cutOffMaster parts a replica or two from the others, but not from the proxies.
func (f *networkFaults) cutOffMaster() {
	f.world.cut(f.world.apart(slices.Compact([]*replica{f.victims.victim(), f.victims.victim()})...))
}

// apart returns ways between some replicas and the others.
func (w *world) apart(replicas ...*replica) []netPath {
	return w.across(machinesOf(replicas), machinesOf(w.replicas))
}

func machinesOf(replicas []*replica) []*machine {
	var machines []*machine
	for _, r := range replicas {
		machines = append(machines, r.machine)
	}
	return machines
}

// cutOffLongestLease is the hard case of L1: the master's lease outlasts the
// others' election timeouts. Such a replica seldom wins an election by itself.
func (f *networkFaults) cutOffLongestLease() {
	r := slices.MaxFunc(f.world.replicas, func(a, b *replica) int { return cmp.Compare(a.timing.election, b.timing.election) })
	f.world.handOverTo(r.member)
	f.follow(f.upTo(500*ms), func() {
		if f.chance(0.5) {
			f.world.handOver()
		}
		f.follow(f.upTo(2*f.world.settings.latency), func() {
			f.world.cut(f.world.apart(r))
		})
	})
}

func (f *networkFaults) cutOffClient() {
	f.world.cut(f.across([]*machine{f.world.someClient().machine}, f.net.machines))
}

// cutLinks blocks ways one by one, and frees them in another order.
func (f *networkFaults) cutLinks() {
	for range 1 + f.rand.IntN(10) {
		from, to := pick(f.rng, f.victims.victim().machine, pick(f.rng, f.net.machines...)), pick(f.rng, f.net.machines...)
		if f.chance(0.5) {
			from, to = to, from
		}
		if from != to {
			f.note("%s cannot reach %s", from.name, to.name)
			f.world.cut([]netPath{{from, to}})
		}
	}
}

func (f *networkFaults) flap() {
	f.count("flapping partition")
	paths, period, by, over := f.split(), pick(f.rng, 30*ms, 150*ms, 400*ms), 1, false
	f.world.undo(func() { over = true })
	var flip func()
	flip = func() {
		if over && by > 0 {
			return
		}
		f.block(paths, by)
		by = -by
		f.after(f.about(period), flip)
	}
	flip()
}

func (f *networkFaults) impair() {
	f.count("delay, loss and duplication")
	f.net.impairment = impairment{pick(f.rng, 0.02, 0.1, 0.3), pick(f.rng, 20*ms, 200*ms, 800*ms)}
	f.note("impairment: %+v", f.net.impairment)
	f.world.undo(func() { f.net.impairment = impairment{} })
}

// intercept may break a connection just as an invalidation is on its way by it (C5),
// and have a proxy offer old acknowledgements in its place (C7).
func (w *world) intercept(f *pb.Fanout) {
	var c *client
	if f.Wide != nil {
		c = pick(w.rng, w.clients...)
	} else {
		c = w.ledger.owners[f.Sessions[0]]
	}
	if w.settings.replicaFaultsOnly || w.now >= w.settings.storm || c == nil || !w.chance(w.settings.targetedFaultChance/4) {
		return
	}
	w.after(0, func() {
		if c.up && c.conn != nil {
			w.count("broken connection")
			c.conn.reset()
		}
		p := w.someProxy()
		p.post(p.replayAcks)
	})
}

// breakConnection resets one end. The other finds out when it next sends.
func (f *networkFaults) breakConnection() {
	if p := f.world.someProxy(); len(p.ends) > 0 {
		f.count("broken connection")
		e := pick(f.rng, p.ends...)
		pick(f.rng, e, e.peer).reset()
	}
}
