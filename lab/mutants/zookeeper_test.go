package mutants

func init() { table = append(table, zkModelMutants...) }

var (
	zkApart    = catcher{"state", "TestNeitherKindOfClientWritesTheOthersNodes"}
	zkFenced   = catcher{"state", "TestAnAttachFencesTheConnectionBefore"}
	zkRun      = catcher{"state", "TestEachMultiOfARunStandsAloneAndIsRemembered"}
	zkCellRule = catcher{"state", "TestTheCellsACLsAndQuotasHoldInAMount"}
)

var zkModelMutants = []mutant{
	{"mount", "a ZooKeeper path leads out of its mount", zkApart, never("mount-mounted")},
	{"mount", "an ordinary directory is taken for a mount", zkApart, never("mount-checkMount")},
	{"mount", "an ordinary client writes a ZooKeeper node", zkApart, never("mount-permit")},
	{"mount", "an ordinary client is not told that a directory is ZooKeeper's", zkApart, never("mount-link")},
	{"mount", "anybody may import", zkApart, never("mount-import")},
	{"Z2", "an old connection's write takes effect", zkFenced, never("Z2-write")},
	{"Z2", "an old connection is still answered", zkFenced, never("Z2-read")},
	{"Z2", "a refusal forgets the attachment", catcher{"master", "TestAnOldConnectionsRefusalIsFenced"}, never("Z2-refusal")},
	{"reaping", "a node is reaped though it has changed since it was named", catcher{"state", "TestANodeIsReapedOnlyIfItIsStillDue"}, edit("reaping-revision", "l.revision <= c.ReapAsOf", "true")},
	{"reaping", "a node is reaped though it has changed", catcher{"state", "TestANodeIsReapedOnlyIfItIsStillDue"}, edit("reaping-reap", " && reaps(c, n, s.planner.time)", "")},
	{"P14", "events pass over what the record has dropped", zkRun, never("P14-zk-floor")},
	{"P14", "a loaded state claims to have every event", zkRun, skip("P14-zk-restore")},
	{"A1", "the cell's ACLs do not hold in a mount", zkCellRule, edit("A1-allowsZK", "!rd.state", "false && !rd.state")},
	{"A1", "the cell's ACLs do not hold for writes in a mount", zkCellRule, editInFileOf("mount-mounted", "!d.state.Access.allows(d.session, n.listFor(right)) || ", "")},
	{"A1", "the cell's ACLs do not hold for deletions in a mount", zkCellRule, editInFileOf("mount-mounted", "d.state.Access.allows(d.session, n.acl.GetWrite())", "true")},
	{"A1", "events name what may not be read", catcher{"state", "TestOnePagePassesAllOfAnotherTenantsMultis"}, never("A1-zkEvents")},
	{"A1", "a recursive watch tells of a node that ZooKeeper's ACL hides", catcher{"zk", "TestARecursiveWatchTellsNothingOfANodeThatMayNotBeRead"}, edit("A1-withheld", "!mayRead", "false")},
	{"B3", "several of the largest multis are applied in one step", catcher{"master", "TestOnlyOneOfTheLargestMultisIsInTheLogAtATime"}, edit("B3-depth", "/max(p.size, 1)", "")},
	{"A1", "a revision's later events go to every watcher", catcher{"state", "TestEventsCarryACLsUpToABound"}, edit("A1-noteZKEvent", "pb.OmittedZKACL", `""`)},
	{"Z4", "an event without its ACL is lost", catcher{"zk", "TestAnEventWithoutItsACLDisconnectsOnlyItsRecursiveWatchers"}, never("Z4-omitted")},
	{"Z2", "a brief refusal detaches a connection", catcher{"state", "TestNoReplyInItsLaneDetachesAConnection"}, skip("Z2-finish")},
	{"B3", "a follower applies many large multis in one step", catcher{"consensus", "TestFollowerThatCatchesUpAppliesDenseEntriesOneAtATime"}, edit("B3-nextToApply", "l.mayBeDense", "false")},
	{"Z4", "a revision is passed over for its first event", catcher{"state", "TestOnePagePassesAllOfAnotherTenantsMultis"}, never("Z4-mixedReaders")},
	{"P6", "a session ends before all its nodes have gone", catcher{"state", "TestASessionWithManyNodesEndsInSteps"}, edit("end-files", "sess.ephemerals.len() > 0", "false")},
	{"B3", "long names slow every change beside them", catcher{"state", "TestLongNamesMakeNoLargeLeaves"}, never("B3-leaf")},
	{"B3", "a session's end gathers the names of every step", catcher{"master", "TestTwoEndsOfOneSessionMakeNoLargerEntries"}, never("B3-redo")},
	{"V1", "an older cell takes long names", catcher{"state", "TestAnOlderCellKeepsTheOrdinaryLimits"}, edit("V1-zk-limits", "< ZKLimitsVersion", "< ZKVersion")},
	{"Q1", "quotas and the cap do not hold in a mount", zkCellRule, never("Q1-multi")},
	{"C2", "a ZooKeeper write changes a cached name", catcher{"state", "TestRandomZooKeeperWrites"}, never("C2-commitZK")},
	{"R1", "a ZooKeeper write does not wait after a restore", catcher{"state", "TestARestoredCellHasTheMountWithoutItsEphemeralNodes"}, never("R1-zkTouches")},
}
