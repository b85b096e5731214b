package main

// With -declared, the cell knows the limit of -bad, as if it had been founded with that number. In internal/core/consensus
// that is baddisks.go, which always has -wideword too.
//
//  1. Silence. The quorum of every voter may do without some, while those and the bad disks are fewer than a majority.
//     Announced learners must all be heard, and so must every voter if a returning one is needed.
//  2. Shrinking. No voter may be silent while an announcement of fewer voters stands.
//  3. Overlap. A past must have more holders of the announcement than can be bad now and silent then.
//
// With -wideword, an empty disk counts as a member's with no vouch.
// In return the word about former members' images covers a past only if less than a majority of it stays.

func majorityOf(voters int) int { return voters/2 + 1 }

// silentAllowed returns how many voters of a membership need not be heard, besides those that are suspended.
func (m *model) silentAllowed(voters int) int {
	if !m.declared {
		return 0
	}
	return max(majorityOf(voters)-1-m.maxBad, 0)
}

// hearsEnough applies rules 1 and 2 to one of a configuration's memberships.
func (m *model) hearsEnough(voters memberSet, c configuration, t tally) bool {
	unheard := ^t.answered &^ c.excused
	allowed := m.silentAllowed(voters.count())
	switch m.weakened {
	case oneMoreSilent:
		allowed++
	case silenceOfLargerSide:
		allowed = m.silentAllowed(max(c.applied.count(), c.latest.count()))
	case joinersMayBeSilent:
		unheard &^= c.joining
	}
	if c.shrinking && m.weakened != silentWhileShrinking {
		allowed = 0
	}
	return c.joining&unheard == 0 && (voters&unheard).count() <= allowed
}

// announcesFewer reports whether an announcement of fewer voters stands at the end of a log.
func (m *model) announcesFewer(s *state, log entrySet) bool {
	e, stands := m.announcement(s, log)
	return stands && s.shrinkings.has(e)
}

// mustSayItShrinks reports whether a change needs such an announcement.
func (m *model) mustSayItShrinks(voters, next memberSet) bool {
	return m.declared && next.count() < voters.count()
}

// holdersNeeded applies rule 3. Unless the limit is declared it is overlapNeeded.
func (m *model) holdersNeeded(p past, next memberSet) int {
	if !m.declared || m.weakened == overlapIgnoresSilence {
		return overlapNeeded(next)
	}
	return min(m.maxBad+1, overlapNeeded(next)) + m.silentAllowed(p.size)
}

// countsEmptyDisks reports whether -wideword holds for a membership. With a declared
// limit it does only where that costs little: a majority that stay are then overlap enough.
func (m *model) countsEmptyDisks(voters int) bool {
	return m.wideWord && (!m.declared || majorityOf(voters) > m.maxBad)
}
