package main

// With -vouches, an operator may vouch for a run whose member is not bad. That is all his word means.
//
// A suspended voter that is vouched for is not sure, since the others may still elect without it on a log that excuses it.
// It helps only if each of them is heard, and either holds its return or is bad until it does.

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
				x.vouchFor(step{kind: vouch, member: i, slot: j, from: running + source(j), entry: seen})
				x.vouchFor(step{kind: vouch, member: i, slot: j, from: restarted + source(j), entry: seen})
			}
		}
	}
}

func (x *expansion) vouchFor(how step) {
	s := x.begin()
	s.vouches++
	r := s.members[how.member].start(how.from, how.slot)
	r.proof = noProof
	r.vouchedFor = only(how.entry)<<1 - 1
	x.finish(how)
}

// weighVouch returns what the operator's word makes of a run's answer.
func (m *model) weighVouch(mem *member, r *run, log, applied entrySet) answer {
	switch {
	case !m.vouchHolds(mem, r, log, applied):
		return doubtful
	case m.weakened == vouchOutlivesSuspension && mem.suspendedBy&r.vouchedFor == 0:
		return sure
	case mem.mayBeSuspended(log, applied) && m.weakened != vouchPassesOver:
		return returning
	}
	return sure
}

// lastVouchedReturn returns the last entry of a master's log that admits a returning run, or zero.
func (m *model) lastVouchedReturn(s *state, log, known entrySet) (last entry) {
	for i := 0; i < m.size && s.vouches > 0; i++ {
		mem := &s.members[i]
		if e := mem.lastAdmission(log); m.weighVouch(mem, mem.admitted(e), log, known) == returning {
			last = max(last, e)
		}
	}
	return last
}

// excusesLost reports whether entry k may be committed without a lost run, given its admission and lastVouchedReturn.
func (m *model) excusesLost(admission, lastReturn, k entry) bool {
	follows := admission >= lastReturn || m.weakened == lostProvenBeforeReturn
	commitsToo := admission <= k || m.weakened == returnCommitsAlone
	return lastReturn == 0 || follows && commitsToo
}

// recordReport counts a lost run's answer as its member's vote, since it may let a returning voter elect a master.
// That matters if the member's first process was running all along, and outlasts this one.
func (m *model) recordReport(mem *member, term uint8) {
	if m.maxVouches > 0 && m.maxSuspensions > 0 && m.weakened != emptyCopyIgnored {
		m.recordVote(mem, term)
	}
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
