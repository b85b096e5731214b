package sim

import (
	"cmp"
	"slices"

	"github.com/tallowmere/bastion/internal/pb"
)

// A way is one direction between two machines.
type way struct{ from, to *machine }

func (w *world) block(ways []way, by int) {
	for _, way := range ways {
		w.net.cuts[way.from.id][way.to.id] += by
	}
}

func (w *world) cut(ways []way) {
	w.count("partition")
	w.block(ways, 1)
	w.undo(func() {
		w.note("a partition heals")
		w.block(ways, -1)
	})
}

// across returns the ways out of side to the rest of all, or the ways in, or both.
func (w *world) across(side, all []*machine) []way {
	var ways []way
	direction := pick(w.dice, "out", "in", "both", "both")
	for _, in := range side {
		w.note("%s is on the side that is blocked: %s", in.name, direction)
		for _, out := range all {
			if slices.Contains(side, out) {
				continue
			}
			if direction != "in" {
				ways = append(ways, way{in, out})
			}
			if direction != "out" {
				ways = append(ways, way{out, in})
			}
		}
	}
	return ways
}

// split divides all machines, so that an old master may keep proxies and clients.
func (w *world) split() []way {
	side := []*machine{w.victim().machine}
	for _, m := range w.net.machines {
		if m != side[0] && w.chance(0.4) && (!m.hasReplica || w.chance(0.5)) {
			side = append(side, m)
		}
	}
	return w.across(side, w.net.machines)
}

func (w *world) partition() { w.cut(w.split()) }

// cutOffMaster parts a replica or two from the others, but not from the proxies.
func (w *world) cutOffMaster() {
	w.cut(w.apart(slices.Compact([]*replica{w.victim(), w.victim()})...))
}

// apart returns ways between some replicas and the others.
func (w *world) apart(replicas ...*replica) []way {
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
func (w *world) cutOffLongestLease() {
	r := slices.MaxFunc(w.replicas, func(a, b *replica) int { return cmp.Compare(a.timing.election, b.timing.election) })
	w.handOverTo(r.member)
	w.follow(w.upTo(500*ms), func() {
		if w.chance(0.5) {
			w.handOver()
		}
		w.follow(w.upTo(2*w.settings.latency), func() {
			w.cut(w.apart(r))
		})
	})
}

func (w *world) cutOffClient() { w.cut(w.across([]*machine{w.someClient().machine}, w.net.machines)) }

// cutLinks blocks ways one by one, and frees them in another order.
func (w *world) cutLinks() {
	for range 1 + w.rand.IntN(10) {
		from, to := pick(w.dice, w.victim().machine, pick(w.dice, w.net.machines...)), pick(w.dice, w.net.machines...)
		if w.chance(0.5) {
			from, to = to, from
		}
		if from != to {
			w.note("%s cannot reach %s", from.name, to.name)
			w.cut([]way{{from, to}})
		}
	}
}

func (w *world) flap() {
	w.count("flapping partition")
	ways, period, by, over := w.split(), pick(w.dice, 30*ms, 150*ms, 400*ms), 1, false
	w.undo(func() { over = true })
	var flip func()
	flip = func() {
		if over && by > 0 {
			return
		}
		w.block(ways, by)
		by = -by
		w.after(w.about(period), flip)
	}
	flip()
}

func (w *world) spoilWeather() {
	w.count("delay, loss and duplication")
	w.net.weather = weather{pick(w.dice, 0.02, 0.1, 0.3), pick(w.dice, 20*ms, 200*ms, 800*ms)}
	w.note("weather: %+v", w.net.weather)
	w.undo(func() { w.net.weather = weather{} })
}

// intercept may break a connection just as an invalidation is on its way by it (C5),
// and have a proxy offer old acknowledgements in its place (C7).
func (w *world) intercept(f *pb.Fanout) {
	c := w.ledger.owners[f.Sessions[0]]
	if w.settings.sheltered || w.now >= w.settings.storm || c == nil || !w.chance(w.settings.provocable/4) {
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
func (w *world) breakConnection() {
	if p := w.someProxy(); len(p.ends) > 0 {
		w.count("broken connection")
		e := pick(w.dice, p.ends...)
		pick(w.dice, e, e.peer).reset()
	}
}
