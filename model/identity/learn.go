package main

// Followers learn of a commit from one another: see internal/core/consensus/learn.go.
//
// A master that holds an entry of its own term names the runs that would commit it. From then on it takes no part: it may
// admit others in their place, change the membership, or stop. The entry is committed once enough of those runs have held it
// in that term. Here any quorum of the runs that it could have named will do, and one such poll is under way at a time.

// An earlyPoll is what the master knew when it named them.
type earlyPoll struct {
	term       uint8 // zero if there is none
	entry      entry
	log, known entrySet
}

func (p earlyPoll) pack() uint64 {
	return uint64(p.term) | uint64(p.entry)<<8 | uint64(p.log)<<16 | uint64(p.known)<<32
}

// earlyPolls takes every step in which a master begins such a poll.
func (x *expansion) earlyPolls() {
	for term := uint8(1); term <= x.terms && x.from.poll.term == 0; term++ {
		self, r := x.find(x.from, master, term)
		if r == nil {
			continue
		}
		record := x.from.terms[term]
		for k := range record.log.all {
			isOwn := k >= x.firstOf[term] || x.weakened == learnsOfEarlierTerms
			isSynced := x.from.members[self].progressAt(term).match >= k || r.log >= k && k < x.firstOf[term] || x.weakened == pollsBeforeSync
			known := record.log & x.committed(x.from, term)
			if !isOwn || !isSynced || known.has(k) {
				continue
			}
			s := x.begin()
			s.poll = earlyPoll{term, k, record.log, known}
			for i := range x.size {
				mem := &s.members[i]
				mem.holds = x.mayBeNamed(s, mem) && (i == self || mem.progressAt(term).match >= k)
			}
			x.finish(step{kind: pollEarly, term: term, entry: k})
		}
	}
}

func (m *model) mayBeNamed(s *state, mem *member) bool {
	return s.poll.known.has(mem.lastAdmission(s.poll.log)) || m.weakened == namesUnsettledRuns
}

// holdings takes every step in which a named run syncs the entry, and tells the others.
func (x *expansion) holdings() {
	p := x.from.poll
	for i := 0; i < x.size && p.term != 0; i++ {
		mem := &x.from.members[i]
		for j, r := range mem.runs {
			isNamed := r.admittedBy.has(mem.lastAdmission(p.log)) || x.weakened == anyRunHolds
			if mem.holds || r.role == stopped || !isNamed || !x.mayBeNamed(x.from, mem) {
				continue
			}
			s := x.begin()
			switch {
			case r.term <= p.term:
				s.members[i].runs[j] = x.appended(s, r, p.term, p.entry)
			case x.weakened != holdsInAnyTerm:
				continue
			}
			s.members[i].holds = true
			x.finish(step{kind: hold, member: i, slot: j, term: p.term, entry: p.entry})
		}
	}
}

// learn commits the entry if a quorum holds it, and forgets a poll that can make no more difference.
func (m *model) learn(s *state) {
	p := s.poll
	var t tally
	for i := range m.size {
		if s.members[i].holds {
			t.sure |= onlyMember(i)
		}
	}
	if m.quorum(m.configurationOf(s, p.log, p.known, false), t) {
		s.terms[p.term].commit = max(s.terms[p.term].commit, p.entry)
	}
	if s.terms[p.term].commit >= p.entry {
		s.poll = earlyPoll{}
		for i := range m.size {
			s.members[i].holds = false
		}
	}
}
