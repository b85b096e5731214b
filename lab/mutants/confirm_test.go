package mutants

// These are the rules by which a master's polls and the replicas' sums let anything out.
func init() {
	table = append(table, []mutant{
		{"L1", "an answer waits for no poll", catcher{"node", "TestMasterWhoseClockStoppedSaysNothing"}, edit("L1-covers", "needed.poll <= e.poll", "true")},
		{"L1", "a poll covers requests that came after it began", catcher{"node", "TestMasterWhoseClockStoppedSaysNothing"}, edit("L1-coveringPoll", "n.polls.inputsBefore", "n.polls.inputsBefore - 1")},
		{"L1", "a follower answers a master that it has left", catcher{"node", "TestMasterWhoseClockStoppedSaysNothing"}, never("L1-handlePoll")},
		{"L1", "an operator's request waits for no poll", catcher{"node", "TestMasterWhoseClockStoppedSaysNothing"}, edit("L1-hasLedSince", "p.ledAt > askedAt", "true")},
		{"L1", "an unproven run's answer to a poll counts", catcher{"consensus", "TestPollCountsOnlyTheAdmittedRunThatAnsweredIt"}, never("L1-isSureQuorum")},
		{"L1", "one run's answer to a poll counts for the next", catcher{"consensus", "TestPollCountsOnlyTheAdmittedRunThatAnsweredIt"},
			edit("L1-countPollAnswers", "f.polled.run == f.run && ", "")},

		{"V4", "an answer waits for no confirmation", catcher{"node", "TestWrongMasterServesNothingBeforeTheAudit"}, edit("V4-covers", "needed.index <= e.index", "true")},
		{"V4", "a change outside the log is taken for confirmed", catcher{"node", "TestWrongMasterServesNothingBeforeTheAudit"}, never("V4-indexOf")},
		{"V4", "any sum confirms the master's", catcher{"node", "TestWrongStateDoesNotReplaceEveryRightOne"}, always("V4-hearVoter")},
		{"V4", "a minority confirms a sum", catcher{"node", "TestWrongStateDoesNotReplaceEveryRightOne"}, edit("V4-count", "len(voters)/2 + 1", "max(len(voters)/2, 1)")},
		{"V4", "a Save waits for no confirmation", catcher{"node", "TestWrongStateDoesNotReplaceEveryRightOne"}, edit("V4-save", " && n.sums.isConfirmed(s.heldUntil)", "")},
		{"V4", "a follower takes any confirmed sum for its own", catcher{"node", "TestWrongReplicaThatRestartsCountsAgain"}, always("V4-hearConfirmed")},
		{"V4", "a sum does not cover the earlier ones", catcher{"state", "TestSumCoversEarlierSums"}, edit("V4-chain", "before,", "before&0,")},
		{"V4", "a sum does not cover outcomes", catcher{"state", "TestSumCoversOutcomesThatLeaveNoRecord"}, edit("V4-noteEntry", "m.outcomes =", "_ =")},
		{"V4", "an entry has its effect on any state", catcher{"node", "TestEntryOfAWrongMasterHasNoEffect"}, always("V4-Apply")},
		{"V4", "an entry does not say what state proposed it", catcher{"node", "TestEntryOfAWrongMasterHasNoEffect"}, skip("V4-offer")},
		{"V4", "a wrong master's note is accepted", catcher{"node", "TestNoteFromAnotherStateIsNotAccepted"}, never("V4-acceptHandover")},
		{"V4", "a replica is not held to its last sum", catcher{"node", "TestWrongMajorityOfACarelessReleaseDoesNotGoOn"}, skip("V4-give")},
		{"V4", "confirmed sums are not logged", catcher{"node", "TestWrongMajorityOfACarelessReleaseDoesNotGoOn"}, skip("V4-SetConfirmed")},
		{"V4", "a replica is not held to the log's sums", catcher{"node", "TestWrongMajorityOfACarelessReleaseDoesNotGoOn"}, skip("V4-contradicted")},
		{"V4", "a replica that contradicts a sum is not in doubt", catcher{"node", "TestWrongMajorityOfACarelessReleaseDoesNotGoOn"},
			edit("V4-inDoubt", " || c.sums.isContradicted()", "")},
		{"V4", "a follower that contradicts its witness gives its sum", catcher{"node", "TestMasterThatNeverGaveASumIsHeldToTheOthers"},
			edit("V4-answerPoll", " && c.sums.isSound()", "")},
		{"V4", "any snapshot excuses a replica from its last sum", catcher{"node", "TestOnlyAStoreThatIsPastAnExpectedSumExcusesIt"}, always("V4-reset")},
		{"V4", "a wrong master stays until the next audit", catcher{"node", "TestWrongMasterIsReplacedAtOnce"}, skip("V4-hearPollAnswer")},
		{"V4", "an audit does not compare sums", catcher{"node", "TestDoubtEndsByLaterAudits"}, edit("V4-audit", " Sum: n.sum(),", "")},
		{"V4", "an audit of other files ends a doubt", catcher{"node", "TestLaterAuditEndsOnlyADoubtAboutSums"}, never("V4-isSettled")},
		{"V4", "a salvage goes on from a state that was not confirmed", catcher{"admin", "TestSalvageStopsShortOfAnEntryThatCannotBeApplied"}, never("V4-salvage")},

		{"P10", "a master waits for the followers that it polled first", catcher{"node", "TestMasterPollsOthersThoughNoEntryCommits"}, skip("P10-repeatPollIfSlow")},
		{"P10", "a sum that comes while the master applies its entry is lost", catcher{"node", "TestSumThatComesWhileTheMasterAppliesIsCounted"}, skip("P10-earlySum")},
		{"P10", "a master whose loop is stuck goes on sending heartbeats", catcher{"replica", "TestMasterWhoseLoopIsStuckIsReplaced"},
			edit("P10-passedAt", "r.stage.passedAt = now", "r.stage.passedAt = clock.Never / 2")},
		{"V4", "a store is copied while it is in doubt, though this run has not seen it confirmed", catcher{"node", "TestWrongStoreIsNotCopiedWhileItIsInDoubt"},
			edit("V4-loadedIndex", "s.loadedIndex", "0")},
		{"P10", "a full log waits for a flush that waits for more entries", catcher{"node", "TestFollowerWithASmallLogCatchesUp"}, skip("P10-save")},
		{"P10", "a read may lose its contents after every fetch", catcher{"master", "TestReadsWhoseContentsCrowdEachOtherOutAreFetchedOnce"}, never("P10-Fetched")},
	}...)
}
