package mutants

func init() { table = append(table, refillMutants...) }

var (
	refillOffers = catcher{"consensus", "TestFollowerDropsOnlyForALaterCommitOfItsOwnTerm"}
	refillVotes  = catcher{"consensus", "TestRefillingVoterRefusesLogsThatEndBeforeItsFloor"}
	refillEarly  = catcher{"consensus", "TestSnapshotFromBeforeTheFloorLeavesItInForce"}
	refillPower  = catcher{"replica", "TestPowerCutAtEverySyncOfADropAndARefill"}
)

var refillMutants = []mutant{
	{"refill", "a follower drops for a master of another term", refillOffers, edit("refill-term", " header.Term != n.self.term,", "")},
	{"refill", "a follower drops for an entry that it may have helped to commit", refillOffers, edit("refill-later", ", !floor.isAfter(n.log.tail.lastID())", "")},
	{"refill", "a master names an uncommitted entry as the floor", catcher{"consensus", "TestMasterNamesOnlyACommittedEntryAsAFloor"},
		edit("refill-committed", "ld.log.position.Index", "ld.last")},
	{"refill", "a later drop lowers the floor", refillEarly, always("refill-falls")},
	{"refill", "the floor is not saved before the drop", catcher{"consensus", "TestCrashAtEachStepOfADropKeepsTheFloorOrTheLog"}, skip("refill-durable")},
	{"refill", "a restart forgets the floor", refillVotes, skip("refill-restart")},
	{"refill", "a refilling voter votes for any log", refillVotes, edit("refill-vote", "n.log.floor", "entryID{}")},
	{"refill", "a refilling voter answers as a learner", refillVotes, never("refill-isUnpromoted")},
	{"refill", "a refilling voter campaigns", refillEarly, never("refill-campaign")},
	{"refill", "a dropped store is taken for a lost one", catcher{"consensus", "TestRefillingVoterIsNoBadDisk"}, edit("refill-lost", "floor.index != 0", "false")},
	{"refill", "the master goes by what a follower has dropped", catcher{"consensus", "TestMasterForgetsWhatAFollowerHasDropped"}, never("refill-match")},
	{"refill", "the store is dropped before the empty log is synced", refillPower, edit("refill-sync", "dw.disk.log.Sync()", "error(nil)")},
	{"refill", "a read of the empty store is taken for damage", catcher{"node", "TestReadOfADroppedStoreIsNoDamage"}, skip("refill-fetches")},
	{"S4", "a resumed snapshot repeats what had arrived", catcher{"replica", "TestSegmentsArriveOnceAndInOrderOverConnectionsThatBreak"}, skip("S4-resume")},
	{"P10", "a snapshot fills its link's queue", catcher{"replica", "TestSnapshotFillsANarrowLinkButNotItsQueue"}, never("P10-delayWindow")},
	{"P10", "a flood outruns a follower that is catching up", catcher{"consensus", "TestFollowerCatchesUpUnderAFlood"}, never("P10-slowsWrites")},
	{"P10", "a candidate begins a later term while a vote is being saved", slowVoter, never("P10-campaign-mayYetBeWon")},
	{"P10", "a candidate helps a rival while a vote is being saved", slowVoter, never("P10-preVote-mayYetBeWon")},
	{"P10", "a slow disk releases its pre-votes to every candidate at once", slowVoter, never("P10-withOneCandidate")},
	{"P10", "a stalled follower slows writes", catcher{"consensus", "TestWritesAreNotSlowedForAFollowerThatIsStalled"}, edit("P10-isStalled", "|| isStalled", "|| isStalled && false")},
	{"P10", "a master resigns between two snapshots", catcher{"consensus", "TestMasterDoesNotResignBetweenTwoSnapshots"}, edit("P10-sharedLink", " && !f.sharedLink", "")},
	{"P10", "the cell waits for a follower's whole replay", catcher{"node", "TestFollowerThatIsSlowToCatchUpDoesNotStopTheCell"}, skip("P10-shortcut")},
	{"P11", "a follower that nobody waits for holds two states", catcher{"node", "TestFollowerThatNobodyWaitsForIsSentNoShortcut"}, never("P11-shortcut")},
	{"rejoin", "a shortcut takes a follower's state back", catcher{"consensus", "TestShortcutThatReplayHasOvertakenIsRefused"},
		edit("rejoin-shortcut", " && at.Index > n.log.position.Index", "")},
	{"P10", "a replay waits for a slow shortcut", catcher{"consensus", "TestReplayWaitsOnlyForAShortcutThatComesQuickly"}, edit("P10-replayPause", "now < n.log.pause.until", "n.log.pause.until != 0")},
	{"P10", "a snapshot yields to a connection that fills the queue", catcher{"replica", "TestSnapshotIsNotStarvedByAConnectionThatFillsTheQueue"}, never("P10-crowdedDelay")},
	{"V4", "a state in doubt is dropped before its snapshot has come", catcher{"node", "TestStateInDoubtIsKeptUntilASnapshotIsWhole"}, edit("V4-mayDrop", "!n.inDoubt()", "true")},
}

var slowVoter = catcher{"consensus", "TestElectionWaitsForAVoterWithASlowDisk"}
