package mutants

func init() {
	refusals := catcher{"mirror", "TestRefusals"}
	table = append(table, []mutant{
		{"mirror", "half of a transaction passes for a whole copy", catcher{"mirror", "TestLargestTransactionIsNeverSeenInPart"}, skip("mirror-split")},
		{"mirror", "a copy is whole before the feed has brought what was passed over", catcher{"mirror", "TestCopyIsWholeOnlyOnceTheFeedHasPassedTheComparison"},
			edit("mirror-wholeFrom", "revision >= wholeFrom", "true")},
		{"mirror", "a transaction that fits is split", catcher{"mirror", "TestOnlyATransactionThatDoesNotFitIsSplit"}, never("mirror-whole")},
		{"mirror", "a runner writes over a promotion", catcher{"mirror", "TestRunnerThatIsCutOffCannotUndoAPromotion"}, skip("mirror-record")},
		{"mirror", "a runner trusts a copy that was altered unnoticed", catcher{"mirror", "TestNextRunnerMendsWhatTheLastHadNotNoticed"},
			edit("mirror-digest", "record.Digest != w.record.Digest", "false")},
		{"mirror", "a runner takes another source", refusals, edit("mirror-source", `record.State != ""`, "false")},
		{"mirror", "a runner deletes what the destination had", refusals, never("mirror-empty")},
		{"mirror", "a file that becomes unreadable is deleted", catcher{"mirror", "TestFileThatIsClosedWhileARunnerFollowsIsNotDeleted"}, never("mirror-unreadable")},
		{"mirror", "a runner with fewer rights goes on from another's record", catcher{"mirror", "TestRunnerThatMayReadLessDoesNotGoOnFromAnothersRecord"}, skip("mirror-takeover")},
		{"mirror", "a runner overlooks what it may not read in the copy", catcher{"mirror", "TestCopyWithANodeThatItsRunnerMayNotReadIsNotWhole"}, never("mirror-hidden")},
		{"mirror", "an ephemeral file in the copy stops its runner", catcher{"mirror", "TestEphemeralFileInTheCopyKeepsItFromBeingWholeAndStopsNothingElse"}, never("mirror-pinned")},
		{"mirror", "a state that is too large stops a runner for good", catcher{"mirror", "TestMirrorPassesOverAStateForWhichThereWasNoRoom"}, edit("mirror-room", "!refused.fitsIn(allowed) || source.weight() <= have.weight()", "false")},
		{"mirror", "runners are fenced before a promotion is refused", catcher{"mirror", "TestPromotionKeepsAQueueInOrder"}, skip("mirror-order")},
	}...)
}
