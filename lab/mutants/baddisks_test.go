package mutants

func init() {
	const rule = "declared"
	shrinks := catcher{"consensus", "TestFiveThatMayMissOneShrinkOnlyBesideAllThreeThatStay"}
	table = append(table, []mutant{
		{rule, "one voter too many may be silent", catcher{"consensus", "TestSilentVoterAndOldDiskHideNoWrite"}, edit("declared-silentVoters", "+1", "+2")},
		{rule, "voters may be silent while fewer are announced", catcher{"consensus", "TestNobodyMayBeSilentWhileFewerVotersAreAnnounced"},
			edit("declared-mayMiss", " || e.history.shrinking", "")},
		{rule, "an announced learner may be silent", catcher{"consensus", "TestAnnouncedLearnerMayNotBeSilent"},
			edit("declared-joiners", "min(count[absent], e.mayMiss(members))", "e.mayMiss(members)")},
		{rule, "the overlap ignores silence", shrinks, edit("declared-overlapNeeded", " + d.silentVoters(p.size)", "")},
		{rule, "a larger past is forgotten", shrinks, edit("declared-yieldsTo", " && p.size <= later.size", "")},
		{rule, "the word about former members covers a bare majority", catcher{"consensus", "TestEmptyDisksThatCountWidenTheWordThatIsNeeded"},
			never("declared-electsWithoutFormers")},
	}...)
}
