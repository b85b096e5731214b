package main

// With -drops, a follower may drop its state and log, so as to take a snapshot without holding two states.
// In internal/core/consensus this is refill.go.
//
//  1. It drops only for a snapshot that a master of its term offers, of a committed entry that is later than the end of its own log.
//     A majority have that entry without it, and they cannot drop until another majority have a later one.
//  2. It keeps its term, its vote, its proof, and the snapshot's entry as a floor. It votes for no log that ends before the floor.
//  3. It acknowledges only what it holds.
//  4. The floor is saved first, so a crash within the drop may leave it any first part of its log.
//
// It is then not a bad disk. With -lostdrops it is one instead, and drops whenever the assumption has room, which no replica can know.

// drops takes every step in which a run drops what it has. The offer may be old, and its master gone.
func (x *expansion) drops() {
	if int(x.from.drops) == x.maxDrops {
		return
	}
	for term := uint8(1); term <= x.terms; term++ {
		for i := range x.size {
			for j, r := range x.from.members[i].runs {
				isSender := r.role == master && r.term == term
				if r.role == stopped || r.term > term || isSender {
					continue
				}
				for offer := range x.offers(term, r).all {
					how := step{kind: drop, member: i, slot: j, term: term, entry: offer}
					x.drop(how, 0)
					x.dropInPart(how, r)
				}
			}
		}
	}
}

// offers returns the snapshots of a term's master for which a run may drop.
func (x *expansion) offers(term uint8, r run) entrySet {
	log := x.from.terms[term].log
	committed := log & x.committed(x.from, term)
	later := ^(only(r.log)<<1 - 1)
	switch {
	case x.lostDrops:
		return log & only(0)
	case x.weakened == dropsForUncommitted:
		return log & later
	case x.weakened == dropsForStaleOffer:
		return committed
	}
	return committed & later
}

// dropInPart takes the drops that a crash cuts short. The crash itself is a step like any other.
func (x *expansion) dropInPart(how step, r run) {
	if x.lostDrops {
		return
	}
	for kept := range x.entries(x.from, r.log).all {
		if kept != 0 {
			x.drop(how, kept)
		}
	}
}

func (x *expansion) drop(how step, kept entry) {
	if x.lostDrops && !x.tolerates(x.from, onlyMember(how.member)) {
		return
	}
	s := x.begin()
	s.drops++
	mem := &s.members[how.member]
	r := &mem.runs[how.slot]
	*r = x.appended(s, *r, how.term, 0)
	r.floor = max(r.floor, r.log, how.entry)
	r.log = kept
	switch {
	case x.lostDrops, x.weakened == refillIsLost:
		*r = run{role: follower, proof: noProof, term: r.term, lost: true}
		mem.bad = mem.bad || x.lostDrops
	case x.weakened == refillForgetsTerm:
		r.term = 0
	case x.weakened == refillHasNoFloor:
		r.floor = 0
	}
	x.finish(how)
}

func (r *run) isRefilling() bool { return r.floor != 0 }

// lacksCopies reports whether less than a majority of the voters hold the last commit, counting those whose disks
// are bad or were destroyed, since no drop lost those.
func (m *model) lacksCopies(s *state) bool {
	last := m.committed(s, m.terms).last()
	voters := m.votersAfter(s, m.entries(s, last))
	holders := m.badMembers(s)
	for i := range m.size {
		if s.members[i].destroyed {
			holders |= onlyMember(i)
		}
		for _, r := range s.members[i].runs {
			if r.role != stopped && m.entries(s, r.log).has(last) {
				holders |= onlyMember(i)
			}
		}
	}
	return last != 0 && (holders&voters).count() < majorityOf(voters.count())
}
