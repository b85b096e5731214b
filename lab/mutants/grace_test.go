package mutants

func init() { table = append(table, graceMutants...) }

var followersClocks = catcher{"master/lease", "TestFollowersShowWhetherTheMastersClockHasStopped"}

var graceMutants = []mutant{
	{"handover", "it ends the grace period of a session that is back", script("handover_late"),
		never("handover-inherit-earlier")},
	{"handover", "it starts that period again", script("handover_late"),
		edit("handover-inherit-back", " && s.EarlierGrace == 0", "")},
	{"handover", "it ends that period if the note has no room", catcher{"master", "TestSessionsThatAreBackAndLeftOutOfTheNoteKeepJustTheirGracePeriod"},
		skip("handover-leaveOut")},
	{"handover", "a slow one breaks no contact", catcher{"master/lease", "TestSlowHandoverEarnsAGracePeriodOnlyForLeasesThatItTookHalfOf"},
		never("handover-noteHandoverGap")},
	{"handover", "a slow one breaks every contact", catcher{"master/lease", "TestSlowHandoverEarnsAGracePeriodOnlyForLeasesThatItTookHalfOf"},
		edit("handover-noteHandoverGap", "gap > cmp.Or(sess.Lease, t.shortestLease)/2", "cmp.Or(gap, 1) > 0")},
	{"contact", "a gap on the proxy's clock is no break", catcher{"master/lease", "TestGapOnAProxysClockBreaksItsStreak"},
		never("contact-hearEcho")},

	{"verified", "followers' clocks are not read", catcher{"node", "TestMasterLearnsFromItsFollowersThatItsClockHasStopped"},
		never("verified-takeReading")},
	{"verified", "an expiry does not wait for it", followersClocks, skip("verified-judge")},
	{"verified", "an answer speaks for the time until it arrived", followersClocks, edit("verified-askedAt", "r.AskedAt", "now")},
	{"verified", "a new run speaks for the time before it", followersClocks, edit("verified-canVerify", " && k.since < t.verifiedUntil", "")},
	{"verified", "time that cannot be verified breaks nothing", followersClocks, skip("verified-verify")},
	{"verified", "a successor overlooks its predecessor's stop", followersClocks, edit("verified-InheritClocks", "t.noteHandoverGap(now, age)", "age < 0")},
	{"verified", "a successor starts its comparisons afresh", followersClocks, never("verified-inherit")},
	{"verified", "a proxy that wakes gives an old reading", catcher{"relay", "TestProxyThatWakesAnswersAHeartbeatWithThePresentTime"}, skip("verified-Receive")},
	{"verified", "a stop that is proved breaks nothing", catcher{"master/lease", "TestStopThatOnlyAProxyProvesEarnsAGracePeriod"}, never("verified-hear")},

	{"own grace", "it has no bounds", script("own_grace"),
		edit("own-grace-grant", "min(max(asked, b.MinGrace), cells)", "asked")},
	{"own grace", "it is not saved", script("own_grace"),
		edit("own-grace-record", "int64(sess.Grace)", "0")},
	{"own grace", "the client is told of the cell's", script("own_grace"),
		edit("own-grace-told", "graceOf(sess, ", "(")},
	{"own grace", "a new master assumes the cell's", script("own_grace"),
		always("own-grace-failover")},
	{"own grace", "a new master allows none", script("own_grace"),
		edit("own-grace-failover-2", ".Add(clock.PlusDrift(sess.Grace))", "")},
	{"own grace", "a handover ends it", script("own_grace"),
		edit("own-grace-inherit", "at(note.Failover.Began)", "0")},
	{"own grace", "a handover starts it again", script("own_grace"),
		skip("own-grace-inherit")},
	{"own grace", "a session behind a lost proxy has the cell's", script("own_grace"),
		edit("own-grace-contact", "graceOf(sess, e.grace)", "e.grace")},
}
