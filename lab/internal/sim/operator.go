package sim

import (
	"slices"
	"strings"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/consensus"
)

// maxDirectories is how many a cell may have beyond one for each name.
const maxDirectories = 4

func (w *world) handOver() {
	w.handOverTo(pick(w.rng, "", w.someReplica().member))
}

func (w *world) handOverTo(to string) {
	if m := w.master(); m != nil {
		m.post(func(now clock.Instant) {
			w.note("%s hands over to %q: %v", m.name, to, m.node.HandOver(now, to))
			w.maybeInjectAt(m)
		})
	}
}

// An operator changes a cell's members, and starts their processes.
type operator struct {
	*simulation
	world *world
}

// administer gives the master a request, if it knows of the latest members.
func (o *operator) administer(request func(now clock.Instant, m *replica, members membership)) {
	m := o.world.master()
	if m == nil {
		return
	}
	m.post(func(now clock.Instant) {
		members := o.world.memberHistory.members
		behind := len(m.node.Replicas()) != len(members) ||
			slices.ContainsFunc(members, func(each consensus.Member) bool { return !m.node.IsMember(each.Name, each.ID) })
		if !behind && o.phase == stormy {
			request(now, m, members)
		}
	})
}

// grow adds members to a cell that was founded smaller, one every so often.
func (f *mistakes) grow() {
	if f.world.memberHistory.largest >= f.world.settings.replicas || f.now >= f.world.settings.storm {
		return
	}
	now := f.disks.backUp()
	m, ofThree := f.world.master(), len(f.world.memberHistory.members) == 3 && f.world.memberHistory.members.voters() == 3
	if m != nil && !m.paused && ofThree && f.Faults[sleptThroughGrowth] == 0 && f.chance(0.5) {
		f.sleepThroughGrowth(m, now)
	} else if m != nil && !m.paused {
		f.operator.addMember()
	} else {
		f.operator.vouchAsAsked()
	}
	f.after(f.upTo(400*ms), f.grow)
}

// addMember adds the first name that is free, up to one more than the cell's size.
// It stays a learner until it replaces a voter or, while the cell is below its size, until there is a second.
func (o *operator) addMember() {
	o.administer(func(now clock.Instant, m *replica, members membership) {
		learners := len(members.learners())
		if learners == 2 { // a new master must be given his word again
			last := members.learners()[1]
			_ = o.withWordIfNeeded(func(images consensus.Images) error { return m.node.AddMember(now, last.Name, last.Addr, images) })
		}
		if len(members) > o.world.settings.replicas || learners >= 2 || learners == 1 && o.world.promotesOne(members) {
			return
		}
		free := slices.DeleteFunc(memberNames(o.world.settings.replicas+1), members.has)
		r := o.directoryFor(free[0], o.world.settings.operatorMistakes && o.chance(0.6))
		if !o.world.allowsImage(r, image{}) || o.hasEmptyNamesake(r) || !o.world.allowsLearner(members, r.member) {
			return
		}
		err := o.withWordIfNeeded(func(images consensus.Images) error {
			return m.node.AddMember(now, r.member, address(r.member).Addr, images)
		})
		if o.note("%s adds %s: %v", m.name, r.member, err); err != nil {
			return
		}
		o.world.maybeInjectAt(m)
		o.after(0, func() {
			if !o.world.settings.operatorMistakes || r.boot == 0 && o.world.addresses[r.member] == r || o.chance(0.8) { // or he forgets
				o.startEmpty(r)
			}
		})
	})
}

func (o *operator) hasEmptyNamesake(r *replica) bool {
	return slices.ContainsFunc(o.world.replicas, func(other *replica) bool { return other != r && other.mayActAs(r.member, 0) })
}

// directoryFor returns where to start a new member: where the last of its name
// ran, or else on another machine, which leaves that one alone.
func (o *operator) directoryFor(member string, elsewhere bool) *replica {
	named := o.world.named(member)
	if len(named) == 0 {
		r := o.world.newReplica(member)
		o.world.point(member, r)
		return r
	}
	if elsewhere {
		if r := o.spareDirectory(member); r != nil {
			return r
		}
	}
	if r := o.world.addresses[member]; r.world == o.world && r.member == member {
		return r
	}
	return named[len(named)-1]
}

// spareDirectory returns a directory for a member that is not in use and holds nothing needed, or nil.
func (o *operator) spareDirectory(member string) *replica {
	for _, r := range o.world.named(member) {
		if !r.inUse && r.disk.id != o.world.memberHistory.members.find(member).ID || r.boot == 0 && !r.inUse {
			return r
		}
	}
	if len(o.world.replicas)-len(o.world.addresses) >= maxDirectories {
		return nil
	}
	return o.world.newReplica(member)
}

// startEmpty empties a directory and starts it at its member's address, if one more bad disk is allowed for.
func (o *operator) startEmpty(r *replica) bool {
	if !o.world.allowsImage(r, image{}) {
		return false
	}
	o.wipeAndStart(r)
	return true
}

func (o *operator) wipeAndStart(r *replica) {
	r.crash(true)
	r.insert(image{})
	o.install(r)
}

// install runs a replica at its member's address.
func (o *operator) install(r *replica) {
	if r.location != o.world {
		r.crash(false)
	}
	r.location, r.inUse = o.world, true
	o.world.point(r.member, r)
	r.start()
}

// retire stops a replica, and does not start it again.
func (r *replica) retire() {
	r.inUse = false
	r.crash(false)
}

// removeMember removes any member, which for a voter finishes a replacement or else is refused.
func (o *operator) removeMember() {
	o.remove(pick(o.rng, o.world.memberHistory.members...).Name)
}

// shrink removes two voters together.
func (o *operator) shrink() {
	if voters := o.world.shuffledVoters(); len(voters) >= 3 && len(voters) == o.world.settings.replicas {
		o.remove(voters[0].member, voters[1].member)
	}
}

// remove asks for a removal, unless too many of the voters that would follow are bad.
// A replica that is removed keeps running until he is told to stop it.
func (o *operator) remove(names ...string) {
	o.administer(func(now clock.Instant, m *replica, members membership) {
		history, rest := &o.world.memberHistory, members.without(names...)
		s := o.world.settings
		if history.largest < s.replicas || s.stepwise && len(names) > 1 {
			return
		}
		if learners := rest.learners(); rest.voters() < members.voters() && rest.voters()%2 == 0 && len(learners) > 0 {
			if len(learners) > 1 {
				return // he could not tell which would take the voter's place
			}
			rest = rest.promote(learners...)
		}
		if s.stepwise && rest.voters() < o.world.fewestVoters() {
			return
		}
		hadShrunk := history.shrunk
		history.shrunk = hadShrunk || len(names) > 1
		if refused := !o.world.mayHaveVoters(rest.voters()); !refused && (!o.world.allows(rest) || !o.world.allowsPast()) {
			history.shrunk = hadShrunk
			return
		}
		err := o.withWordIfNeeded(func(images consensus.Images) error { return m.node.RemoveMember(now, images, names...) })
		if o.note("%s removes %v: %v", m.name, names, err); err != nil {
			history.shrunk = hadShrunk
			return
		}
		history.past = append(history.past, rest) // even if it has been seen before
		o.world.maybeInjectAt(m)
	})
}

func (o *operator) vouch() { o.vouchFor(o.world.someReplica()) }

// vouchFor is an operator's word for a disk, and is true when it is given.
func (o *operator) vouchFor(r *replica) {
	r.post(func(now clock.Instant) {
		// For a suspended voter it is also his word that no disk goes bad until the cell is whole.
		tooSoon := r.memberHistory.mayBeSuspended(r.disk.id) && (o.phase == stormy || o.unhealed > 0)
		if !r.disk.bad && !o.hasEmptyNamesake(r) && !tooSoon {
			err := r.node.Vouch(now)
			o.note("an operator vouches for %s: %v", r.name, err)
			r.vouched = r.vouched || err == nil
		}
	})
}

// vouchAsAsked gives the word that status asks for in a cell that needs proofs, has
// a stranded replica, or waits by a rule of history.go. Any other gets no such help.
func (o *operator) vouchAsAsked() {
	o.vouchForEmptyDisks()
	for _, asker := range o.world.members() {
		if asker == nil || !asker.up || asker.disk.bad {
			continue
		}
		if !o.world.hasStranded() && !asker.needsProofs() && !o.world.historyCallsForVouch(asker.status.Detail) {
			continue
		}
		_, names, _ := strings.Cut(asker.status.Detail, "bastion vouch")
		for _, r := range o.world.replicas {
			if r.up && mentions(r.member, names) && (r == o.world.memberDirectory(r.member) || o.isAwaitedFormerMember(r)) {
				o.vouchOrEmpty(r)
			}
		}
	}
}

// isAwaitedFormerMember reports whether r has the sound disk and the address of a member that was removed.
// Replicas that do not know of the removal still list it, and status may ask for its vouch.
func (o *operator) isAwaitedFormerMember(r *replica) bool {
	history := &o.world.memberHistory
	return !history.members.has(r.member) && r == o.world.addresses[r.member] && r == o.world.soundDisk(history.removed[r.member])
}
