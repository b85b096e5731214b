package main

// With -limit, the cell has the limit of internal/core/consensus/limit.go, and the assumption
// is that of the guarantees: it speaks only of the present voters, and not of past memberships.

func (m *model) hasLimit() bool { return m.limit >= 0 }

// allowsDoubt reports whether a membership may do without a sure majority.
func (m *model) allowsDoubt(voters memberSet) bool {
	return voters.count()/2+1 > m.limit || m.weakened == smallPastsInDoubt
}

// hasRoomFor reports whether the cell may have these voters.
func (m *model) hasRoomFor(voters memberSet) bool {
	return !m.hasLimit() || voters.count() <= 2*m.limit+2 || m.weakened == growsPastLimit
}

// toleratesNow reports whether the bad disks are fewer than half of the committed voters, and of those
// of each change that may yet commit. A former member's bad disk counts as one of them, unless -former is given.
func (m *model) toleratesNow(s *state, bad memberSet) bool {
	former := m.removed(s)
	if m.anyFormerDisks || m.weakened == formerDisksAreFree {
		former = 0
	}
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
