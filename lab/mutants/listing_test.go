package mutants

func init() { table = append(table, listingMutants...) }

var listingMutants = []mutant{
	{"changes", "they begin at another version than the client has", catcher{"state", "TestChangesAreGivenOnlyFromAVersionThatTheRecordReaches"},
		edit("changes-between", "version == from", "true")},
	{"changes", "they miss part of a transaction", catcher{"state", "TestChangesAndOldPagesMatchEveryEarlierListing"},
		never("changes-add")},
	{"changes", "they go through a proxy that would cache them", catcher{"master", "TestChangesGoOnlyThroughAProxyThatKnowsOfThem"},
		edit("changes-MayPack", "c.Packed && ", "")},
	{"changes", "a proxy caches them", catcher{"relay", "TestACachedListingIsOfferedOnlyWhereItWillDo"},
		never("changes-put")},
	{"changes", "a proxy gives a packed listing to a client that cannot read it", catcher{"relay", "TestACachedListingIsOfferedOnlyWhereItWillDo"},
		edit("changes-get", " || (c.answer.Listing != nil) != r.Packed", "")},
	{"changes", "a client makes them to another version", catcher{"session", "TestChangesThatDoNotFitAreNotBelieved"},
		edit("changes-extended", " || p.Since != next.version", "")},
	{"changes", "the beginning of a listing is a hit", catcher{"session", "TestListingsAreExactWhateverChangesBetweenTheirPages"},
		edit("changes-cached", " || a.isPartial()", "")},
	{"changes", "leave to cache the first page's version serves for a later one", catcher{"session", "TestLeaveToCacheIsForOneVersionOfAListing"},
		edit("changes-cacheable", "a.Version == l.cacheableAt", "l.cacheableAt != 0")},
	{"A1", "changes name children from before the right to read", catcher{"state", "TestChangesAreGivenOnlyFromAVersionThatTheRecordReaches"},
		never("A1-between")},
	{"C4", "a listing is cached though an invalidation overtook it", catcher{"session", "TestListingsAreExactWhateverChangesBetweenTheirPages"},
		edit("C4-storeListing", "cacheable && c.generation == r.cache.generation(e)", "cacheable\n\tc.generation = r.cache.generation(e)")},
	{"F4", "a watch is left without a poll when a whole listing takes its entry", catcher{"session", "TestAWatchPollsAgainWhenAWholeListingDisplacesItsBeginning"},
		skip("F4-storeListing")},
	{"S4", "a listing is not held to its directory's count", catcher{"session", "TestChangesThatDoNotFitAreNotBelieved"},
		never("S4-children")},
	{"S5", "an altered change is sent", catcher{"state", "TestAnAlteredChangeIsNotSent"},
		never("S5-recent")},
}
