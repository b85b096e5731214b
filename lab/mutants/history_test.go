package mutants

func init() { table = append(table, undoMutants...) }

var (
	undoRights    = catcher{"history", "TestToReadTakesTheRightBothThenAndNow"}
	undoPurge     = catcher{"history", "TestAPurgeHoldsAtAReplicaThatWasDown"}
	undoTrimmed   = catcher{"history", "TestNothingIsGuessedAcrossWhatWasTrimmed"}
	undoFlood     = catcher{"history", "TestAFloodThatTheDiskCannotTakeCostsAQuietSubtreeNothing"}
	undoQueue     = catcher{"history", "TestARevertBringsBackNoEphemeralFileOrQueueItemAndRemovesNone"}
	undoMeanwhile = catcher{"history", "TestARevertFailsAndOpensNothingIfAnotherActsBetweenItsTransactions"}
	undoModel     = catcher{"history", "TestARevertLeavesThePastStateOrChangesNothingAndOpensNothingOnTheWay"}
	undoFeed      = catcher{"state", "TestAFeedIsMissedExactlyIfItPassesAPurgedVersion"}
)

var undoMutants = []mutant{
	{"H1", "a replica that is behind answers", catcher{"history", "TestAnAnswerWaitsForWhatTheMasterHasAcknowledged"}, edit("H1-fresh", ">= located.Index", ">= located.Index/2")},
	{"H1", "a replica answers from the middle of an entry", catcher{"history", "TestAnAnswerWaitsForTheRestOfTheLastEntry"}, edit("H1-fresh", "WholeIndex", "Index")},
	{"H1", "a sound file is dropped when another has gone", catcher{"history", "TestAFileIsNotDroppedBecauseAnotherHasGone"}, skip("H1-inner-read")},
	{"H1", "one replica's gap is taken for the cell's", catcher{"history", "TestWhatOneReplicaStillHasIsNoGap"}, always("H1-ask-others")},
	{"H2", "rights are judged while the log is replayed", catcher{"history", "TestRightsAreNotJudgedByAStateThatIsBehindTheHistory"}, never("H2-replaying")},
	{"H1", "contents are given across a gap", catcher{"history", "TestWhatNoReplicaHasIsAGapThatNothingIsGivenAcross"}, never("H1-gap")},
	{"H1", "a file whose events were trimmed is taken to have been absent", undoTrimmed, edit("H1-trimmed", " && !p.isTrimmed", "")},
	{"H1", "a later version is given in place of one that was trimmed", undoTrimmed, edit("H1-version", ", max(n.Generation, n.ACLGeneration) > revision", "")},
	{"H1", "a subtree is reverted though some of its events were trimmed", undoTrimmed, never("H1-revert-trimmed")},
	{"H1", "what a crowded directory has lost is not shown", catcher{"history", "TestGatheredTrimsTellOfEveryRecordAndSpareTheNeighboursOfFew"}, skip("H1-gathered")},
	{"H1", "only the first event that a crowded directory has lost is shown", catcher{"history", "TestGatheredTrimsTellOfEveryRecordAndSpareTheNeighboursOfFew"}, skip("H1-joined")},
	{"H1", "a quiet subtree is trimmed with a busy one", catcher{"history", "TestABusySubtreeDoesNotPushOutAQuietOnesPast"}, edit("H1-fair", " && r.leaf.isOver()", "")},
	{"H1", "a flood makes a hole in every path's history", undoFlood, never("H1-thin")},
	{"H1", "what a flood has lost is not shown", undoFlood, skip("H1-thinned")},

	{"H2", "the right of today is enough", undoRights, edit("H2-then", "v.wasReader(readers, then)", `verdictOf(readers != "?")`)},
	{"H2", "the right of that time is enough", undoRights, skip("H2-now")},
	{"H2", "a new node lends its ACL to the last one of its name", catcher{"history", "TestANewFileDoesNotOpenThePastOfAnOldOneOfItsName"}, edit("H2-instance", " && g.Instance <= instance", "")},
	{"H2", "a list still counts just after its deletion", catcher{"history", "TestADeletedListAdmitsNobodyToWhatWasWrittenWithItsDeletion"}, never("H2-replaced")},
	{"H2", "a right that is unknown is taken to be refused", catcher{"history", "TestAReaderIsToldOfEveryEventThatItMaySeeAndGivenNoOther"}, never("H2-unknown")},
	{"H2", "hidden events count among the last", catcher{"history", "TestTheLastEventsAreTheLastThatTheReaderMaySee"}, always("H2-last")},
	{"H1", "a change of ACL beside a write is not shown", catcher{"history", "TestAChangeOfACLBesideAWriteIsShown"}, never("H1-acl-beside-write")},
	{"H3", "a file comes back with whatever ACL its directory has by then", catcher{"history", "TestARevertFailsIfTheACLThatAFileWouldInheritChanges"}, skip("H3-inherited")},
	{"H2", "a purge succeeds beside a replica whose feeds ignore it", catcher{"history", "TestAPurgeErasesButFailsWhileAReplicasFeedsMayIgnoreIt"}, never("H2-old-feeds")},
	{"H1", "a member leaves with what the others have trimmed", catcher{"history", "TestAMemberIsNeededUntilTheOthersHaveTakenBackWhatTheyTrimmed"}, edit("H1-leaves-with-trimmed", "trimmed)", "trimmed[:0])")},
	{"H1", "an act that waits for a master is lost with its replica", catcher{"history", "TestAnActWhileThereIsNoMasterOutlastsItsReplica"}, never("H1-shared-act")},
	{"H2", "anybody may purge", undoRights, never("H2-purge-admin")},
	{"H2", "a proxy may ask as an administrator", catcher{"replica", "TestAProxyMayAskOnlyForAClientsHistory"}, edit("H2-proxy", "!isTrusted &&", "!isTrusted && isTrusted &&")},
	{"H2", "purged contents stay on the disk", undoPurge, always("H2-obey")},
	{"H2", "a purge that was missed is not obeyed", undoPurge, skip("H2-copied-purge")},
	{"H2", "a purge that cannot be copied is not obeyed", catcher{"history", "TestAPurgeHoldsAtAReplicaThatCannotCopyItsEvent"}, skip("H2-told-purge")},
	{"H2", "a purge that is repeated is logged again", catcher{"master", "TestAnActIsLoggedOnceAndOnlyAtAVersionThatHasThem"}, never("H2-once")},
	{"H2", "a feed gives purged contents", undoFeed, always("H2-feed")},
	{"H2", "a replica that has loaded its state knows of no purge", undoFeed, skip("H2-earlier")},
	{"H2", "a purge takes a slow replica for one that is down", catcher{"history", "TestAPurgeWaitsForASlowReplicaThatAnswers"}, never("H2-slow")},
	{"H2", "a purge counts learners", catcher{"history", "TestAPurgeNeedsAMajorityOfTheVoters"}, edit("H2-voters", " && slices.Contains(voters, peer.Name)", "")},
	{"H2", "an event is dated by when it was recorded", catcher{"history", "TestAReplicaThatCatchesUpKeepsNothingBeyondItsAge"}, skip("H2-dated")},
	{"H2", "a read crosses a purge", undoPurge, never("H2-purged")},

	{"H3", "a revert overlooks a change since its plan", catcher{"history", "TestARevertIsOneNewWriteThatIsPreviewedAndFailsIfTheFilesChange"}, never("H3-meanwhile")},
	{"H3", "it brings back an ephemeral file", undoQueue, edit("H3-ephemeral", "f.Ephemeral", "false")},
	{"H3", "it brings back a queue's item", undoQueue, edit("H3-sequential", "isNamedByCell(path, f)", "f.Instance == 1")},
	{"H3", "it goes by the look of a name", catcher{"history", "TestARevertKnowsASequentialFileByHowItWasMade"}, edit("H3-written-here", "e.Revision == instance", "e.Revision == 0")},
	{"H3", "a list's old members read a file that it skips", catcher{"history", "TestARevertOpensNoFileThatItSkips"}, edit("H3-skipped", `== ""`, `!= "?"`)},
	{"H3", "a list's old members read another list on the way", catcher{"history", "TestARevertOfManyListsOpensNoListOnTheWay"}, never("H3-guarded-list")},
	{"H3", "a list's old members read a file that is made meanwhile", catcher{"history", "TestARevertOpensNoFileThatIsMadeWhileItWrites"}, never("H3-look-again")},
	{"H3", "it brings back a mirrored item if it cannot see the record", catcher{"mirror", "TestARevertBringsBackNoFinishedItemForACallerWhoCannotSeeTheRecord"}, never("H3-mirrored")},
	{"H3", "it overlooks a ZooKeeper ACL", catcher{"history", "TestARevertRefusesWhateverZooKeepersClientsHaveChanged"}, never("H3-zookeeper")},
	{"H3", "a file inherits from a directory that has just been opened", undoMeanwhile, skip("H3-directory")},
	{"H3", "a full transaction inherits from a directory that has just been opened", catcher{"history", "TestARevertOf128StepsIsAtomicAndStillGuardsItsDirectories"}, never("H3-dirGuard")},
	{"H3", "it overlooks a file that is made while it runs", undoMeanwhile, never("H3-result")},
	{"H3", "a list keeps its new members while old contents come back", undoModel, never("H3-lists")},
	{"H3", "it begins though the caller cannot finish", undoModel, never("H3-rights")},
	{"H3", "it shuts its caller out", catcher{"history", "TestARevertKeepsItsCallersRightsUntilTheEnd"}, never("H3-lock-out")},
	{"H3", "it takes room before it makes room", catcher{"history", "TestARevertMakesRoomInAQuotaFirst"}, edit("H3-room", "then.Size <", "1<<30+then.Size <")},
	{"H3", "it leaves a file with its directory's ACL", catcher{"history", "TestEveryRevisionCanBeReadAndRevertedTo"}, edit("H3-acl", " || acl != inherited", "")},
}
