package main

// A model is the rules together with the bounds of one search.
type model struct {
	bounds
	weakened weakening

	size    int   // voters and learners
	terms   uint8 // how many have a master; the next one's election is only checked
	firstOf [maxTerms + 2]entry
	termOf  [maxEntries]uint8
}

// The flags in main.go describe the bounds.
type bounds struct {
	voters, learners int
	termEntries      []int
	maxAdmissions    int
	maxChanges       int
	minVoters        int
	maxBad           int

	restarts, rollbacks, wipes bool
	coldStart                  bool
	emptyDisks                 int
	stepwise, lateReplies      bool
	nameless                   bool
	witnesses, leftBehind      bool
	strands                    bool
	limit                      int // see migration.go
	maxVouches                 int
	destroysImages             bool
	maxSuspensions, dead, away int
	copies, writes             bool
	onlyExpiredAdmits          bool
	declared, wideWord         bool // see silence.go
	soleExpires, growing       bool // see overlap.go
	maxDrops                   int  // see refill.go
	lostDrops                  bool
	pollsEarly                 bool // see learn.go
}

func newModel(b bounds, weakened weakening) *model {
	m := &model{bounds: b, weakened: weakened, size: b.voters + b.learners, terms: uint8(len(b.termEntries))}
	next := entry(1)
	for t, count := range b.termEntries {
		m.firstOf[t+1] = next
		for range count {
			m.termOf[next] = uint8(t + 1)
			next++
		}
	}
	m.firstOf[m.terms+1] = next
	if !b.coldStart {
		m.termOf[0] = 1
	}
	return m
}

// initial returns the first state. Usually the first member is master of term 1,
// and the founding entry has proven every run. In a cold start the whole cell has
// just restarted: nobody is proven, and there is no master.
func (m *model) initial() state {
	var s state
	for i := range m.size {
		mem := &s.members[i]
		mem.admittedBy = only(0)
		if i < m.voters {
			mem.changedBy = only(0)
		}
		if m.growing && (i == m.voters || i == m.voters+1) {
			mem.announcedBy = only(0)
		}
		mem.runs[0] = run{role: follower, term: 1, admittedBy: only(0), proof: 0}
		if m.coldStart {
			mem.bad = i < m.emptyDisks
			mem.runs[0] = run{role: follower, proof: noProof, lost: mem.bad}
		}
		if i >= m.voters-m.away && i < m.voters {
			mem.suspendedBy = only(0)
		}
		if i >= m.voters-m.dead && i < m.voters {
			mem.runs[0] = run{}
			if m.maxSuspensions > 0 {
				mem.suspendedBy = only(0)
			}
		}
	}
	if !m.coldStart {
		s.members[0].runs[0].role = master
		s.terms[1].log = only(0)
	}
	return s
}

// An expansion makes the successors of one state.
type expansion struct {
	*model
	from  *state
	next  state
	yield func(next *state, how step)
}

// expand yields each state that one step leads to. The pointer is good only for the call.
func (x *expansion) expand(from *state) {
	x.from = from
	x.elections()
	x.proposals()
	x.appends()
	x.recoveries()
	if x.maxVouches > 0 {
		x.vouchings()
	}
	if x.maxChanges > 0 && x.announcesChanges(from) {
		x.letTimePass()
	}
	if x.stepwise {
		x.campaigns()
	}
	if x.lateReplies {
		x.lateArrivals()
	}
	if x.witnesses {
		x.witnessSteps()
	}
	if x.maxDrops > 0 {
		x.drops()
	}
	if x.pollsEarly {
		x.earlyPolls()
		x.holdings()
	}
	if x.weakened == clonedMemory {
		x.clones()
	}
}

// begin returns a copy of the state for a step to change.
func (x *expansion) begin() *state {
	x.next = *x.from
	return &x.next
}

// finish ends a step with all that follows from it at once.
func (x *expansion) finish(how step) {
	s := &x.next
	if s.violation == none {
		x.runMasters(s)
		if s.poll.term != 0 {
			x.learn(s)
		}
		x.proveAll(s)
		if x.stepwise {
			x.forgetCampaign(s)
		}
		x.recover(s)
		s.violation = x.judge(s)
		if x.maxChanges > 0 && s.violation == none && !x.tolerates(s, 0) {
			return // a change has been committed among too many bad disks
		}
	}
	x.yield(s, how)
}

func (m *model) runMasters(s *state) {
	for term := uint8(1); term <= m.terms; term++ {
		_, r := m.find(s, master, term)
		if r != nil {
			m.hearEchoes(s, term)
			for m.commit(s, term) { // a commit may settle an admission, and so allow another
			}
		}
		m.forgetProgress(s, term, r != nil)
	}
}
