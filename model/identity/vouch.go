package main

// With -vouches, an operator may vouch for a run whose member is not bad. That is all his word means, unless it covers a
// suspension. He then also says that the voters whose loss made it necessary never return on their disks, and that no other is bad.
// The lost ones count as bad until the cell is whole again.

// vouchings takes every step in which a run is vouched for, with or without a restart just before.
func (x *expansion) vouchings() {
	if int(x.from.vouches) == x.maxVouches {
		return
	}
	for i := range x.size {
		mem := &x.from.members[i]
		for j, r := range mem.runs {
			if r.role == stopped || r.lost || mem.bad && x.weakened != vouchForBadDisk {
				continue
			}
			for seen := range (x.proposed(x.from) & (mem.admittedBy | only(r.log)) &^ (only(r.log) - 1)).all {
				x.eachLoss(i, seen, func(gone memberSet) {
					x.vouchFor(step{kind: vouch, member: i, slot: j, from: running + source(j), entry: seen}, gone)
					x.vouchFor(step{kind: vouch, member: i, slot: j, from: restarted + source(j), entry: seen}, gone)
				})
			}
		}
	}
}

// eachLoss yields each set of voters that may be gone for good when member i is vouched for, having seen a log.
// If that log has suspended it, they are just enough to leave the others short of a majority.
func (x *expansion) eachLoss(i int, seen entry, yield func(gone memberSet)) {
	mem := &x.from.members[i]
	covered := mem.suspendedBy & (only(seen)<<1 - 1)
	if covered == 0 || x.weakened == missingVotersReturn {
		yield(0)
		return
	}
	log := x.entries(x.from, covered.last())
	voters := x.votersAfter(x.from, log)
	others := voters &^ x.suspendedIn(x.from, log, log)
	for gone := others; gone != 0; gone = (gone - 1) & others {
		if (others&^gone).count() == voters.count()/2 && (x.badMembers(x.from)&^gone == 0 || x.weakened == vouchBesideBadDisk) && x.tolerates(x.from, gone) {
			yield(gone)
		}
	}
}

func (x *expansion) vouchFor(how step, gone memberSet) {
	s := x.begin()
	s.vouches++
	r := s.members[how.member].start(how.from, how.slot)
	r.proof = noProof
	r.vouchedFor = only(how.entry)<<1 - 1
	for i := range x.size {
		if gone.has(i) {
			s.members[i].destroy()
			s.members[i].bad = true
		}
	}
	x.finish(how)
}

// isWhole reports whether nobody is suspended, and every run has all that is committed.
func (m *model) isWhole(s *state) bool {
	committed := m.committed(s, m.terms)
	for i := range m.size {
		for _, r := range s.members[i].runs {
			if r.role != stopped && committed&^m.entries(s, r.log) != 0 {
				return false
			}
		}
	}
	return m.suspendedIn(s, committed, committed) == 0
}

// vouchHolds reports whether a run was vouched for, and no other run of its member has been admitted since.
// In internal/core/consensus it is admitsAnotherSince, which sees no admission before the last applied one.
func (m *model) vouchHolds(mem *member, r *run, log, applied entrySet) bool {
	if r == nil || r.vouchedFor == 0 {
		return false
	}
	others := mem.admittedBy & log &^ r.admittedBy &^ r.vouchedFor &^ (only(mem.lastAdmission(applied)) - 1)
	switch m.weakened {
	case vouchCoversLaterRuns:
		others &= mem.suspendedBy
	case vouchOutlivesSuspension:
		others &^= mem.suspendedBy
	}
	return others == 0
}
