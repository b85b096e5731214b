package main

// An election is usually one step: the moment at which the candidate asks for
// confirmations. All the runs that go on to confirm are alive then, and nothing
// is lost by supposing that they voted no sooner. campaign.go checks that
// argument by taking an election step by step.

// A bid is what a candidate asks votes for, and what it counts them against.
type bid struct {
	term       uint8
	log        entry
	admissions entrySet // where it looks for each member's last admission
	known      entrySet // what it has applied
	configuration
}

// bids yields every bid that there could be for a term.
func (m *model) bids(s *state, term uint8, yield func(bid)) {
	for last := range m.proposed(s).all {
		if m.termOf[last] < term {
			m.bidsWith(s, term, last, yield)
		}
	}
}

// bidsWith yields the bids of a candidate with a given log. Under the true rules
// it gains most by having applied all that is committed, so no less is tried.
func (m *model) bidsWith(s *state, term uint8, last entry, yield func(bid)) {
	log := m.entries(s, last)
	committed := log & m.committed(s, term)
	for upTo := range committed.all {
		applied := m.entries(s, upTo)
		if applied != committed && !m.mayLag(s, log, applied) {
			continue
		}
		b := bid{term, last, log, applied, m.configurationOf(s, log, applied, true)}
		if m.weakened == appliedAdmissions {
			b.admissions = applied
		}
		yield(b)
	}
}

// mayLag reports whether a weakening makes it worth trying a replica that has
// applied less than it might. None is ever two changes of membership behind.
func (m *model) mayLag(s *state, log, applied entrySet) bool {
	switch m.weakened {
	case appliedAdmissions, appliedMembership, jointCommits, pendingReturnIgnored:
		return (m.changes(s) & log &^ applied).count() <= 1
	}
	return false
}

// voteOf returns how a run answers a bid.
func (m *model) voteOf(mem *member, r *run, b bid) answer {
	switch {
	case r.role == stopped:
		return silent
	case r.lost:
		return lost
	case r.term >= b.term || r.log > b.log || r.floor > b.log:
		return silent
	case r.stranded && m.weakened == strandedIsExcused:
		return lost
	case r.stranded:
		return silent
	}
	return m.weigh(mem, r, b)
}

// weigh returns how a candidate counts the vote of a run that is not lost. In
// internal/core/consensus it is weighVote.
func (m *model) weigh(mem *member, r *run, b bid) answer {
	admission := mem.lastAdmission(b.admissions)
	isSure := r.proof == admission
	switch m.weakened {
	case anyProvenRun:
		isSure = r.proof != noProof
	case uncommittedVotes:
		isSure = r.admittedBy.has(admission)
	case booleanProof:
		isSure = r.admittedBy.has(admission) && r.proof != noProof
	case fullVotes:
		isSure = true
	}
	if isSure {
		return sure
	}
	return m.weighVouch(mem, r, b.admissions, b.known)
}

// A ballot is one way in which a member can answer a bid.
type ballot struct {
	from   source
	answer answer
}

// ballots appends the ways in which member i can answer a bid.
func (m *model) ballots(s *state, i int, b bid, list []ballot) []ballot {
	mem := &s.members[i]
	for j := range mem.runs {
		if r := &mem.runs[j]; b.joining.has(i) && m.isUnpromoted(s, mem, r) {
			list = append(list, ballot{running + source(j), lost}) // a report, for which it enters no term
		} else if a := m.voteOf(mem, r, b); a != silent {
			list = append(list, ballot{running + source(j), a})
		}
	}
	if m.rollbacks && !mem.destroyed {
		list = append(list, ballot{rolledBack, m.weigh(mem, &run{proof: noProof}, b)})
	}
	if m.wipes {
		list = append(list, ballot{wiped, lost})
	}
	if a := m.impostorsVote(s, i, b); a != silent {
		list = append(list, ballot{impostor, a})
	}
	return list
}

// impostorsVote returns the answer that a weakening lets something give for
// member i without making that member bad.
func (m *model) impostorsVote(s *state, i int, b bid) answer {
	switch m.weakened {
	case lostAgain:
		if s.members[i].admittedBy != only(0) {
			return lost
		}
	case noMemberIDs, formerStandsIn:
		for j := range m.size {
			namesake := &s.members[j]
			reused := m.removed(s).has(j) && s.members[i].changedBy > namesake.changedBy
			switch {
			case !reused || s.members[i].changedBy.has(0):
			case m.weakened == formerStandsIn:
				return lost
			case m.voteOf(namesake, &namesake.runs[0], b) >= doubtful:
				return doubtful
			}
		}
	}
	return silent
}

// winnable reports whether a bid could get a quorum. It is a quick test that
// takes each member's best answer and does not ask who the candidate is.
func (m *model) winnable(s *state, b bid) bool {
	var free, withFaults tally
	for i := range m.size {
		var buffer [5]ballot
		for _, ballot := range m.ballots(s, i, b, buffer[:0]) {
			withFaults.add(i, ballot.answer)
			if !ballot.from.isFault() {
				free.add(i, ballot.answer)
			}
		}
	}
	useful := b.voters() & (withFaults.answered&^free.answered | withFaults.notLost&^free.notLost | withFaults.sure&^free.sure)
	for faulty := useful; ; faulty = (faulty - 1) & useful { // every subset
		t := withFaults.without(^faulty)
		t = tally{t.sure | free.sure, t.answered | free.answered, t.notLost | free.notLost, t.current | free.current}
		if m.quorum(b.configuration, t) && m.tolerates(s, faulty) {
			return true
		}
		if faulty == 0 {
			return false
		}
	}
}

// An election is a bid with the ballots chosen so far.
type election struct {
	bid
	sources [maxMembers]source
	tally   tally
	faulty  memberSet
}

// elections takes every step in which a term is won.
func (x *expansion) elections() {
	for term := uint8(1); term <= x.terms+1; term++ {
		x.bids(x.from, term, func(b bid) {
			if x.worthWinning(x.from, b) && x.winnable(x.from, b) {
				x.chooseBallots(election{bid: b}, 0)
			}
		})
	}
}

// worthWinning reports whether winning would be a violation, or begin a term within the bounds.
func (m *model) worthWinning(s *state, b bid) bool {
	return b.term <= m.terms || m.judgeBid(s, b) != none
}

// chooseBallots tries every choice of ballot for the members from i on.
func (x *expansion) chooseBallots(e election, i int) {
	if i == x.size {
		if x.quorum(e.configuration, e.tally) {
			x.chooseCandidate(e)
		}
		return
	}
	x.chooseBallots(e, i+1)
	var buffer [5]ballot
	for _, ballot := range x.ballots(x.from, i, e.bid, buffer[:0]) {
		with := e
		with.sources[i] = ballot.from
		with.tally.add(i, ballot.answer)
		if ballot.from.isFault() {
			with.faulty |= onlyMember(i)
		}
		if with.faulty == e.faulty || x.tolerates(x.from, with.faulty) {
			x.chooseBallots(with, i+1)
		}
	}
}

// chooseCandidate lets each voter in turn be the winner. A vote that the quorum
// does not need would only hold its run back, so none but the winner's is spare.
func (x *expansion) chooseCandidate(e election) {
	var spare memberSet
	for i := range x.size {
		if e.sources[i] != nobody && x.quorum(e.configuration, e.tally.without(onlyMember(i))) {
			spare |= onlyMember(i)
		}
	}
	for i := range x.size {
		if spare&^onlyMember(i) == 0 && x.mayCampaign(x.from, i, e.sources[i], e.bid) {
			x.eachSlot(i, e.sources[i], func(slot int) { x.win(e, i, slot) })
		}
	}
}

// mayCampaign reports whether a run of member i can make a bid. It must have
// been a voter at some point in the log, and hold that log or be able to get it.
func (m *model) mayCampaign(s *state, i int, from source, b bid) bool {
	mem := &s.members[i]
	if mem.changedBy&m.entries(s, b.log) == 0 {
		return false
	}
	if !from.isRunning() {
		return from == rolledBack
	}
	r := &mem.runs[from-running]
	if m.voteOf(mem, r, b) < doubtful {
		return false
	}
	for term := max(r.term, 1); term < b.term; term++ {
		if s.terms[term].log.has(b.log) {
			return true
		}
	}
	return r.log == b.log
}

func (x *expansion) win(e election, winner, slot int) {
	s := x.begin()
	for i, from := range e.sources[:x.size] {
		mem := &s.members[i]
		mem.bad = mem.bad || from.isFault()
		x.stopOldRuns(mem, from)
		if !e.tally.notLost.has(i) {
			if from != nobody {
				x.recordReport(mem, e.term)
			}
			continue
		}
		x.recordVote(mem, e.term)
		if from.isRunning() {
			mem.runs[from-running].enter(e.term)
		}
	}
	r := s.members[winner].start(e.sources[winner], slot)
	r.term, r.log, r.floor = e.term, e.log, 0
	x.becomeMaster(s, r, e.bid)
	x.finish(step{kind: elect, member: winner, slot: slot, term: e.term, entry: e.log, sources: e.sources})
}

func (m *model) becomeMaster(s *state, r *run, b bid) {
	s.violation = m.judgeBid(s, b)
	if s.violation == none {
		r.role = master
		s.terms[b.term].log = m.entries(s, b.log)
	}
}
