package main

import "math/bits"

const (
	maxMembers = 8
	maxTerms   = 4
	maxEntries = 16
)

// An entry is a number. Entry 0 founds the cell, and each term has a block of
// the numbers after it. An entry determines all that precedes it, so a log is
// named by its last entry, and of two logs the greater is the more up to date.
type entry = uint8

// An entrySet has one bit for each entry.
type entrySet uint16

func only(e entry) entrySet         { return 1 << e }
func (s entrySet) has(e entry) bool { return s>>e&1 != 0 }
func (s entrySet) count() int       { return bits.OnesCount16(uint16(s)) }
func (s entrySet) last() entry      { return entry(bits.Len16(uint16(s)) - 1) }

// all yields the entries in order.
func (s entrySet) all(yield func(entry) bool) {
	for s != 0 && yield(entry(bits.TrailingZeros16(uint16(s)))) {
		s &= s - 1
	}
}

// A memberSet has one bit for each member.
type memberSet uint16

func onlyMember(i int) memberSet   { return 1 << i }
func (s memberSet) has(i int) bool { return s>>i&1 != 0 }
func (s memberSet) count() int     { return bits.OnesCount16(uint16(s)) }

type role uint8

const (
	stopped role = iota
	follower
	voter // it has answered the campaign that is under way
	candidate
	master
)

// A run is one start of a replica's process, with its disk. It needs no random
// id here: it is known by the admissions that name it.
type run struct {
	admittedBy entrySet
	vouchedFor entrySet // the entries that an operator's word for it covers; empty if he has given none
	proof      entry    // the admission that it cites, or noProof
	role       role
	term       uint8
	log        entry
	floor      entry // see refill.go; zero once its log has come that far
	lost       bool
	stranded   bool // it left a witness behind on its own machine, and has not been proven since
}

const noProof entry = maxEntries

// A progress is what a master knows of the run that it last admitted for a member.
type progress struct {
	match  entry // zero unless it is beyond the master's commit index
	echoed bool  // the run has answered the master's current round
	lost   bool  // and said in that answer that it is lost
}

// A member holds all that the state says about one member id. Nothing else in
// the state names a member, so their order is of no account.
type member struct {
	runs        [2]run
	witness     run      // the next run that a witness left behind would allow; its role is stopped if there is none
	admittedBy  entrySet // the entries that admit any run of it
	suspendedBy entrySet // those of its admissions that name no run
	changedBy   entrySet // the entry that makes it a voter, and the one that removes it
	announcedBy entrySet // the announcements that it is to become a voter
	destroyed   bool     // no run of it can start on an old disk
	bad         bool     // no replica can see this
	votedIn     uint8    // the last term in which any run of it has voted while it was bad

	progress  [maxTerms]progress // by the master's term, less one
	vote      answer             // in the campaign that is under way
	confirmed bool
	delayed   reply
	holds     bool // it has told the others that it holds the entry of the early poll
}

// A termRecord is what the master of a term has done. It outlives the master,
// whose messages may arrive at any later time.
type termRecord struct {
	log    entrySet // empty until the term is won
	commit entry    // the last entry of its own that it has committed, or zero
}

type state struct {
	members   [maxMembers]member
	terms     [maxTerms + 1]termRecord // there is no term 0
	violation violation
	poll      earlyPoll // see learn.go

	// See overlap.go.
	announcements entrySet
	shrinkings    entrySet // those that announce fewer voters; see silence.go
	horizon       entry
	old           entrySet // what had been proposed when the horizon last moved; only for a weakening

	raised, earlyFormersFree bool // see migration.go
	vouches, drops           uint8
}

func (s *state) won(term uint8) bool { return term <= maxTerms && s.terms[term].log != 0 }

func (m *member) progressAt(term uint8) *progress { return &m.progress[term-1] }

// lastAdmission returns the member's last admission in a log. The founding
// entry counts as one for every member.
func (m *member) lastAdmission(log entrySet) entry { return (m.admittedBy & log).last() }

// admitted returns the member's run that the entry admits, or nil if that has stopped.
func (m *member) admitted(e entry) *run {
	for j := range m.runs {
		if m.runs[j].admittedBy.has(e) {
			return &m.runs[j]
		}
	}
	return nil
}

// cites reports whether a run of the member cites an admission to the master of a term.
func (m *member) cites(e entry, term uint8) bool {
	r := m.admitted(e)
	return r != nil && r.term == term && r.proof == e
}

func (r *run) enter(term uint8) {
	if term <= r.term {
		return
	}
	r.term = term
	if r.role != voter || !r.lost { // a report of being lost stands in any term
		r.role = follower
	}
}

// entries returns the log that ends in e.
func (m *model) entries(s *state, e entry) entrySet {
	if e == 0 {
		return only(0)
	}
	return s.terms[m.termOf[e]].log & (only(e)<<1 - 1)
}

// committed returns what the masters up to a term have committed. A replica in
// that term can know of no more.
func (m *model) committed(s *state, term uint8) entrySet {
	set := only(0)
	for t := uint8(1); t <= min(term, m.terms); t++ {
		set |= m.entries(s, s.terms[t].commit)
	}
	return set
}

// proposed returns every entry that there has been.
func (m *model) proposed(s *state) entrySet {
	set := only(0)
	for _, t := range s.terms {
		set |= t.log
	}
	return set
}

// changes returns the entries that set the membership, the founding included.
func (m *model) changes(s *state) entrySet {
	var set entrySet
	for i := range m.size {
		set |= s.members[i].changedBy
	}
	return set
}

// votersAfter returns the last membership in a log.
func (m *model) votersAfter(s *state, log entrySet) memberSet {
	var voters memberSet
	for i := range m.size {
		if (s.members[i].changedBy & log).count() == 1 {
			voters |= onlyMember(i)
		}
	}
	return voters
}

// removed returns the members whose removal is committed.
func (m *model) removed(s *state) memberSet {
	var set memberSet
	if m.maxChanges == 0 {
		return set
	}
	committed := m.committed(s, m.terms)
	for i := range m.size {
		if (s.members[i].changedBy & committed).count() == 2 {
			set |= onlyMember(i)
		}
	}
	return set
}

// find returns the member and the run that have a role in a term, or in any
// term if that is zero. The run is nil if there is none.
func (m *model) find(s *state, role role, term uint8) (int, *run) {
	for i := range m.size {
		for j := range s.members[i].runs {
			if r := &s.members[i].runs[j]; r.role == role && (term == 0 || r.term == term) {
				return i, r
			}
		}
	}
	return 0, nil
}
