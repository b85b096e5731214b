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

// replicaFaults are those that a session should live through.
var replicaFaults = []fault{
	{"replica crash", (*world).crashReplica},
	{"replica pause", (*world).pauseReplica},
	{"replica pause", (*world).pauseReplica},
	{"power loss", (*world).cutPower},
	{"bad disk", (*world).spoilDisk},
	{"bad disk", (*world).spoilDisk},
	{"failed sync", (*world).failSync},
	{"slow disk", (*world).slowDisk},
	{"hung disk", (*world).hangDisk},
	{"master cut off", (*world).cutOffMaster},
	{"master cut off", (*world).cutOffMaster},
	{"handover", (*world).handOver},
	{"membership", (*world).changeMembers},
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
	{"proxy crash", (*world).crashProxy},
	{"proxy pause", (*world).pauseProxy},
	{"proxy replay", (*world).replay},
	{"proxy full", (*world).fillProxy},
	{"client crash", func(w *world) { w.someClient().exit(w.chance(0.5)) }},
	{"client close", (*world).closeClient},
	{"client pause", func(w *world) { w.pause(&w.someClient().process) }},
	{"client cut off", (*world).cutOffClient},
	{"client deaf", func(w *world) { w.someClient().deafTill = w.now + w.outage() }},
	{"client flood", func(w *world) { c := w.someClient(); c.act(c.flood) }},
}...)

// storm strikes with this seed's own mix of faults.
func (w *world) storm() {
	from := allFaults
	if w.settings.sheltered {
		from = replicaFaults
	}
	faults := mix(w.dice, 2+w.rand.IntN(8), from)
	w.pass(w.upTo(1500 * ms))
	for w.now < w.settings.storm {
		w.backUp()
		f := pick(w.dice, faults...)
		w.note("FAULT %s", f.name)
		w.Faults[f.name]++
		f.strike(w)
		// Faults that come on each other's heels find the narrow windows.
		w.pass(w.upTo(pick(w.dice, 20*w.settings.latency, 2*w.settings.gap, 2*w.settings.gap)))
	}
}

func (w *world) outage() time.Duration { return w.upTo(w.settings.outage) }

// undo ends a fault after an outage.
func (w *world) undo(heal func()) {
	w.unhealed++
	w.after(w.outage(), func() {
		w.unhealed--
		heal()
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

// victim is the master as often as not.
func (w *world) victim() *replica {
	if m := w.master(); m != nil && w.chance(0.5) {
		return m
	}
	return pick(w.dice, w.replicas...)
}

func (w *world) someClient() *client { return pick(w.dice, w.clients...) }
func (w *world) someProxy() *proxy   { return pick(w.dice, w.proxies...) }

func (w *world) restart(r *replica, powerCut bool) {
	if r.up {
		r.crash(powerCut)
		w.undo(r.start)
	}
}

func (w *world) crashReplica() { w.restart(w.victim(), w.chance(0.5)) }

func (w *world) cutPower() {
	for _, r := range w.replicas {
		w.restart(r, true)
	}
}

// failSync stops a replica in the middle of a sync, as a disk's error does.
func (w *world) failSync() {
	r := w.victim()
	r.disk.logHungTill = w.now + 200*ms
	w.unhealed++
	w.after(w.upTo(200*ms), func() {
		w.unhealed--
		w.restart(r, false)
	})
}

func (w *world) slowDisk() {
	d := &w.victim().disk
	d.slowness = w.outage() / 4
	w.undo(func() { d.slowness = 0 })
}

func (w *world) hangDisk() {
	d, till := &w.victim().disk, w.now+w.outage()
	if w.chance(0.8) {
		d.logHungTill = till
	}
	if w.chance(0.5) {
		d.storeHungTill = till
	}
}

func (w *world) backUp() {
	d := &pick(w.dice, w.replicas...).disk
	d.backups = append(d.backups, d.image)
}

// spoilDisk keeps to the rejoin rule's one assumption: a minority of bad disks.
func (w *world) spoilDisk() {
	r, bad := w.victim(), 1
	for _, other := range w.replicas {
		if other != r && other.disk.bad {
			bad++
		}
	}
	if bad > (w.settings.replicas-1)/2 || len(r.disk.backups) == 0 || r.boot == 0 {
		return
	}
	w.restart(r, true)
	d := &r.disk
	old := pick(w.dice, pick(w.dice, d.backups...), d.backups[len(d.backups)-1])
	switch w.rand.IntN(8) {
	case 0:
		d.image = image{}
	case 1:
		d.image = image{damaged: true}
	case 2:
		d.log = old.log
	case 3:
		d.store = old.store
	case 4: // a disk that lied about its last syncs
		d.log.entries = d.log.entries[:max(0, len(d.log.entries)-1-w.rand.IntN(8))]
	default:
		d.image = old
	}
	d.bad = true
	w.note("the disk of %s now has a store at %d and a log from %d to %d", r.name, d.store.at.Index, d.log.base, d.log.last())
	if w.chance(0.3) {
		r.start()
	}
}

func (w *world) pause(p *process) { p.pause(pick(w.dice, atOnce, afterClock, beforeSend), w.outage()) }

func (w *world) pauseReplica() { w.pause(&w.victim().process) }

func (w *world) pauseProxy() { w.pause(&w.someProxy().process) }

func (w *world) crashProxy() {
	if p := w.someProxy(); p.host == nil {
		p.crash(w.chance(0.5))
		w.undo(p.start)
	}
}

// replay has a proxy repeat itself for a while, so as to meet the changes that come.
func (w *world) replay() {
	p := w.someProxy()
	for range 4 {
		w.undo(func() { p.post(p.replay) })
	}
}

func (w *world) fillProxy() { w.someProxy().refusingTill = w.now + w.outage() }

func (w *world) closeClient() {
	c := w.someClient()
	c.act(func(now clock.Instant) { c.session.Close(now, func() { w.reach(Closed) }) })
}
