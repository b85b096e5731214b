package sim

import "github.com/tallowmere/bastion/internal/core/consensus"

// diskFaults make disks slow, make their syncs fail, and make them lose data.
type diskFaults struct {
	*simulation
	world   *world
	victims *victimPicker

	savedImages []diskImages // to which disks can be rolled back together, oldest first
}

func (f *diskFaults) failSync() { f.victims.victim().disk.failing = true }

func (f *diskFaults) slowDisk() {
	f.count("slow disk")
	d := &f.victims.victim().disk
	d.slowness = f.world.outage() / 4
	f.world.undo(func() { d.slowness = 0 })
}

func (f *diskFaults) hangDisk() {
	f.count("hung disk")
	d, till := &f.victims.victim().disk, f.now+f.world.outage()
	if f.chance(0.8) {
		d.logHungTill = till
	}
	if f.chance(0.5) {
		d.storeHungTill = till
	}
}

// diskImages are what every directory held at one time.
type diskImages map[*replica]image

// backUp remembers what each disk holds, for rolling back to.
func (f *diskFaults) backUp() diskImages {
	now := diskImages{}
	for _, r := range f.world.replicas {
		if r.inUse && !r.disk.reinitialized {
			now[r], r.disk.backups = r.disk.image, append(r.disk.backups, r.disk.image)
		}
	}
	f.savedImages = append(f.savedImages, now)
	return now
}

func (f *diskFaults) corruptDisk() { f.corrupt(f.victims.victim()) }

// shuffledVoters returns the replicas at the voters' addresses, in a random order.
func (w *world) shuffledVoters() []*replica {
	voters := w.replicasWhere(func(r *replica) bool {
		return w.addresses[r.member] == r && w.memberHistory.members.count(func(m consensus.Member) bool { return m.Name == r.member }) > 0
	})
	w.rand.Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
	return voters
}

// staleMajority is the hard case of P7. A minority falls behind; then one more
// replica forgets what it has had since, and can reach only those.
func (f *diskFaults) staleMajority() {
	replicas := f.world.shuffledVoters()
	if len(replicas) == 0 {
		return
	}
	minority := len(replicas) / 2
	behind, forgetful, current := f.world.apart(replicas[:minority]...), replicas[minority], replicas[minority+1:]
	f.block(behind, 1)
	f.world.undo(func() {
		f.block(behind, -1)
		f.world.cut(f.world.apart(current...))
		f.corrupt(forgetful)
		forgetful.start()
	})
}

// corrupt makes a disk forget something, if one more bad disk is allowed for.
func (f *diskFaults) corrupt(r *replica) {
	d := &r.disk
	if len(d.backups) == 0 || d.reinitialized {
		return
	}
	old, how := pick(f.rng, pick(f.rng, d.backups...), d.backups[len(d.backups)-1]), f.rand.IntN(8)
	corrupted := f.replaceDisk(r, func(held image) image {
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
			held.log.entries = held.log.entries[:max(0, len(held.log.entries)-1-f.rand.IntN(8))]
		default:
			return old
		}
		return held
	})
	if corrupted && f.chance(0.3) {
		r.start()
	}
}

// replaceDisk stops a replica and changes what its disk holds, to start it again
// later. It reports false, and leaves the disk alone, if that would make too many bad.
func (f *diskFaults) replaceDisk(r *replica, change func(held image) image) bool {
	if !f.world.allowsImage(r, change(r.disk.image)) {
		return false
	}
	r.crash(f.chance(0.5)) // which may save some more
	f.world.undo(r.start)
	changed := change(r.disk.image)
	if !f.world.allowsImage(r, changed) {
		return false
	}
	r.insert(changed)
	f.count("bad disk")
	return true
}

// insert gives a stopped replica another disk, which may lack what its member has said, and puts it in use.
func (r *replica) insert(i image) {
	r.disk.image, r.disk.bad, r.inUse = i, true, true
	r.identify()
	r.note("the disk of %s now has a store at %d and a log from %d to %d", r.name, i.store.at.Index, i.log.base, i.log.last())
	if voters := r.memberHistory.members; voters.majority() > 1 && voters.count(r.isBad) == voters.majority()-1 {
		r.reach(MostBadDisks)
	}
}

// rollBackTogether takes as many disks back to one moment as are allowed for, and returns their replicas.
func (f *diskFaults) rollBackTogether(then diskImages, replicas []*replica) (corrupted []*replica) {
	for _, r := range replicas {
		old, existed := then[r]
		if existed && f.replaceDisk(r, func(image) image { return old }) {
			corrupted = append(corrupted, r)
			r.start()
		}
	}
	return corrupted
}
