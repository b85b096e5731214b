package mutants

func init() { table = append(table, importMutants...) }

var (
	importUnseen = catcher{"state", "TestNothingOfAnImportIsSeenUntilAllOfItIs"}
	importOwn    = catcher{"state", "TestOnlyItsOwnImportChangesAStagedSubtree"}
)

var importMutants = []mutant{
	{"import", "a staged subtree can be read", importUnseen, edit("import-hidden", "> 0", "< 0")},
	{"import", "one that is refused removes another", catcher{"transfer", "TestARefusedImportRemovesNoOther"}, never("import-plan-first")},
	{"import", "a merge begins though another's import is in its way", catcher{"transfer", "TestAMergeDoesNotBeginIfAnothersImportIsInItsWay"}, edit("import-anothers", "(batches)", "(nil)")},
	{"import", "a staged node has a ZooKeeper event", importUnseen, never("import-events")},
	{"import", "a feed is not told of a publication", importUnseen, never("import-feed")},
	{"import", "a feed below the root is not told of it", catcher{"state", "TestAFeedBelowAStagedRootIsToldOfItsPublication"}, never("import-feed-below")},
	{"import", "a held feed outlasts the memory of it", catcher{"state", "TestAHeldFeedIsToldOfAPublicationThatHasLeftTheRecord"}, skip("import-feed-floor")},
	{"import", "a ZooKeeper watch below the root is not told of it", catcher{"zk", "TestAnImportIsNewsToWatchesOnlyOnceItIsPublished"}, never("import-watches")},
	{"import", "an absence in a staged subtree is cached", catcher{"state", "TestNoAbsenceInAStagedSubtreeIsCached"}, never("import-uncached")},
	{"import", "an import changes another's subtree", importOwn, never("import-number")},
	{"import", "a late transaction changes a published subtree", importOwn, edit("import-inside", "return errAborted(op.Path)", "return nil")},
	{"import", "a staged subtree loses its parent", importOwn, edit("import-parent", "> 0", "< 0")},
	{"import", "ZooKeeper's nodes are merged", importOwn, never("import-zk")},
	{"import", "a subtree that is half discarded is published", catcher{"state", "TestAHalfDiscardedSubtreeCannotBePublished"}, skip("import-discarding")},
	{"import", "a subtree escapes a change to its parent's ACL", catcher{"state", "TestAnImportIsNotPublishedUnderAnACLThatHasChanged"}, never("import-parent-acl")},
}
