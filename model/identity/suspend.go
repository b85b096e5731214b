package main

// With -suspensions, a master may suspend any other voter at any time. A suspension is an admission
// that names no run, so it ends the say of the member's runs until another admission is committed.
// In return, the quorum of every voter does without that member.

// suspendedIn returns the members whose last admission in a log is a suspension among the given entries.
func (m *model) suspendedIn(s *state, log, among entrySet) memberSet {
	var set memberSet
	for i := range m.size {
		mem := &s.members[i]
		if by := mem.suspendedBy & log; by != 0 && by.last() >= mem.lastAdmission(log) && among.has(by.last()) {
			set |= onlyMember(i)
		}
	}
	return set
}

// excused returns the members that a replica need not hear: those whose last
// admission in its whole log is a suspension that it knows to be committed.
func (m *model) excused(s *state, log, applied entrySet) memberSet {
	switch m.weakened {
	case uncommittedSuspension:
		applied = log
	case pendingReturnIgnored:
		log = applied
	}
	return m.suspendedIn(s, log, applied)
}

// muted returns the members that may answer, but add nothing to a majority: those
// with a suspension in the log, and no later admission that is known to be committed.
func (m *model) muted(s *state, log, applied entrySet) memberSet {
	var set memberSet
	for i := range m.size {
		if s.members[i].mayBeSuspended(log, applied) && m.weakened != suspendedIsDoubtful {
			set |= onlyMember(i)
		}
	}
	return set
}

func (m *member) mayBeSuspended(log, applied entrySet) bool {
	by := m.suspendedBy & log
	return by != 0 && by.last() >= m.lastAdmission(applied)
}

func (x *expansion) maySuspend(p proposal, i int) bool {
	used := 0
	for j := range x.size {
		used += x.from.members[j].suspendedBy.count()
		if p.sources[j] == noRun {
			used++
		}
	}
	log := x.from.terms[p.term].log
	return used < x.maxSuspensions && i != p.master && (x.votersAfter(x.from, log) &^ x.suspendedIn(x.from, log, log)).has(i)
}

// admitsItself reports whether a weakening lets a suspended run's old proof count toward its own return.
func (m *model) admitsItself(mem *member, log entrySet, admission entry) bool {
	if m.weakened != returnerAdmitsItself || admission == 0 {
		return false
	}
	r := mem.admitted(admission)
	return r != nil && r.proof != noProof && mem.suspendedBy.has(mem.lastAdmission(log&^only(admission)))
}
