package sim

// In most seeds the operator vouches for every empty disk as it starts, which gives it all the say that it can have.
// In those between EmptyDiskSeeds and ZoneSeeds he does so only when status asks, and only for a member's (consensus/vouch.go).

import (
	"slices"
	"strings"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/consensus"
)

// EmptyDiskSeeds is the seed after which that is so.
const EmptyDiskSeeds = 170_000_000

// What these seeds must reach.
const (
	EmptyDiskVouched Path = "vouch for an empty disk, as status asked"
	FormerEmptied    Path = "former member on an empty disk, beside old disks of all the rest"
)

// vouchForEmptyDisks gives the word for those that a status names, if the cell has no master.
func (o *operator) vouchForEmptyDisks() {
	if !o.world.settings.leavesEmptyDisks || o.world.master() != nil {
		return
	}
	for _, asker := range o.world.replicas {
		_, names, _ := strings.Cut(asker.status.GetDetail(), "bastion vouch --empty")
		for _, r := range o.world.replicas {
			if r.up && mentions(r.member, names) && r == o.world.memberDirectory(r.member) {
				o.reach(EmptyDiskVouched)
				r.post(func(clock.Instant) { r.node.VouchEmpty() })
			}
		}
	}
}

// loseDisksInAPowerCut empties as many disks as are allowed for.
func (f *mistakes) loseDisksInAPowerCut() {
	for _, r := range f.world.shuffledVoters() {
		r.crash(true)
		f.disks.replaceDisk(r, func(image) image { return image{} })
		f.follow(f.upTo(200*ms), r.start)
	}
	f.follow(f.about(time.Second), f.operator.vouchForEmptyDisks)
}

// emptyAFormerMember comes before the storm. One of three founders is replaced, and the cell grows to five on the operator's word.
// The other two then go back to when they were three, and are left with the former member's empty disk.
func (f *mistakes) emptyAFormerMember() {
	w := f.world
	if !w.settings.leavesEmptyDisks || w.settings.founders != 3 || w.settings.replicas != 5 {
		return
	}
	// The word that he gives covers only former members' images, and after a suspension it would have to cover all.
	defer func(chance float64) { w.settings.targetedFaultChance = chance }(w.settings.targetedFaultChance)
	w.settings.targetedFaultChance = 0
	f.operator.await(func() bool { return !w.memberHistory.stamp.Equal(firstDay) }, func() {})
	then, founders := f.disks.backUp(), w.shuffledVoters()
	former, newcomers := founders[0], memberNames(6)[3:]
	f.operator.addAndWait(newcomers[0], 3)
	f.operator.await(func() bool { return !w.memberHistory.members.has(former.member) }, func() {
		f.operator.administer(func(now clock.Instant, m *replica, _ membership) {
			f.note("%s removes %s: %v", m.name, former.member, m.node.RemoveMember(now, consensus.ImagesDestroyed, former.member))
		})
	})
	former.retire()
	f.operator.addAndWait(newcomers[1], 3)
	f.operator.addAndWait(newcomers[2], 5)
	w.memberHistory.boundByWord = len(w.memberHistory.past)

	f.reach(FormerEmptied)
	paths := w.isolate(founders...)
	f.block(paths, 1)
	f.operator.wipeAndStart(former)
	for _, r := range founders[1:] {
		r.crash(true)
		r.insert(then[r])
		r.start()
	}
	f.pass(2 * time.Second)
	f.block(paths, -1)
	former.retire()
	f.operator.await(func() bool { return w.memberHistory.members.count(w.isBad) == 0 }, func() {})
	w.settings.storm += f.now
}

// addAndWait adds a member on the operator's word, and waits until no disk is bad and the cell has so many voters.
func (o *operator) addAndWait(member string, voters int) {
	history := &o.world.memberHistory
	o.wipeAndStart(o.directoryFor(member, false))
	isDone := func() bool {
		return history.members.has(member) && history.members.voters() == voters && !slices.ContainsFunc(history.members, o.world.isBad)
	}
	o.await(isDone, func() {
		o.administer(func(now clock.Instant, m *replica, _ membership) {
			o.note("%s adds %s: %v", m.name, member, m.node.AddMember(now, member, address(member).Addr, consensus.ImagesDestroyed))
		})
	})
}

// await repeats a request in a cell that has no faults.
func (o *operator) await(isDone func() bool, ask func()) {
	for deadline := o.now + recoveryLimit; !isDone(); o.pass(recoveryPoll) {
		if o.now > deadline {
			o.fail("recovery", "a cell with no faults does not do as it is asked%s", o.world.describe())
		}
		ask()
	}
}
