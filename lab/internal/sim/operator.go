package sim

import (
	"slices"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/consensus"
)

// maxDirectories is how many a cell may have beyond one for each name.
const maxDirectories = 4

func (w *world) handOver() {
	w.handOverTo(pick(w.dice, "", w.someReplica().member))
}

func (w *world) handOverTo(to string) {
	if m := w.master(); m != nil {
		m.post(func(now clock.Instant) {
			w.note("%s hands over to %q: %v", m.name, to, m.node.HandOver(now, to))
			w.provoke(m)
		})
	}
}

// administer gives the master a request, if it knows of the latest members.
func (w *world) administer(request func(now clock.Instant, m *replica, members membership)) {
	m := w.master()
	if m == nil {
		return
	}
	m.post(func(now clock.Instant) {
		members := w.roll.members
		behind := len(m.node.Replicas()) != len(members) ||
			slices.ContainsFunc(members, func(each consensus.Member) bool { return !m.node.IsMember(each.Name, each.ID) })
		if !behind && w.phase == stormy {
			request(now, m, members)
		}
	})
}

// grow adds members to a cell that was founded smaller, one every so often.
func (w *world) grow() {
	if w.roll.largest >= w.settings.replicas || w.now >= w.settings.storm {
		return
	}
	now := w.backUp()
	m, ofThree := w.master(), len(w.roll.members) == 3 && w.roll.members.voters() == 3
	if m != nil && !m.paused && ofThree && w.Faults[sleptThroughGrowth] == 0 && w.chance(0.5) {
		w.sleepThroughGrowth(m, now)
	} else if m != nil && !m.paused {
		w.addMember()
	}
	w.after(w.upTo(400*ms), w.grow)
}

// addMember adds the first name that is free, up to one more than the cell's size.
// Removing one before or after makes a replacement.
func (w *world) addMember() {
	w.administer(func(now clock.Instant, m *replica, members membership) {
		if len(members) > w.settings.replicas || len(members) > members.voters() {
			return
		}
		free := slices.DeleteFunc(memberNames(w.settings.replicas+1), members.has)
		r := w.directoryFor(free[0], w.settings.careless && w.chance(0.6))
		if !w.allowsImage(r, image{}) || w.hasEmptyNamesake(r) {
			return
		}
		err := m.node.AddMember(now, r.member, address(r.member).Addr)
		if w.note("%s adds %s: %v", m.name, r.member, err); err != nil {
			return
		}
		w.provoke(m)
		w.after(0, func() {
			if !w.settings.careless || r.boot == 0 && w.addresses[r.member] == r || w.chance(0.8) { // or he forgets
				w.startEmpty(r)
			}
		})
	})
}

func (w *world) hasEmptyNamesake(r *replica) bool {
	return slices.ContainsFunc(w.replicas, func(other *replica) bool { return other != r && other.mayActAs(r.member, 0) })
}

// directoryFor returns where to start a new member: where the last of its name
// ran, or else on another machine, which leaves that one alone.
func (w *world) directoryFor(member string, elsewhere bool) *replica {
	named := w.named(member)
	if len(named) == 0 {
		r := w.newReplica(member)
		w.point(member, r)
		return r
	}
	if elsewhere {
		if r := w.spareDirectory(member); r != nil {
			return r
		}
	}
	if r := w.addresses[member]; r.world == w && r.member == member {
		return r
	}
	return named[len(named)-1]
}

// spareDirectory returns a directory for a member that is not in use and holds nothing needed, or nil.
func (w *world) spareDirectory(member string) *replica {
	for _, r := range w.named(member) {
		if !r.inUse && r.disk.id != w.roll.members.find(member).ID || r.boot == 0 && !r.inUse {
			return r
		}
	}
	if len(w.replicas)-len(w.addresses) >= maxDirectories {
		return nil
	}
	return w.newReplica(member)
}

// startEmpty empties a directory and starts it at its member's address, if one more bad disk is allowed for.
func (w *world) startEmpty(r *replica) bool {
	if !w.allowsImage(r, image{}) {
		return false
	}
	r.crash(true)
	r.insert(image{})
	w.install(r)
	return true
}

// install runs a replica at its member's address.
func (w *world) install(r *replica) {
	if r.site != w {
		r.crash(false)
	}
	r.site, r.inUse = w, true
	w.point(r.member, r)
	r.start()
}

// retire stops a replica, and does not start it again.
func (r *replica) retire() {
	r.inUse = false
	r.crash(false)
}

// removeMember removes the learner, or else any voter.
func (w *world) removeMember() {
	members := w.roll.members
	leaving := pick(w.dice, members...)
	if i := slices.IndexFunc(members, func(m consensus.Member) bool { return m.Learner }); i >= 0 {
		leaving = members[i]
	}
	w.remove(leaving.Name)
}

// remove goes down to the cell's size, or if the operator is careless to one
// fewer. The replica keeps running until he is told to stop it.
func (w *world) remove(member string) {
	least := w.settings.replicas
	if w.settings.careless {
		least--
	}
	w.administer(func(now clock.Instant, m *replica, members membership) {
		rest := members.without(member)
		if w.roll.largest < w.settings.replicas || rest.voters() < max(least, 1) || !w.allows(rest) {
			return
		}
		err := m.node.RemoveMember(now, member)
		if w.note("%s removes %s: %v", m.name, member, err); err == nil {
			w.roll.remember(rest)
			w.provoke(m)
		}
	})
}

func (w *world) vouch() { w.vouchFor(w.someReplica()) }

// vouchFor is an operator's word for a disk, and is true when it is given.
func (w *world) vouchFor(r *replica) {
	r.post(func(now clock.Instant) {
		if !r.disk.bad && !w.hasEmptyNamesake(r) {
			err := r.node.Vouch(now)
			w.note("an operator vouches for %s: %v", r.name, err)
			r.vouched = r.vouched || err == nil
		}
	})
}
