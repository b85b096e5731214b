package mutants

func init() { table = append(table, trimMutants...) }

var trimMutants = []mutant{
	{"trim", "what the lanes held can take effect again", catcher{"state", "TestChangesTakeEffectOnceWheneverLanesAreTrimmed"},
		skip("trim-forgotten")},
	{"trim", "their pages stay in the store", catcher{"state", "TestChangesTakeEffectOnceWheneverLanesAreTrimmed"},
		skip("trim-pages")},
	{"trim", "it takes lanes that have just been used", catcher{"state", "TestTrimSparesLanesThatWereUsedSinceTheMasterLooked"},
		never("trim-through")},
	{"trim", "a repeated Acquire leaves its claim behind", catcher{"master", "TestRepeatedAcquireFindsItsClaimAfterItsLaneHasGone"},
		never("trim-forgottenReply")},
	{"trim", "time counts while the client is out of touch", catcher{"master", "TestClientThatWasOutOfTouchGetsItsRealResult"},
		always("trim-look")},
	{"trim", "a retry does not start it again", catcher{"master", "TestLanesAreKeptWhileAnOldChangeIsBeingSent"},
		edit("trim-firstRequest", " && use.firstRequest > last", "")},
	{"trim", "it reaches the log of a cell at version 7", catcher{"master", "TestNoLaneIsTrimmedWhileAReplicaMayBeOfTheLastRelease"},
		never("trim-version")},
}
