package main

// A fault is not a step of its own. A new run starts only at the moment when it
// votes, campaigns or is admitted, since until then it could affect nobody. The
// member's old run lives on beside it for as long as it likes, so a rollback, a
// wipe and a copy are all one thing. A run that only votes is gone afterwards:
// its member is bad by then, and can start another that remembers less.

// A source says which run of a member acts in a step.
type source uint8

const (
	nobody     source = iota
	running           // the run in the first slot
	_                 // the run in the second
	restarted         // a new run on the sound disk of the first
	_                 // or of the second
	rolledBack        // a new run on any disk that the member may have had
	wiped             // a new run on an empty disk
	departed          // a run that had stopped before its reply arrived
	noRun             // see suspend.go
	impostor          // see impostorsVote
)

func (f source) isRunning() bool { return f == running || f == running+1 }
func (f source) isRestart() bool { return f == restarted || f == restarted+1 }
func (f source) isFault() bool   { return f == rolledBack || f == wiped }

// eachSlot yields where a run of member i may be kept. If the member has two
// runs already, either makes way for a new one.
func (x *expansion) eachSlot(i int, from source, yield func(slot int)) {
	runs := &x.from.members[i].runs
	switch {
	case from.isRunning():
		yield(int(from - running))
	case from.isRestart():
		yield(int(from - restarted))
	case runs[0].role == stopped:
		yield(0)
	case runs[1].role == stopped:
		yield(1)
	default:
		yield(0)
		yield(1)
	}
}

// start returns the run that acts, starting it first if it is new. A rolled-back
// disk is as old as can be, since it can then catch up to any other.
func (m *member) start(from source, slot int) *run {
	r := &m.runs[slot]
	switch {
	case from.isRestart():
		*r = run{role: follower, proof: noProof, term: r.term, log: r.log, floor: r.floor, lost: r.lost, stranded: r.stranded}
	case from.isFault():
		*r = run{role: follower, proof: noProof, lost: from == wiped}
		m.bad = true
	}
	return r
}

// stopOldRuns is for a member whose disk goes bad, in a search without copies.
func (m *model) stopOldRuns(mem *member, from source) {
	if from.isFault() && !m.copies {
		mem.runs = [2]run{}
	}
}

// tolerates reports whether more members may go bad. The bad must be fewer than half of the committed voters, and of
// those of each change that may yet commit. A cell that keeps its voters allows for exactly half as well.
func (m *model) tolerates(s *state, more memberSet) bool {
	bad := more | m.badMembers(s)
	if m.maxChanges == 0 {
		return bad.count() <= min(m.maxBad, m.voters/2)+int(bit(m.weakened == oneMoreBad))
	}
	former := m.formersThatCount(s)
	holds := func(log entrySet) bool {
		voters := m.votersAfter(s, log)
		return (bad & (voters | former)).count() <= min(m.maxBad, (voters.count()-1)/2)
	}
	committed := m.committed(s, m.terms)
	for change := range m.changes(s).all {
		if change > committed.last() && !holds(m.entries(s, change)) && m.weakened != pendingNotCounted {
			return false
		}
	}
	return holds(committed)
}

func (m *model) badMembers(s *state) (bad memberSet) {
	for i := range m.size {
		if s.members[i].bad {
			bad |= onlyMember(i)
		}
	}
	return bad
}

// isCurrent reports whether a run is proven by its member's last admission, among
// those that are committed or may yet be. An entry that a later commit has passed
// over never will be.
func (m *model) isCurrent(s *state, mem *member, r *run) bool {
	viable := m.committed(s, m.terms)
	if m.weakened != pendingAdmissionIgnored {
		viable |= ^(only(viable.last()) - 1)
	}
	return r.role != stopped && r.proof == mem.lastAdmission(viable)
}

// recordVote notes a bad member's vote. That is needed only if half of some
// membership may be bad, for then the two halves could take turns to be copied.
func (m *model) recordVote(mem *member, term uint8) {
	halfMayBeBad := m.maxChanges == 0 && m.voters%2 == 0
	if mem.bad && (halfMayBeBad || m.maxSuspensions > 0 && m.copies) { // half of the unsuspended may be bad
		mem.votedIn = max(mem.votedIn, term)
	}
}

// honoursVotes reports whether a run can no longer contradict its member's recorded votes.
func (m *model) honoursVotes(mem *member, r *run) bool {
	inCampaign := (r.role == voter || r.role == candidate) && m.weakened != rivalVoteIgnored
	return r.term > mem.votedIn || r.term == mem.votedIn && !inCampaign || m.weakened == copysVoteIgnored
}

// recover ends the badness of each member whose only run is current, and honours
// the others' votes. The member can go bad again at once, so nothing is lost by
// doing this as early as possible.
func (m *model) recover(s *state) {
	for i := range m.size {
		mem := &s.members[i]
		for j := range mem.runs {
			alone := mem.runs[1-j].role == stopped || m.weakened == copyOutlivesProof
			if mem.bad && alone && m.honoursVotes(mem, &mem.runs[j]) && m.isCurrent(s, mem, &mem.runs[j]) {
				mem.bad, mem.votedIn = false, 0
			}
		}
	}
}

// recoveries takes the steps by which a member may cease to be bad. A run that
// stops for any other reason might as well stay and be silent.
func (x *expansion) recoveries() {
	removed := x.removed(x.from)
	for i := range x.size {
		mem := &x.from.members[i]
		for j := range mem.runs {
			switch {
			case !x.isCurrent(x.from, mem, &mem.runs[j]):
			case mem.runs[1-j].role != stopped:
				x.begin().members[i].runs[1-j] = run{}
				x.finish(step{kind: stop, member: i, slot: 1 - j})
				x.stopBesideWitness(i, 1-j)
			case mem.runs[j].term < mem.votedIn:
				x.begin().members[i].runs[j].enter(mem.votedIn)
				x.finish(step{kind: learnTerm, member: i, slot: j, term: mem.votedIn})
			}
		}
		if mem.bad && removed.has(i) {
			gone := &x.begin().members[i]
			gone.runs, gone.bad, gone.votedIn = [2]run{}, false, 0
			x.finish(step{kind: stopAll, member: i})
		}
	}
}

// clones takes the steps that only the weakening clonedMemory allows.
func (x *expansion) clones() {
	for i := range x.size {
		runs := &x.from.members[i].runs
		if runs[0].role == follower && runs[1].role == stopped && x.tolerates(x.from, onlyMember(i)) {
			mem := &x.begin().members[i]
			mem.runs[1], mem.bad = runs[0], true
			x.finish(step{kind: clone, member: i})
		}
	}
}
