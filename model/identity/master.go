package main

// A proposal is an entry with the admissions chosen so far. An entry here may
// admit runs of several members, and so stand for several entries in a row. It
// may also admit none, like a client's write or the entry that opens a term.
type proposal struct {
	term    uint8
	entry   entry
	master  int // the member
	sources [maxMembers]source
	slots   [maxMembers]int
	faulty  memberSet
}

// proposals takes every step in which a master appends an entry to its log.
func (x *expansion) proposals() {
	admissions := x.maxAdmissions
	for i := range x.size {
		mem := &x.from.members[i]
		admissions -= (mem.admittedBy &^ mem.suspendedBy &^ only(0)).count()
	}
	for term := uint8(1); term <= x.terms; term++ {
		i, r := x.find(x.from, master, term)
		if r == nil {
			continue
		}
		e := max(x.from.terms[term].log.last()+1, x.firstOf[term])
		if e < x.firstOf[term+1] {
			p := proposal{term: term, entry: e, master: i}
			x.chooseAdmissions(p, 0, admissions)
			x.proposeChanges(p)
		}
	}
}

// chooseAdmissions tries every choice of run to admit for the members from i on.
func (x *expansion) chooseAdmissions(p proposal, i, left int) {
	if i == x.size {
		x.propose(p)
		return
	}
	x.chooseAdmissions(p, i+1, left)
	if x.maySuspend(p, i) {
		with := p
		with.sources[i] = noRun
		x.chooseAdmissions(with, i+1, left)
	}
	for from := running; from <= departed && left > 0; from++ {
		if !x.mayAdmit(p, i, from) {
			continue
		}
		with := p
		with.sources[i] = from
		if from.isFault() {
			with.faulty |= onlyMember(i)
		}
		x.eachSlot(i, from, func(slot int) {
			with.slots[i] = slot
			x.chooseAdmissions(with, i+1, left-1)
		})
	}
}

// mayAdmit reports whether a master can meet such a run of member i. The run may
// since have gone on to a later term: its reply can have been delayed.
func (x *expansion) mayAdmit(p proposal, i int, from source) bool {
	mem, log := &x.from.members[i], x.from.terms[p.term].log
	switch {
	case x.onlyExpiredAdmits && log.has(x.from.horizon):
		return false
	case from.isRunning():
		r := &mem.runs[from-running]
		isMaster := r.role == master && r.term == p.term
		return r.role != stopped && (i != p.master || isMaster) && !r.admittedBy.has(mem.lastAdmission(log))
	case i == p.master, (mem.changedBy & log).count() == 2:
		return false
	case from.isRestart(): // a member that is bad can do more by rolling back
		return x.restarts && mem.runs[from-restarted].role != stopped && !(mem.bad && x.rollbacks)
	case from == departed:
		return x.lateReplies
	}
	allowed := from == rolledBack && x.rollbacks && !mem.destroyed || from == wiped && x.wipes
	return allowed && x.tolerates(x.from, p.faulty|onlyMember(i))
}

func (x *expansion) propose(p proposal) {
	if opens := p.term > 1 && p.entry == x.firstOf[p.term]; !x.writes && !opens && p.sources == [maxMembers]source{} {
		return
	}
	s := x.begin()
	s.terms[p.term].log |= only(p.entry)
	for i, from := range p.sources[:x.size] {
		if from != nobody {
			x.admit(s, &s.members[i], from, p.slots[i], p)
		}
	}
	x.finish(step{kind: propose, term: p.term, entry: p.entry, sources: p.sources, slots: p.slots})
}

// admit makes the master start afresh with a run, and begin a new round.
func (m *model) admit(s *state, mem *member, from source, slot int, p proposal) {
	if from == noRun {
		mem.suspendedBy |= only(p.entry)
		if m.weakened == suspensionKeepsProof {
			return
		}
	}
	mem.admittedBy |= only(p.entry)
	if from != departed && from != noRun {
		m.stopOldRuns(mem, from)
		r := mem.start(from, slot)
		r.admittedBy |= only(p.entry)
		if !m.isNameless(r) {
			r.enter(p.term)
		}
		if mem.delayed.from&r.admittedBy != 0 {
			mem.delayed.from |= only(p.entry)
		}
	}
	*mem.progressAt(p.term) = progress{}
	for i := range m.size {
		m.forgetEcho(&s.members[i], p.term)
	}
}

func (m *model) forgetEcho(mem *member, term uint8) {
	if mem.delayed.term == term {
		mem.delayed.currentRound = false
	}
	p := mem.progressAt(term)
	if m.weakened != noCommitRound && (m.weakened != staleLostReports || !p.lost) {
		p.echoed, p.lost = false, false
	}
}

// proposeChanges makes voters of learners, or removes voters for good, or both. The
// master must have committed an entry of its own, and every earlier change.
func (x *expansion) proposeChanges(p proposal) {
	record, changes := x.from.terms[p.term], x.changes(x.from)
	opened := record.commit != 0 || p.term == 1 && !x.coldStart
	if !opened || (changes&record.log).last() > record.commit {
		return
	}
	x.raiseVersion(p.term)
	if changes.count() > x.maxChanges {
		return
	}
	voters := x.votersAfter(x.from, record.log)
	if !x.announcesChanges(x.from) {
		x.eachChange(voters, record.log, func(changed memberSet) { x.proposeChange(p, changed, 0, false) })
		return
	}
	x.announceChanges(p, voters)
	announcement, stands := x.announcement(x.from, record.log)
	if !stands || x.termOf[announcement] != p.term || announcement > record.commit {
		return
	}
	if x.hasReturnSince(x.from, record.log, announcement) && x.weakened != returnAfterAnnouncement {
		return
	}
	x.eachChange(voters, record.log, func(changed memberSet) {
		isAnnounced := x.mustSayItShrinks(voters, voters^changed) == x.announcesFewer(x.from, record.log)
		if isAnnounced && changed&^voters == x.joining(x.from, record.log) {
			x.eachBacking(p.term, voters, voters^changed, func(holders memberSet, word bool) { x.proposeChange(p, changed, holders, word) })
		}
	})
}

// proposeChange is one step with the holders' acknowledgements of the announcement.
func (x *expansion) proposeChange(p proposal, changed, holders memberSet, word bool) {
	s := x.begin()
	log := s.terms[p.term].log
	announcement, _ := x.announcement(s, log)
	s.terms[p.term].log |= only(p.entry)
	for i := range x.size {
		mem := &s.members[i]
		if changed.has(i) {
			mem.changedBy |= only(p.entry)
		}
		if holders.has(i) {
			r := mem.admitted(mem.lastAdmission(log))
			*r = x.appended(s, *r, p.term, announcement)
		}
	}
	if word {
		x.destroyFormer(s, s.terms[p.term].log)
	}
	if x.canBeStopped(s) {
		s.violation = stoppedByMinority
	}
	if x.tolerates(s, 0) {
		x.finish(step{kind: change, term: p.term, entry: p.entry})
	}
}

// isNameless reports whether a run may have no identity yet. Such a run answers every master, and heeds none. In
// internal/core/consensus that is announceRun. It is still free to follow one here, as a run with a damaged disk is.
func (m *model) isNameless(r *run) bool { return m.nameless && r.lost }

// hearEchoes gives a master the reply to its current round from each run that it
// admitted last and that is in its term. Hearing it early only lets it do more.
func (m *model) hearEchoes(s *state, term uint8) {
	for i := range m.size {
		mem := &s.members[i]
		if r := mem.admitted(mem.lastAdmission(s.terms[term].log)); r != nil && (r.term == term || m.isNameless(r)) && !m.ignores(r) {
			p := mem.progressAt(term)
			p.echoed, p.lost = true, p.lost || r.lost || r.stranded && m.weakened == strandedIsExcused
		}
	}
}

// commit lets a master commit what it can, and reports whether it did.
func (m *model) commit(s *state, term uint8) bool {
	record := &s.terms[term]
	known := record.log & m.committed(s, term)
	c := m.configurationOf(s, record.log, known, false)
	for k := record.log.last(); k >= m.firstOf[term] && k > record.commit; k-- {
		if m.quorum(c, m.acknowledgements(s, term, k, known)) {
			record.commit = k
			return true
		}
	}
	return false
}

// acknowledgements counts a master's answers for entry k. An admission is settled
// if the master knows that it is committed, or the run that it admits cites it.
// We let the master know of all that any master up to its own term has committed.
// In internal/core/consensus this is isHeldByQuorum.
func (m *model) acknowledgements(s *state, term uint8, k entry, known entrySet) tally {
	var t tally
	record := s.terms[term]
	lastReturn := m.lastVouchedReturn(s, record.log, known)
	for i := range m.size {
		p, admission := s.members[i].progressAt(term), s.members[i].lastAdmission(record.log)
		holds := p.match >= max(k, admission)
		vouch := m.weighVouch(&s.members[i], s.members[i].admitted(admission), record.log, known)
		settled := known.has(admission) || s.members[i].cites(admission, term) || m.weakened == uncommittedAcks ||
			m.admitsItself(&s.members[i], record.log, admission) || vouch == sure
		switch {
		case holds && settled && p.echoed:
			t.add(i, sure)
		case holds && settled:
			t.sure |= onlyMember(i)
		case !p.echoed:
		case p.lost:
			if m.excusesLost(admission, lastReturn, k) {
				t.add(i, lost)
			}
		case holds && (admission <= k || m.weakened == doubtfulStaysUnadmitted):
			t.add(i, vouch)
		}
	}
	return t
}

// forgetProgress erases what a master knows that can make no more difference, so
// that fewer states differ. Echoes matter only while an admission is uncommitted.
func (m *model) forgetProgress(s *state, term uint8, isMaster bool) {
	record, pending := s.terms[term], false
	for i := range m.size {
		pending = pending || isMaster && s.members[i].lastAdmission(record.log) > record.commit
	}
	for i := range m.size {
		mem := &s.members[i]
		p := mem.progressAt(term)
		if !isMaster || p.match <= record.commit {
			p.match = 0
		}
		if !pending {
			p.echoed, p.lost = false, false
		}
		if !isMaster && mem.delayed.term == term {
			mem.delayed = reply{}
		}
	}
}
