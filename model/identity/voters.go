package main

// Changes follow the odd-voters rule of internal/core/consensus/voters.go.

// eachChange yields each set of members whose votes one entry may give or take away, after a log.
func (x *expansion) eachChange(voters memberSet, log entrySet, yield func(changed memberSet)) {
	changeable := voters
	for i := range x.size {
		if isLearner := x.from.members[i].changedBy&log == 0; isLearner {
			changeable |= onlyMember(i)
		}
	}
	for changed := memberSet(1); changed <= changeable; changed++ {
		next := voters ^ changed
		shrinksTooFar := next.count() < min(voters.count(), x.minVoters)
		if changed&^changeable == 0 && x.mayChange(voters, next) && !shrinksTooFar && x.hasRoomFor(x.from, next) {
			yield(changed)
		}
	}
}

// mayChange reports whether one entry may lead from some voters to the next.
func (m *model) mayChange(voters, next memberSet) bool {
	changes := (voters ^ next).count()
	switch {
	case changes == 1 && m.weakened == bareRemoval && next.count() < voters.count():
		return true
	case changes == 1 && m.weakened == lonePromotion && next.count() > voters.count():
		return true
	}
	returnsToFounders := next.count() == m.voters && next&^voters == 0
	return changes <= 2 && (next.count()%2 == 1 || returnsToFounders)
}

// canBeStopped reports whether failures that the cell would survive both before a change, and once the
// operator has finished, leave no quorum in between. If those are lost disks, nobody can ever repair them.
func (m *model) canBeStopped(s *state) bool {
	for change := range (m.changes(s) &^ only(0)).all {
		log := m.entries(s, change)
		c := configuration{applied: m.votersAfter(s, log&^only(change)), latest: m.votersAfter(s, log)}
		if c.applied.count()%2 == 0 {
			continue // the way out of an even number can be no sturdier than that number
		}
		for failed := range memberSet(1 << m.size) {
			if isMinority(failed, c.applied) && m.survivesWhenFinished(failed, c) && !m.quorum(c, tally{sure: ^failed}) {
				return true
			}
		}
	}
	return false
}

// survivesWhenFinished reports whether the failed are a minority of the voters that a change is meant
// to lead to. One that leaves an even number, other than the founders', is half of a replacement, with any member as the other half.
func (m *model) survivesWhenFinished(failed memberSet, c configuration) bool {
	if c.latest.count()%2 == 1 || c.latest.count() == m.voters {
		return isMinority(failed, c.latest)
	}
	for i := range maxMembers {
		finished := c.latest ^ onlyMember(i)
		if finished != c.applied && finished.count() == c.applied.count() && isMinority(failed, finished) {
			return true
		}
	}
	return false
}

func isMinority(some, voters memberSet) bool { return 2*(some&voters).count() < voters.count() }
