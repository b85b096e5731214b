package main

// appends takes every step in which a run gets a master's log up to some entry.
// The message may be any that the master has ever sent, and the master may be
// gone. A master's own disk is written in the same way, and so may lag.
func (x *expansion) appends() {
	for term := uint8(1); term <= x.terms; term++ {
		_, sender := x.find(x.from, master, term)
		for i := range x.size {
			for j, r := range x.from.members[i].runs {
				if r.role != stopped && r.term <= term {
					x.appendsTo(step{member: i, slot: j, term: term}, sender != nil)
				}
			}
		}
	}
}

// appendsTo leaves out the messages that would only hold the run back, by giving
// it a later term or log. It can still get those when something depends on it.
func (x *expansion) appendsTo(to step, isMaster bool) {
	mem, record := &x.from.members[to.member], x.from.terms[to.term]
	before, admission := mem.runs[to.slot], mem.lastAdmission(record.log)
	heard := isMaster && (before.admittedBy.has(admission) || x.weakened == anyRunsAcks)
	least := max(admission, x.firstOf[to.term], record.commit+1, mem.progressAt(to.term).match+1)
	for k := range record.log.all {
		to.entry = k
		after := x.appended(x.from, before, to.term, k)
		switch {
		case heard && k >= least:
			x.deliver(to, acknowledge, after)
		case x.newProof(x.from, mem, &after) != noProof,
			after.log < before.log,
			heard && k == 0 && before.lost && before.term < to.term:
			x.deliver(to, follow, after)
		}
		if heard && x.lateReplies && (k >= least || k == 0) && !x.anyDelayed() {
			x.deliver(to, delayReply, after)
		}
	}
}

// appended returns a run as it is after a master has sent it its log up to k.
func (m *model) appended(s *state, r run, term uint8, k entry) run {
	r.enter(term)
	withdraws := r.role == voter && !r.lost && m.weakened != confirmsAfterFollowing
	if r.role == candidate || withdraws {
		r.role = follower
	}
	if !m.entries(s, r.log).has(k) {
		r.log = k
	}
	if r.log >= r.floor {
		r.floor = 0
	}
	return r
}

func (x *expansion) deliver(to step, kind stepKind, after run) {
	s := x.begin()
	mem := &s.members[to.member]
	if kind == acknowledge && x.weakened == ackBeforeSync && after.role != master {
		after = run{role: follower, proof: noProof, term: after.term, log: mem.runs[to.slot].log}
	}
	if kind == acknowledge && x.weakened == refillAcknowledges && mem.runs[to.slot].isRefilling() {
		after.log, after.floor = 0, to.entry
	}
	mem.runs[to.slot] = after
	switch kind {
	case acknowledge:
		mem.progressAt(to.term).match = to.entry
	case delayReply:
		mem.delayed = reply{after.admittedBy, to.term, to.entry, after.lost, true}
	default:
		x.prove(s, mem, &mem.runs[to.slot])
	}
	to.kind = kind
	x.finish(to)
}

// newProof returns the admission by which a run can now become proven, or noProof.
// That is its member's last admission in its own log, if it names this run and
// the master of the run's term can say that it is committed. In internal/core/consensus
// this is proveIfAdmitted.
func (m *model) newProof(s *state, mem *member, r *run) entry {
	if r.role == stopped || !s.won(r.term) {
		return noProof
	}
	held, told := m.entries(s, r.log), s.terms[r.term].log&m.committed(s, r.term)
	switch m.weakened {
	case proofInAnyTerm:
		told = m.committed(s, m.terms)
	case proofByIndex:
		if m.entries(s, mem.lastAdmission(held)).count() <= told.count() {
			told = held
		}
	}
	if e := mem.lastAdmission(held); e != r.proof && r.admittedBy.has(e) && told.has(e) {
		return e
	}
	return noProof
}

func (m *model) prove(s *state, mem *member, r *run) {
	if e := m.newProof(s, mem, r); e != noProof {
		r.proof, r.lost, r.stranded = e, false, false
		r.vouchedFor = 0
	}
}

// proveAll proves each run that needs only a heartbeat, since that only lets it
// do more. A lost run is left to a step of its own: until then it can report.
func (m *model) proveAll(s *state) {
	for i := range m.size {
		mem := &s.members[i]
		for j := range mem.runs {
			if r := &mem.runs[j]; !r.lost && r.admittedBy != 0 && r.admittedBy.last() != 0 {
				m.prove(s, mem, r)
			}
		}
	}
}

// A reply is one that is delayed on its way to a master, across any number of
// restarts and admissions. Other replies are heard at once or never.
type reply struct {
	from         entrySet // the admissions of the run that sent it
	term         uint8    // zero if there is no reply
	index        entry
	lost         bool
	currentRound bool // it echoes what is still the master's current round
}

func (x *expansion) anyDelayed() bool {
	for i := range x.size {
		if x.from.members[i].delayed.term != 0 {
			return true
		}
	}
	return false
}

// lateArrivals takes the step in which the delayed reply arrives. If it is not
// from the run that was admitted last, it is dropped here. The master may instead
// admit its sender again, which proposals allows for at any time.
func (x *expansion) lateArrivals() {
	for i := range x.size {
		late := x.from.members[i].delayed
		if late.term == 0 {
			continue
		}
		s := x.begin()
		mem := &s.members[i]
		mem.delayed = reply{}
		if late.from.has(mem.lastAdmission(s.terms[late.term].log)) {
			p := mem.progressAt(late.term)
			current := late.currentRound || x.weakened == anyEchoedRound
			p.match = max(p.match, late.index)
			p.echoed = p.echoed || current
			p.lost = p.lost || late.lost && (current || x.weakened == lateLostReport)
		}
		x.finish(step{kind: arrive, member: i, term: late.term})
	}
}
