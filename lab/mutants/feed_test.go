package mutants

func init() { table = append(table, feedMutants...) }

var (
	feedRights = catcher{"state", "TestAFeedShowsOnlyWhatMayBeRead"}
	feedReach  = catcher{"state", "TestAFeedGoesOnOnlyFromWhatTheRecordReaches"}
	feedCursor = catcher{"state", "TestAScanNamesNothingInADirectoryThatMayNotBeListed"}
	feedPages  = catcher{"session", "TestAFeedTakesOnlySoundPagesThatJoinUp"}
)

var feedMutants = []mutant{
	{"P14", "a feed passes over changes that the record has dropped", feedReach, edit("P14-floor", "page.Through < s.feed.floor", "false")},
	{"P14", "a feed goes on from a revision of a lost past", feedReach, edit("P14-issued", "!s.hasIssued(page.Since)", "false")},
	{"P14", "a page has nodes that are newer than its changes", feedReach, edit("P14-scan", " && !page.More", "")},
	{"P14", "a loaded state claims to have every change", catcher{"state", "TestALoadedStateHasNoEarlierChanges"}, skip("P14-restore")},
	{"P14", "a reading passes over a subtree that comes into view", catcher{"state", "TestAReadingOutlastsSubtreesThatKeepComingIntoView"}, skip("P14-rescan")},
	{"P14", "a directory becomes readable without what is in it", feedRights, edit("P14-directory", "saw != sees", "false")},
	{"P14", "a call that waited skips the change that woke it", catcher{"master/feed", "TestACallIsWokenByItsSubtreeOrByTime"},
		edit("P14-wake", "revision-1", "revision")},
	{"P14", "a change in two pages is given twice", feedPages, always("P14-once")},
	{"P14", "a tree has contents from after its revision", catcher{"session", "TestATreeTakesNoContentsOfAnotherGeneration"}, always("P14-Fill")},
	{"P14", "a late reply takes a tree back", catcher{"session", "TestATreeTakesNoContentsOfAnotherGeneration"}, always("P14-Advance")},
	{"P14", "a tree of shared pages is from before it was asked for", catcher{"session", "TestATreeOfSharedPagesIsNoOlderThanItsOwnFirst"},
		edit("P14-atLeast", " && t.Revision >= t.atLeast", "")},
	{"P14", "a proxy answers a reading's first call", catcher{"relay", "TestReadersOfOneSubtreeShareItsPages"}, edit("P14-mayLag", "k.Feed.MayLag", "true")},
	{"P14", "a gateway's page has contents from after its revision", catcher{"gateway", "TestAPageTakesNoContentsOfAnotherGeneration"}, always("P14-takeContents")},
	{"P11", "a master makes pages that cannot leave", catcher{"node", "TestAFloodOfFeedsTakesBoundedMemoryWhileNoAnswerCanLeave"}, never("P11-unsent")},
	{"A1", "a feed shows what may not be read", feedRights, never("A1-feed")},
	{"A1", "a feed goes by an old ACL of a directory", catcher{"state", "TestAFeedGoesByADirectorysLatestACL"}, never("A1-dirReaders")},
	{"A1", "a tree has what may not be read", feedRights, never("A1-feed-scan")},
	{"A1", "a feed names the children of a closed directory", feedRights, edit("A1-feed-above", "readers != last", "false")},
	{"A1", "a page ends at a name in a closed directory", feedCursor, edit("A1-feed-next", " || !p.mayRead(n.readers())", "")},
	{"A1", "a scan can search a closed directory", feedCursor, always("A1-feed-cursor")},
	{"A1", "a feed shows the past of a file that is now closed", feedRights, edit("A1-feed-withdrawn", "!p.stillSees(e.path)", "false")},
	{"A1", "a feed shows the past of a closed file once that is deleted", catcher{"state", "TestAFeedGivesNoContentsOfANodeThatEndedClosed"},
		edit("A1-feed-gone", " && !p.isGoneClosed(path)", "")},
	{"A1", "a feed shows what came before its principal joined a list", feedRights, skip("A1-feed-joined")},
	{"A1", "a feed goes on in silence after its principal left a list", feedRights, skip("A1-feed-left")},
	{"A1", "a proxy gives one principal another's page", catcher{"relay", "TestOnePrincipalsSubscribersShareOneCall"},
		edit("A1-shareFeed", "c.principal.GetName()", `""`)},
	{"S4", "a client takes an altered page", feedPages, never("S4-feed")},
	{"S5", "an altered record is fed", catcher{"state", "TestAnAlteredRecordIsNotFed"}, never("S5-feed")},
}
