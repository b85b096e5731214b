package sim

import (
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/core/consensus"
)

// mistakes are what a careless operator does. Some are undone during the storm, and
// the rest last until status reports them in the calm.
type mistakes struct {
	*simulation
	world     *world
	victims   *victimPicker
	operator  *operator
	disks     *diskFaults
	processes *processFaults
}

func (f *mistakes) all() []fault {
	return []fault{
		{"replacement", f.replaceMember},
		{"replacement", f.replaceMember},
		{"shrinking", f.operator.shrink},
		{"name reused", f.reuseName},
		{"removed replica started", f.startRemoved},
		{"directory copied", f.copyDirectory},
		{"copy takes over", f.splitAroundCopy},
		{"copy takes over", f.splitAroundCopy},
		{"directories swapped", f.swapDirectories},
		{"init run again", f.prepareAgain},
		{"change rolled back", f.rollBackChange},
		{"change rolled back", f.rollBackChange},
		{"disks rolled back together", f.disks.rollBackToAMoment},
	}
}

func (f *mistakes) drawMistakes() []fault {
	drawn := append(mix(f.rng, 1+f.rand.IntN(4), f.all()), fault{"strays stopped", f.stopStray})
	if f.world.settings.founders < f.world.settings.replicas {
		drawn = append(drawn, fault{"disks rolled back together", f.disks.rollBackToAMoment})
	}
	if f.world.settings.stepwise {
		drawn = append(drawn, fault{"replacement", f.replaceMember}, fault{"change rolled back", f.rollBackChange})
	}
	if f.world.settings.neighbour != noNeighbour {
		drawn = append(drawn, fault{"cells confused", f.confuseCells}, fault{"cells confused", f.confuseCells})
	}
	return drawn
}

// sometimesUndo ends a mistake after an outage, or leaves it for the calm.
func (w *world) sometimesUndo(heal func()) {
	if w.chance(0.7) {
		w.undo(heal)
	}
}

// changeMembers takes the next step of a replacement, or of growing back to the cell's size.
func (o *operator) changeMembers() {
	n, size := len(o.world.memberHistory.members), o.world.settings.replicas
	removesFirst := n == size && o.world.settings.stepwise && o.world.fewestVoters() < size && o.chance(0.5)
	if n <= size && !removesFirst {
		o.addMember()
	} else {
		o.removeMember()
	}
}

func (f *mistakes) replaceMember() {
	f.count("replacement")
	f.operator.changeMembers()
	f.follow(f.upTo(500*ms), f.operator.changeMembers)
}

// reuseName replaces a member that is cut off, and so never hears of it, and adds another of its name in some voter's place.
func (f *mistakes) reuseName() {
	r := f.world.someReplica()
	f.count("name reused")
	f.world.cut(f.world.isolate(r))
	f.operator.addMember()
	f.follow(f.about(300*ms), func() {
		f.operator.remove(r.member)
		f.follow(f.about(200*ms), f.replaceMember)
	})
}

// isolate returns the ways in both directions between some replicas and the others.
func (w *world) isolate(side ...*replica) []netPath {
	var paths []netPath
	for _, in := range side {
		for _, out := range w.replicas {
			if !slices.Contains(side, out) {
				paths = append(paths, netPath{in.machine, out.machine}, netPath{out.machine, in.machine})
			}
		}
	}
	return paths
}

// startRemoved starts a directory that is no member's any more, as it is or as it once was, perhaps at its old address.
func (f *mistakes) startRemoved() {
	removed := f.world.replicasWhere(func(r *replica) bool {
		return f.world.memberHistory.used[r.disk.id] && r.disk.id != f.world.memberHistory.members.find(r.member).ID
	})
	if len(removed) == 0 {
		f.reuseName()
		return
	}
	r := pick(f.rng, removed...)
	if r.disk.bad && !f.world.allowsImage(r, r.disk.image) {
		return
	}
	f.count("removed replica started")
	f.reach(RemovedStarted)
	r.crash(false)
	r.inUse = true
	if r.start(); f.chance(0.5) {
		f.world.divert(r.member, r)
	}
}

// divert makes a member's address lead to another replica, at least for a while.
func (w *world) divert(member string, to *replica) {
	was := w.addresses[member]
	if was == nil {
		return
	}
	w.point(member, to)
	w.sometimesUndo(func() {
		if w.addresses[member] == to {
			w.point(member, was)
		}
	})
}

// stopStray makes room for further mistakes.
func (f *mistakes) stopStray() {
	for _, r := range f.world.strays() {
		if r.world == f.world && r.disk.bad && f.world.addresses[r.member] != r || !f.world.memberHistory.members.has(r.member) && f.chance(0.5) {
			r.retire()
		}
	}
}

// startCopy starts a copy of a directory, as it is or was, on another machine. It returns nil if that is not allowed for.
func (f *mistakes) startCopy(original *replica) *replica {
	if original.disk.reinitialized {
		return nil
	}
	copied := original.disk.image
	if backups := original.disk.backups; len(backups) > 0 && f.chance(0.3) {
		copied = pick(f.rng, backups...)
	}
	duplicate := f.operator.spareDirectory(original.member)
	if duplicate == nil || duplicate == original || !f.world.allowsImage(duplicate, copied) {
		return nil
	}
	f.count("directory copied")
	duplicate.insert(copied)
	duplicate.location = f.world
	duplicate.start()
	return duplicate
}

func (f *mistakes) copyDirectory() {
	original := f.victims.victim()
	duplicate := f.startCopy(original)
	if duplicate == nil {
		return
	}
	if f.chance(0.7) {
		f.world.divert(original.member, duplicate)
	}
	f.world.sometimesUndo(func() { f.keepOne(original, duplicate) })
}

// keepOne stops whichever of two runs of a member is not at its address.
func (f *mistakes) keepOne(a, b *replica) {
	switch f.world.addresses[a.member] {
	case a:
		b.retire()
	case b:
		a.retire()
	}
}

// splitAroundCopy is the hard case of a copy. It takes the original's place while that
// is cut off. Then the address returns, and each of the two has half of the other voters.
func (f *mistakes) splitAroundCopy() {
	voters := f.world.shuffledVoters()
	if len(voters) < 3 {
		return
	}
	if f.chance(0.3) {
		f.operator.vouchFor(voters[0])
	}
	original, duplicate := voters[0], f.startCopy(voters[0])
	if duplicate == nil {
		return
	}
	alone := f.world.isolate(original)
	f.block(alone, 1)
	f.world.point(original.member, duplicate)
	f.follow(f.upTo(2*f.world.settings.timing.election+50*f.world.settings.latency), func() {
		f.block(alone, -1)
		f.world.point(original.member, original)
		f.world.cut(f.world.isolate(voters[:len(voters)/2+1]...))
		f.world.sometimesUndo(func() { f.keepOne(original, duplicate) })
	})
}

// swapDirectories starts two members each on the other's machine. A directory is
// labelled with its member's name and starts under no other, so each has the wrong address.
func (f *mistakes) swapDirectories() {
	voters := f.world.shuffledVoters()
	if len(voters) < 2 {
		return
	}
	f.count("directories swapped")
	f.reach(DirectoriesSwapped)
	a, b := voters[0], voters[1]
	f.world.restart(a, false)
	f.world.restart(b, false)
	f.world.divert(a.member, b)
	f.world.divert(b.member, a)
}

// prepareAgain wipes a member and runs init on it, as a script that sets up a machine might.
func (f *mistakes) prepareAgain() {
	r := f.victims.victim()
	var founders []string
	for _, a := range f.world.listFor(r.member) {
		founders = append(founders, a.Name)
	}
	if len(founders) == 1 {
		return // that would be a cell of its own
	}
	prepared := f.world.prepare(r.member, founders, f.world.firstStore())
	prepared.reinitialized = true
	if !f.disks.replaceDisk(r, func(image) image { return prepared }) {
		return
	}
	f.reach(PreparedAgain)
	r.start()
	f.world.sometimesUndo(func() {
		if r.disk.reinitialized && r.inUse {
			f.operator.startEmpty(r)
		}
	})
}

// rollBackChange is the hard case of a change of membership. One voter hears
// nothing of it, and another only the beginning. Then other disks go back to before it.
func (f *mistakes) rollBackChange() {
	if members := f.world.memberHistory.members; len(members.learners()) == 0 && !f.world.promotesOne(members) {
		f.operator.addMember() // the change that matters comes after this one
		f.follow(f.about(300*ms), f.rollBackNextChange)
		return
	}
	f.rollBackNextChange()
}

func (f *mistakes) rollBackNextChange() {
	voters, before := f.world.shuffledVoters(), f.disks.backUp()
	if len(voters) < 2 {
		f.operator.changeMembers()
		return
	}
	f.count("change rolled back")
	if f.chance(0.5) {
		f.world.cut(f.world.isolate(voters[0]))
	}
	f.operator.changeMembers()
	f.follow(f.upTo(pick(f.rng, 4*(f.world.settings.latency+f.world.settings.sync), 500*ms)), func() {
		f.world.cut(f.world.apart(voters[1]))
		f.follow(f.upTo(200*ms), func() {
			f.disks.rollBackTogether(before, voters[2:])
			if f.chance(0.5) {
				f.processes.cutPower()
			}
		})
	})
}

const sleptThroughGrowth = "master paused while the cell grew"

// sleepThroughGrowth pauses a master of three while the cell grows. As it wakes,
// the other two go back to when it fell asleep, and can reach only it.
func (f *mistakes) sleepThroughGrowth(sleeper *replica, then diskImages) {
	const sleep = 3 * time.Second
	f.count(sleptThroughGrowth)
	sleeper.pause(atOnce, sleep)
	var deaf []netPath            // or it would wake to news of a later term
	for id := range maxMachines { // some of which are yet to be added
		deaf = append(deaf, netPath{&machine{id: id}, sleeper.machine})
	}
	f.block(deaf, 1)
	f.follow(sleep-f.upTo(20*ms), func() {
		f.block(deaf, -1)
		others := slices.DeleteFunc(f.world.shuffledVoters(), func(r *replica) bool { return r == sleeper })
		f.world.cut(f.world.isolate(append(f.disks.rollBackTogether(then, others), sleeper)...))
	})
}

// rollBackToAMoment takes disks back together, often to when the cell was young, and leaves them by themselves.
func (f *diskFaults) rollBackToAMoment() {
	then := pick(f.rng, f.savedImages[:1+f.rand.IntN(len(f.savedImages))]...)
	corrupted := f.rollBackTogether(then, f.world.shuffledVoters())
	if len(corrupted) == 0 {
		return
	}
	isCorrupted := func(m consensus.Member) bool {
		return slices.ContainsFunc(corrupted, func(r *replica) bool { return r.disk.id == m.ID })
	}
	if early := membership(corrupted[0].disk.store.at.Members()); early.count(isCorrupted) >= early.majority() {
		f.reach(BackToSmallerCell)
	}
	f.world.cut(f.world.isolate(corrupted...))
}
