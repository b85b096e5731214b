package mutants

func init() { table = append(table, versionMutants...) }

var versionMutants = []mutant{
	{"V1", "a leader logs an entry below the floor", catcher{"node", "TestFirstEntryOfALeaderRaisesOldDataToTheFloor"},
		edit("V1-raiseToFloor", "version.Floor", "version.Floor - 1")},
	{"history", "a sole voter's undated log does not expire", catcher{"consensus", "TestUndatedSoleVotersImageDoesNotElectItself"},
		edit("history-isSole", " && !e.isUndated()", "")},
	{"A5", "the rise to the floor waits for no cache", catcher{"node", "TestRiseToTheFloorWaitsForEveryCacheLease"},
		edit("A5-raiseToFloor", "now.Add(cacheLease)", "now.Add(0 * cacheLease)")},
	{"V4", "the rise to the floor forgets a doubt", catcher{"compat", "TestReplicaDoesNotStartOnAStateThatAnEarlierReleaseDoubted"},
		never("V4-checkFloor")},
	{"V3", "a replica starts in a cell that runs below the floor", catcher{"compat", "TestReplicaDoesNotStartInACellThatRunsBelowTheFloor"},
		never("V3-checkFloor")},
	{"V3", "below the floor an earlier release may call", catcher{"compat", "TestReplicaWorksWithTheLastReleaseOnlyOnceThatHasReachedTheFloor"},
		never("V3-Welcome")},
	{"V3", "below the floor an earlier release is called", catcher{"compat", "TestReplicaWorksWithTheLastReleaseOnlyOnceThatHasReachedTheFloor"},
		skip("V3-call")},
	{"V3", "a proxy serves a cell below the floor", catcher{"compat", "TestProxyFollowsNoMasterBelowTheFloor"},
		edit("V3-ownMaster", " || report.GetStatus().IsBelowFloor()", "")},
	{"V1", "the version never rises by itself", catcher{"node", "TestVersionRisesByItselfHoweverOftenTheMasterChanges"},
		skip("V1-raiseIfDue")},
	{"V1", "it rises with no time to go back", catcher{"node", "TestVersionRisesByItselfHoweverOftenTheMasterChanges"},
		never("V1-raiseIfDue-hold")},
	{"V1", "it rises unasked without a member's support", catcher{"node", "TestOneMemberKeepsTheVersionFromRisingByItself"},
		never("V1-raiseIfDue-support")},
	{"V1", "no member can hold it back", catcher{"node", "TestOneMemberKeepsTheVersionFromRisingByItself"},
		never("V1-checkSupport-hold")},
	{"V1", "it rises unasked while a member is down", catcher{"node", "TestMemberThatHasStoppedKeepsTheVersionFromRisingByItself"},
		skip("V1-raiseIfDue-recent")},
	{"B1", "old records of locks never move", catcher{"state", "TestFootprintsCoverTheRecordsOfLocksFromBeforeTheRaise"},
		skip("B1-migrateRecord")},
}
