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
	{"trim", "a change that waits at a proxy does not put it off", catcher{"master", "TestChangeThatWaitsAtItsProxyGetsItsRealResult"},
		skip("trim-noteWaiting")},
	{"trim", "a proxy does not tell of the changes that it holds", catcher{"master", "TestChangeThatWaitsAtItsProxyGetsItsRealResult"},
		skip("trim-reportWaiting")},
	{"trim", "a proxy does not tell of the changes that it refuses", catcher{"relay", "TestKeepAlivesTellOfTheOldestChangeThatIsUnanswered"},
		skip("trim-noteRefused")},
}
