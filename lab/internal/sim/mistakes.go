package sim

import (
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/consensus"
)

// mistakes are what a careless operator does. Some he undoes, and the rest
// last until status tells him of them in the calm.
var mistakes = []fault{
	{"replacement", (*world).replaceMember},
	{"replacement", (*world).replaceMember},
	{"name reused", (*world).reuseName},
	{"removed replica started", (*world).startRemoved},
	{"directory copied", (*world).copyDirectory},
	{"copy takes over", (*world).splitAroundCopy},
	{"copy takes over", (*world).splitAroundCopy},
	{"directories swapped", (*world).swapDirectories},
	{"init run again", (*world).prepareAgain},
	{"change rolled back", (*world).rollBackChange},
	{"change rolled back", (*world).rollBackChange},
	{"disks rolled back together", (*world).rollBackToAMoment},
}

func (w *world) drawMistakes() []fault {
	drawn := append(mix(w.dice, 1+w.rand.IntN(4), mistakes), fault{"strays stopped", (*world).stopStray})
	if w.settings.founders < w.settings.replicas {
		drawn = append(drawn, fault{"disks rolled back together", (*world).rollBackToAMoment})
	}
	if w.settings.neighbour != noNeighbour {
		drawn = append(drawn, fault{"cells confused", (*world).confuseCells}, fault{"cells confused", (*world).confuseCells})
	}
	return drawn
}

// sometimesUndo ends a mistake after an outage, or leaves it for the calm.
func (w *world) sometimesUndo(heal func()) {
	if w.chance(0.7) {
		w.undo(heal)
	}
}

// changeMembers takes the next step of a replacement, which may add first or remove first.
func (w *world) changeMembers() {
	if n := len(w.roll.members); n < w.settings.replicas || n == w.settings.replicas && w.chance(0.5) {
		w.addMember()
	} else {
		w.removeMember()
	}
}

func (w *world) replaceMember() {
	w.count("replacement")
	w.changeMembers()
	w.follow(w.upTo(500*ms), w.changeMembers)
}

// reuseName removes a member that is cut off, and so never hears of it, and adds another of its name.
func (w *world) reuseName() {
	r := w.someReplica()
	w.count("name reused")
	w.cut(w.isolate(r))
	w.remove(r.member)
	w.follow(w.about(200*ms), w.addMember)
}

// isolate returns the ways in both directions between some replicas and the others.
func (w *world) isolate(side ...*replica) []way {
	var ways []way
	for _, in := range side {
		for _, out := range w.replicas {
			if !slices.Contains(side, out) {
				ways = append(ways, way{in.machine, out.machine}, way{out.machine, in.machine})
			}
		}
	}
	return ways
}

// startRemoved starts a directory that is no member's any more, as it is or as it once was, perhaps at its old address.
func (w *world) startRemoved() {
	removed := w.replicasWhere(func(r *replica) bool { return w.roll.used[r.disk.id] && r.disk.id != w.roll.members.find(r.member).ID })
	if len(removed) == 0 {
		w.reuseName()
		return
	}
	r := pick(w.dice, removed...)
	if r.disk.bad && !w.allowsImage(r, r.disk.image) {
		return
	}
	w.count("removed replica started")
	w.reach(RemovedStarted)
	r.crash(false)
	r.inUse = true
	if r.start(); w.chance(0.5) {
		w.divert(r.member, r)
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
func (w *world) stopStray() {
	for _, r := range w.strays() {
		if r.world == w && r.disk.bad && w.addresses[r.member] != r || !w.roll.members.has(r.member) && w.chance(0.5) {
			r.retire()
		}
	}
}

// startCopy starts a copy of a directory, as it is or was, on another machine. It returns nil if that is not allowed for.
func (w *world) startCopy(original *replica) *replica {
	if original.disk.spurious {
		return nil
	}
	copied := original.disk.image
	if backups := original.disk.backups; len(backups) > 0 && w.chance(0.3) {
		copied = pick(w.dice, backups...)
	}
	duplicate := w.spareDirectory(original.member)
	if duplicate == nil || duplicate == original || !w.allowsImage(duplicate, copied) {
		return nil
	}
	w.count("directory copied")
	duplicate.insert(copied)
	duplicate.site = w
	duplicate.start()
	return duplicate
}

func (w *world) copyDirectory() {
	original := w.victim()
	duplicate := w.startCopy(original)
	if duplicate == nil {
		return
	}
	if w.chance(0.7) {
		w.divert(original.member, duplicate)
	}
	w.sometimesUndo(func() { w.keepOne(original, duplicate) })
}

// keepOne stops whichever of two runs of a member is not at its address.
func (w *world) keepOne(a, b *replica) {
	switch w.addresses[a.member] {
	case a:
		b.retire()
	case b:
		a.retire()
	}
}

// splitAroundCopy is the hard case of a copy. It takes the original's place while that
// is cut off. Then the address returns, and each of the two has half of the other voters.
func (w *world) splitAroundCopy() {
	voters := w.shuffledVoters()
	if len(voters) < 3 {
		return
	}
	if w.chance(0.3) {
		w.vouchFor(voters[0])
	}
	original, duplicate := voters[0], w.startCopy(voters[0])
	if duplicate == nil {
		return
	}
	alone := w.isolate(original)
	w.block(alone, 1)
	w.point(original.member, duplicate)
	w.follow(w.upTo(2*w.settings.timing.election+50*w.settings.latency), func() {
		w.block(alone, -1)
		w.point(original.member, original)
		w.cut(w.isolate(voters[:len(voters)/2+1]...))
		w.sometimesUndo(func() { w.keepOne(original, duplicate) })
	})
}

// swapDirectories starts two members each on the other's machine. A directory is
// labelled with its member's name and starts under no other, so each has the wrong address.
func (w *world) swapDirectories() {
	voters := w.shuffledVoters()
	if len(voters) < 2 {
		return
	}
	w.count("directories swapped")
	w.reach(DirectoriesSwapped)
	a, b := voters[0], voters[1]
	w.restart(a, false)
	w.restart(b, false)
	w.divert(a.member, b)
	w.divert(b.member, a)
}

// prepareAgain wipes a member and runs init on it, as a script that sets up a machine might.
func (w *world) prepareAgain() {
	r := w.victim()
	var founders []string
	for _, a := range w.listFor(r.member) {
		founders = append(founders, a.Name)
	}
	if len(founders) == 1 {
		return // that would be a cell of its own
	}
	prepared := w.prepare(r.member, founders, store{})
	prepared.spurious = true
	if !w.replaceDisk(r, func(image) image { return prepared }) {
		return
	}
	w.reach(PreparedAgain)
	r.start()
	w.sometimesUndo(func() {
		if r.disk.spurious && r.inUse {
			w.startEmpty(r)
		}
	})
}

// rollBackChange is the hard case of a change of membership. One voter hears
// nothing of it, and another only the beginning. Then other disks go back to before it.
func (w *world) rollBackChange() {
	voters, before := w.shuffledVoters(), w.backUp()
	if len(voters) < 2 {
		w.changeMembers()
		return
	}
	w.count("change rolled back")
	if w.chance(0.5) {
		w.cut(w.isolate(voters[0]))
	}
	w.changeMembers()
	w.follow(w.upTo(pick(w.dice, 4*(w.settings.latency+w.settings.sync), 500*ms)), func() {
		w.cut(w.apart(voters[1]))
		w.follow(w.upTo(200*ms), func() {
			w.rollBackTogether(before, voters[2:])
			if w.chance(0.5) {
				w.cutPower()
			}
		})
	})
}

const sleptThroughGrowth = "master paused while the cell grew"

// sleepThroughGrowth pauses a master of three while the cell grows. As it wakes,
// the other two go back to when it fell asleep, and can reach only it.
func (w *world) sleepThroughGrowth(sleeper *replica, then moment) {
	const sleep = 3 * time.Second
	w.count(sleptThroughGrowth)
	sleeper.pause(atOnce, sleep)
	var deaf []way                // or it would wake to news of a later term
	for id := range maxMachines { // some of which are yet to be added
		deaf = append(deaf, way{&machine{id: id}, sleeper.machine})
	}
	w.block(deaf, 1)
	w.follow(sleep-w.upTo(20*ms), func() {
		w.block(deaf, -1)
		others := slices.DeleteFunc(w.shuffledVoters(), func(r *replica) bool { return r == sleeper })
		w.cut(w.isolate(append(w.rollBackTogether(then, others), sleeper)...))
	})
}

// rollBackToAMoment takes disks back together, often to when the cell was young, and leaves them by themselves.
func (w *world) rollBackToAMoment() {
	then := pick(w.dice, w.moments[:1+w.rand.IntN(len(w.moments))]...)
	spoiled := w.rollBackTogether(then, w.shuffledVoters())
	if len(spoiled) == 0 {
		return
	}
	isSpoiled := func(m consensus.Member) bool {
		return slices.ContainsFunc(spoiled, func(r *replica) bool { return r.disk.id == m.ID })
	}
	if early := membership(spoiled[0].disk.store.at.Members()); early.count(isSpoiled) >= early.majority() {
		w.reach(BackToSmallerCell)
	}
	w.cut(w.isolate(spoiled...))
}
