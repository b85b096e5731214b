package mutants

func init() {
	noHole := catcher{"storage", "TestLogHasNoHoleAfterAFailedSync"}
	served := catcher{"replica", "TestCellOfOneServesItsOtherFilesAndNamesTheUnread"}
	unread := catcher{"storage", "TestNoPowerCutLosesAValueThatIsUnread"}
	gaps := catcher{"state", "TestStateRemembersWhatItsLatestMastersSkipped"}
	ranges := catcher{"state", "TestEveryIncarnationIsAboveAllLowerOnesOfEitherVersion"}
	rise := catcher{"master", "TestUpgradedCellTakesTheShortTickOnceItNeedsIt"}
	past := catcher{"relay", "TestRelayFollowsNoMasterThatLacksWhatItHasSeen"}
	lostPast := catcher{"relay", "TestRelayPassesOnNothingForAClientThatSawALostPast"}
	table = append(table, []mutant{
		{"S3", "the log is read from the page cache", noHole,
			edit("S3-log", "settle,", "func() error { _ = settle; return nil },")},
		{"S3", "a segment that is only begun hides the one in use", noHole,
			edit("S3-segments", "== 2", "== 1")},
		{"S3", "the newest segment is taken for a spare", noHole,
			edit("S3-later-spares", "i+2", "i")},
		{"S2", "a file is cut while a power cut could bring its name back", catcher{"storage", "TestFileIsNotCutWhileAPowerCutCouldBringItBack"},
			edit("S2-cut-durable", "(folder{fs.FS, fs.PathDir(path)}).sync()", "error(nil)")},
		{"S2", "a file that has another name is cut", catcher{"storage", "TestFileThatSomebodyStillHasIsNotCut"},
			edit("S2-cut-linked", "stat.Nlink > 0", "false")},
		{"S2", "a file that is open elsewhere is cut", catcher{"storage", "TestFileThatSomebodyStillHasIsNotCut"},
			edit("S2-cut-open", "isClaimed(file)", "true")},
		{"B2", "a bulk load runs far ahead of the stores", catcher{"node", "TestBulkLoadWaitsForTheStores"},
			edit("B2-unsaved", "n.saves.room()", "1<<40")},
		{"S1", "a table is synced without its last bytes", catcher{"storage", "TestStoreSurvivesPowerCutAtEverySync"},
			edit("S1-gathered", "f.buf.Flush, ", "")},
		{"S1", "a value that is read past the cache is not checked", catcher{"storage", "TestDamagedValueIsFoundByEveryKindOfRead"},
			edit("S1-lent", " || !isSoundBlock(r.buffer)", "")},
		{"S3", "pages that stay in the cache are believed", noHole,
			edit("S3-copy", "!gone", "!gone && false")},
		{"S3", "the log stays in its folder", catcher{"storage", "TestLogKeepsItsNamesAfterAFailedSyncWithoutAJournal"},
			edit("S3-renew-log", "d.root.renew(logName, r.lastUsed()...)", "nil")},
		{"S3", "the store stays in its folder", catcher{"storage", "TestStoreKeepsItsNamesAfterAFailedSyncWithoutAJournal"},
			edit("S3-renew-store", "d.root.renew(storeName(label.ID))", "error(nil)")},
		{"S3", "a new folder takes over before it is durable", catcher{"storage", "TestPowerCutWhileFoldersAreRenewedLosesNothing"},
			edit("S3-linkInto", "fresh.sync()", "nil")},
		{"S3", "only a marker's name is synced", catcher{"storage", "TestEveryMarkerIsSyncedItself"}, never("S3-marker")},
		{"S3", "files are removed on the word of a cached manifest", catcher{"storage", "TestStoreKeepsWhatItReadsAfterAFailedSync"},
			edit("S3-leftovers", "settleManifests(dir)", "dir.sync()")},

		{"S6", "wrong contents go into the new store", catcher{"replica", "TestRunningCellOfOneOutlivesContentsThatAreWrongOrMissing"},
			never("S6-export")},
		{"S6", "an unread file is fetched", served, never("S6-awaitContents")},
		{"S6", "a file stays unread when it is written", served, never("S6-markEdit")},
		{"S6", "the old store goes while a file is unread", catcher{"replica", "TestCellOfOneKeepsWhatItCannotReadUntilItCan"}, edit("S6-keepSearching", "isWhole &&", "(isWhole || true) &&")},
		{"S6", "status names a hidden file", catcher{"state", "TestStatusNamesNoUnreadFileThatAnACLHides"},
			edit("S6-hidden", "cs.isHidden", "func(string) bool { return false }")},
		{"S6", "what is found undoes a write", catcher{"storage", "TestRefillUndoesNoSave"}, edit("S6-Refill", "len(old[0]) > 0", "false")},
		{"S6", "the old store goes before what was found is durable", unread, edit("S6-RemoveKept", "s.current().sync()", "s.Err()")},
		{"S6", "a crash keeps the old store from being kept", unread, edit("S6-keepOld", "label.keepOld(d.root)", "error(nil)")},
		{"S6", "a rebuild waits for every read that fails", catcher{"storage", "TestRebuildDoesWithoutADiskThatIsSlowToFail"},
			never("S6-impatient")},
		{"S6", "a manifest has no spare", catcher{"storage", "TestManifestThatHasLostItsEndCostsNoTable"},
			edit("S6-spare", "slices.Clone(p)", "slices.Clone(p[:0])")},
		{"S6", "a sole voter sets aside what it cannot read", catcher{"replica", "TestCellOfOneThatCannotReadAtItsStartKeepsItsDataInPlace"},
			never("S6-start")},
		{"S6", "a backup passes for whole", catcher{"replica", "TestNoBackupPassesForWholeWithoutTheUnreadFiles"}, always("S6-backup")},
		{"S6", "one of several voters keeps unread files", catcher{"replica", "TestReplicaWithUnreadFilesIsRepairedOnceThereAreOtherVoters"},
			never("S6-diverge")},

		{"S2", "a segment is ended before the next is begun", catcher{"storage", "TestSalvageSaysMissingAfterNoPowerCut"},
			always("S2-begin")},
		{"S2", "a marker is removed before its successor is durable", catcher{"storage", "TestMarkerIsDurableBeforeTheLastIsRemoved"},
			skip("S2-marker")},
		{"V1", "segments are begun at every version", catcher{"compat", "TestStorageWritesTheSameBytes"},
			edit("V1-begun", "d.version >= begunVersion", "true")},

		{"witness", "a copy with the same inode is believed", catcher{"storage", "TestWitnessFileKeepsItsWordsOnlyOnItsOwnMachine"},
			edit("witness-seal", "w.isSealed()", "true")},

		{"R1", "a restore does not ask whether the old cell lives", catcher{"admin", "TestRestoreIsRefusedWhileTheOldCellAnswers"},
			edit("R1-stopped", "err != nil", "false")},
		{"R1", "only the backup's own name is looked for", catcher{"admin", "TestWhatCountsAsASignOfTheOldCell"},
			edit("R1-related", "backup.isRelatedTo(welcome)", "backup.Cell == welcome.Cell")},

		{"R2", "no revision is skipped", gaps, never("R2-skip")},
		{"R2", "the revision that is skipped to is in the gap", gaps, edit("R2-gap", "to-1", "to")},
		{"R2", "a restore starts among the revisions of an upgraded cell", catcher{"state", "TestWideRangesAllowAMillionRevisionsASecondUntil2092"}, edit("R2-start", "number * wideRange", "number << narrowBits")},
		{"R2", "a narrow range is drawn from as fast as a wide one", ranges, never("R2-width")},
		{"R2", "a restore of an old backup takes a narrow range", catcher{"admin", "TestRestoreOfAnEarlierBackupCountsAboveAnUpgradedCell"}, skip("R2-restore")},
		{"R2", "an upgraded cell never takes the short tick", rise, skip("R2-shorten")},
		{"R2", "its next master goes back to the long one", rise, never("R2-inUse")},
		{"R2", "it takes the short one before it needs it", catcher{"master", "TestRollbackOfAnUpgradeLeavesAGap"}, edit("R2-inUse", "isUnused ||", "isUnused || true ||")},
		{"R2", "a master by the long tick plans no gap", catcher{"master", "TestRollbackToBeforeTheShortTickIsShownToProxies"}, never("R2-planned")},
		{"R2", "it skips into the gap that it has planned", rise, edit("R2-wideSkip", "b.wideSkip", "0")},
		{"R2", "its skip is announced beside entries in flight", rise, edit("R2-announce", "reached+(b.wideSkip-reached)/2", "reached")},
		{"R2", "a proxy remembers no revision", past, skip("R2-note")},
		{"R2", "it follows a master that is behind it", past, edit("R2-behind", "isNew &&", "false && isNew &&")},
		{"R2", "it follows one that has gone on without its revision", past, skip("R2-skipped")},
		{"R2", "it sends a new master the calls of a client that saw more", lostPast, never("R2-resend")},
		{"R2", "it takes new calls from that client", lostPast, never("R2-FromClient")},
		{"R2", "a client does not say what it has seen", catcher{"..", "TestCellThatGoesBackInTimeIsRefused"}, skip("R2-hello")},
	}...)
}
