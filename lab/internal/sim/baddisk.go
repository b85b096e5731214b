package sim

import "github.com/tallowmere/bastion/internal/consensus"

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

// A moment is what every directory held at one time.
type moment map[*replica]image

// backUp remembers what each disk holds, for rolling back to.
func (w *world) backUp() moment {
	now := moment{}
	for _, r := range w.replicas {
		if r.inUse && !r.disk.spurious {
			now[r], r.disk.backups = r.disk.image, append(r.disk.backups, r.disk.image)
		}
	}
	w.moments = append(w.moments, now)
	return now
}

func (w *world) spoilDisk() { w.spoil(w.victim()) }

// shuffledVoters returns the replicas at the voters' addresses, in a random order.
func (w *world) shuffledVoters() []*replica {
	voters := w.replicasWhere(func(r *replica) bool {
		return w.addresses[r.member] == r && w.roll.members.count(func(m consensus.Member) bool { return m.Name == r.member }) > 0
	})
	w.rand.Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
	return voters
}

// staleMajority is the hard case of P7. A minority falls behind; then one more
// replica forgets what it has had since, and can reach only those.
func (w *world) staleMajority() {
	replicas := w.shuffledVoters()
	if len(replicas) == 0 {
		return
	}
	minority := len(replicas) / 2
	behind, forgetful, current := w.apart(replicas[:minority]...), replicas[minority], replicas[minority+1:]
	w.block(behind, 1)
	w.undo(func() {
		w.block(behind, -1)
		w.cut(w.apart(current...))
		w.spoil(forgetful)
		forgetful.start()
	})
}

// spoil makes a disk forget something, if one more bad disk is allowed for.
func (w *world) spoil(r *replica) {
	d := &r.disk
	if len(d.backups) == 0 || d.spurious {
		return
	}
	old, how := pick(w.dice, pick(w.dice, d.backups...), d.backups[len(d.backups)-1]), w.rand.IntN(8)
	spoiled := w.replaceDisk(r, func(held image) image {
		switch how {
		case 0:
			return image{}
		case 1:
			return image{damaged: true}
		case 2:
			held.log = old.log
		case 3:
			held.store = old.store
		case 4: // a disk that lied about its last syncs
			held.log.entries = held.log.entries[:max(0, len(held.log.entries)-1-w.rand.IntN(8))]
		default:
			return old
		}
		return held
	})
	if spoiled && w.chance(0.3) {
		r.start()
	}
}

// replaceDisk stops a replica and changes what its disk holds, to start it again
// later. It reports false, and leaves the disk alone, if that would make too many bad.
func (w *world) replaceDisk(r *replica, change func(held image) image) bool {
	if !w.allowsImage(r, change(r.disk.image)) {
		return false
	}
	r.crash(w.chance(0.5)) // which may save some more
	w.undo(r.start)
	changed := change(r.disk.image)
	if !w.allowsImage(r, changed) {
		return false
	}
	r.insert(changed)
	w.count("bad disk")
	return true
}

// insert gives a stopped replica another disk, which may lack what its member has said, and puts it in use.
func (r *replica) insert(i image) {
	r.disk.image, r.disk.bad, r.inUse = i, true, true
	r.identify()
	r.note("the disk of %s now has a store at %d and a log from %d to %d", r.name, i.store.at.Index, i.log.base, i.log.last())
	if voters := r.roll.members; voters.majority() > 1 && voters.count(r.isBad) == voters.majority()-1 {
		r.reach(MostBadDisks)
	}
}

// rollBackTogether takes as many disks back to one moment as are allowed for, and returns their replicas.
func (w *world) rollBackTogether(then moment, replicas []*replica) (spoiled []*replica) {
	for _, r := range replicas {
		old, existed := then[r]
		if existed && w.replaceDisk(r, func(image) image { return old }) {
			spoiled = append(spoiled, r)
			r.start()
		}
	}
	return spoiled
}
