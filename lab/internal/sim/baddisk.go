package sim

import "slices"

func (w *world) failSync() { w.victim().disk.failing = true }

func (w *world) slowDisk() {
	w.count("slow disk")
	d := &w.victim().disk
	d.slowness = w.outage() / 4
	w.undo(func() { d.slowness = 0 })
}

func (w *world) hangDisk() {
	w.count("hung disk")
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

func (w *world) spoilDisk() { w.spoil(w.victim()) }

// staleMajority is the hard case of P7. A minority falls behind; then one more
// replica forgets what it has had since, and can reach only those.
func (w *world) staleMajority() {
	replicas, minority := slices.Clone(w.replicas[:w.settings.replicas]), w.settings.replicas/2
	w.rand.Shuffle(len(replicas), func(i, j int) { replicas[i], replicas[j] = replicas[j], replicas[i] })
	behind, forgetful, current := w.apart(replicas[:minority]...), replicas[minority], replicas[minority+1:]
	forgetful.disk.backups = append(forgetful.disk.backups, forgetful.disk.image)
	w.block(behind, 1)
	w.undo(func() {
		w.block(behind, -1)
		w.cut(w.apart(current...))
		w.spoil(forgetful)
		forgetful.start()
	})
}

// spoil keeps to the rejoin rule's one assumption: a minority of bad disks.
func (w *world) spoil(r *replica) {
	bad := 1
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
	w.count("bad disk")
	w.note("the disk of %s now has a store at %d and a log from %d to %d", r.name, d.store.at.Index, d.log.base, d.log.last())
	if w.chance(0.3) {
		r.start()
	}
}
