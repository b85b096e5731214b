package sim

import (
	"slices"

	"github.com/tallowmere/bastion/internal/core/consensus"
	"github.com/tallowmere/bastion/internal/pb"
)

// P7 and P13 assume that fewer than half of the present voters are bad at once. This file keeps the faults to
// fewer than a majority in each membership that the cell has had, except for those that mayHoldAnything.
//
// A member is bad from when a run starts on a rolled-back, copied or empty disk
// under its name, until isRepaired. A removed member's own sound disk is never
// bad. An empty disk counts for every member that has had its name, until it takes
// a new id. A removed member's bad disk counts until it is stopped.

// A diskOwner is what a directory says of whose it is.
type diskOwner struct {
	id   uint64 // its member's; zero if it has none
	lost bool   // it is known to have forgotten something
}

// noMemberID is the id of a directory that was prepared for a cell that will never form.
const noMemberID = 2 // those of later members are odd, and a founder's is large

func (w *world) ownerOf(member string, i image) diskOwner {
	var meta pb.PeerIdentity
	must(meta.UnmarshalVT(i.log.meta))
	switch {
	case i.reinitialized:
		return diskOwner{id: noMemberID}
	case meta.Cell == 0 && i.store.at.Index == 1:
		return diskOwner{w.memberHistory.past[0].find(member).ID, meta.Lost}
	case meta.Cell == 0:
		return diskOwner{lost: true}
	}
	return diskOwner{meta.Member, meta.Lost}
}

// identify reads whose the disk is. The first to hold an id has forgotten nothing of that member's.
func (r *replica) identify() {
	d := &r.disk
	d.diskOwner = r.ownerOf(r.member, d.image)
	if d.id == 0 || d.id == noMemberID {
		return
	}
	if !r.memberHistory.adopted[d.id] {
		r.memberHistory.adopted[d.id], d.bad = true, false
	}
	r.outdateCopies()
}

// outdateCopies marks the member's other directories, which will lack what this one goes on to say.
func (r *replica) outdateCopies() {
	for _, other := range r.replicas {
		if other != r && other.disk.id == r.disk.id {
			other.disk.bad = true
		}
	}
}

// isRepaired reports whether r is its member's only run, is proven by the last
// admission, and has reached every term in which a copy may have voted.
func (r *replica) isRepaired() bool {
	d := &r.disk
	if r.wrongUntil != 0 {
		return false
	}
	if !r.memberHistory.isLast(d.id, r.proof) || d.log.hard.GetTerm() < r.memberHistory.voted[r.member] {
		return false
	}
	return !slices.ContainsFunc(r.replicas, func(other *replica) bool { return other != r && other.mayActAs(r.member, d.id) })
}

func (r *replica) mayActAs(member string, id uint64) bool {
	return r.inUse && r.member == member && (r.disk.id == id || r.disk.id == 0)
}

// soundDisk returns the replica whose disk has all that m ever said, or nil.
func (w *world) soundDisk(m consensus.Member) *replica {
	for _, r := range w.replicas {
		if r.disk.id == m.ID && r.member == m.Name && !r.disk.bad {
			return r
		}
	}
	return nil
}

func (w *world) isBad(m consensus.Member) bool {
	if slices.ContainsFunc(w.replicas, func(r *replica) bool { return r.disk.bad && r.mayActAs(m.Name, m.ID) }) {
		return true
	}
	// A present member that has no sound disk will have to be started on a bad one, perhaps an empty one.
	now := w.memberHistory.members.find(m.Name)
	if !w.memberHistory.adopted[now.ID] {
		return false
	}
	gone := !slices.ContainsFunc(w.replicas, func(r *replica) bool { return r.disk.id == now.ID })
	return gone || now.ID == m.ID && w.soundDisk(now) == nil
}

// allows reports whether few enough of the members are bad, now and once their learners have become voters.
// The operator checks a swap when he asks for it.
func (w *world) allows(members membership) bool {
	if !w.settings.allowsBad(members.count(w.isBad), members) {
		return false
	}
	learners := members.learners()
	if len(learners) == 1 && w.promotesOne(members) {
		return !w.mayBePromotedBad(learners[0]) || w.allows(members.promote(learners...))
	}
	if len(learners) < 2 {
		return true
	}
	grown := members.promote(learners...)
	return w.settings.allowsBad(grown.count(func(m consensus.Member) bool {
		return w.isBad(m) && (!members.find(m.Name).Learner || w.mayBePromotedBad(m))
	}), grown)
}

// mayBePromotedBad is false for a learner that has only one directory, which has yet to take its id.
func (w *world) mayBePromotedBad(learner consensus.Member) bool {
	return w.memberHistory.adopted[learner.ID] || len(w.replicasWhere(func(r *replica) bool { return r.mayActAs(learner.Name, 0) })) > 1
}

// allowsImage reports whether the assumption would still hold if r were started on a disk that may be bad.
func (w *world) allowsImage(r *replica, i image) bool {
	if len(w.ledger.entries) == 0 {
		return false // a cell that loses a founder before it has formed must be founded again
	}
	if w.isDestroyed(i) {
		return false
	}
	w.noteSettledMembers()
	before := *r
	defer func() {
		r.disk.diskOwner, r.disk.bad, r.inUse = before.disk.diskOwner, before.disk.bad, before.inUse
	}()
	r.disk.diskOwner, r.disk.bad, r.inUse = w.ownerOf(r.member, i), true, true
	return w.allowsPast()
}

// allowsPast reports whether few enough are bad in every membership that has been proposed.
func (w *world) allowsPast() bool {
	for i, members := range w.memberHistory.past {
		if !w.mayHoldAnything(i) && !w.allows(members) {
			return false
		}
	}
	return true
}
