package mutants

// These are the rules by which followers learn of a commit from one another, and its results leave with no later poll.
func init() {
	everyDisk := catcher{"consensus", "TestNobodyLearnsOfACommitUntilEveryNamedDiskHasTheEntry"}
	namedRun := catcher{"consensus", "TestFollowerTakesOnlyTheNamedRunsWordInItsOwnTerm"}
	settled := catcher{"consensus", "TestMasterNamesNobodyWithoutASettledQuorum"}
	table = append(table, []mutant{
		{"L1", "a master counts itself for entries that it has not synced", catcher{"consensus", "TestEarlyPollCountsTheMasterOnlyForWhatItHasSynced"},
			edit("L1-PollEarly", "ld.tracker.synced", "ld.last")},
		{"L1", "a master polls early while an admission is pending", settled, edit("L1-isSettled", " || !n.log.electorate.isSettled(n.log.commit)", "")},
		{"L1", "it names followers that make no quorum", settled, never("L1-chooseNamed")},
		{"L1", "a follower counts itself for entries that it has not synced", everyDisk, edit("L1-learnCommit-acked", "l.acked", "n.log.tail.last()")},
		{"L1", "it does not wait for the other", everyDisk, skip("L1-learnCommit-held")},
		{"L1", "it takes any run's word", namedRun, never("L1-learnCommit-run")},
		{"L1", "it takes the word of any term", namedRun, never("L1-handleHolds")},
		{"L1", "it keeps what it heard in an earlier term", catcher{"consensus", "TestFollowerForgetsWhoHeldWhatInAnEarlierTerm"}, edit("L1-learner", "l.term != n.self.term", "l.heard == nil || l.poll == nil && l.term != n.self.term")},
		{"L1", "it counts the copies of an earlier term's entry", catcher{"consensus", "TestEarlyPollCommitsNoEntryOfAnEarlierTerm"}, always("L1-learnCommit-term")},
		{"L1", "every answer rests on a commit", catcher{"node", "TestOnlyAChangesOwnResultRestsOnItsCommit"}, always("L1-results")},
		{"P10", "a master waits for a named follower that lags", catcher{"node", "TestMasterSoonGivesUpOnAFollowerThatItPollsEarly"}, skip("P10-replaceLaggingFollowers")},
	}...)
}
