package mutants

func init() { table = append(table, versionMutants...) }

var versionMutants = []mutant{
	{"V1", "a cell runs below the floor", catcher{"node", "TestFirstEntryOfAMasterRaisesOldDataToTheFloor"},
		edit("V1-VersionToPropose", "version.Floor", "0")},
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
	{"V3", "an old replica is heard at any version", catcher{"compat", "TestOldPeersAreHeardOnlyAtVersionThree"},
		always("V3-refuseOld")},
	{"V3", "an old replica is never heard", catcher{"compat", "TestOldPeersAreHeardOnlyAtVersionThree"},
		never("V3-refuseOld")},
	{"V3", "an old replica may call", catcher{"compat", "TestOldPeersAreHeardOnlyAtVersionThree"},
		never("V3-Welcome")},
	{"V3", "an old replica is called", catcher{"wire", "TestCallerCanRefuseAnOldReplica"},
		never("V3-call")},
	{"V3", "a session uses an old server", catcher{"compat", "TestOldServerIsAskedForStatusButNotForASession"},
		never("V3-dial")},
	{"V3", "the new program cannot see the cell that it is to upgrade", catcher{"compat", "TestOldServerIsAskedForStatusButNotForASession"},
		always("V3-dial")},
	{"V3", "a proxy uses an old replica", catcher{"compat", "TestProxyThatStandsAloneRefusesAnOldReplica"},
		skip("V3-Start")},
}
