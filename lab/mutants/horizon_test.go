package mutants

func init() { table = append(table, horizonMutants...) }

var (
	horizonAtClient = catcher{"session", "TestLapsedCacheOutlivesAFailoverOnlyWithinItsHorizon"}
	stoppedMaster   = catcher{"master", "TestChangeByAMasterWhoseClockHasStoppedEndsTheHorizon"}
	reckoning       = catcher{"relay", "TestReckoningIsPastTheHorizonOfWhoeverIsGivenUpOn"}
	recentEpochs    = catcher{"state", "TestRecentEpochsGoBackToTheLastChange"}
)

// horizonMutants have the careless versions that the models reject: see journal/horizon.md.
var horizonMutants = []mutant{
	{"C6", "the cache is kept whenever the last change was made", script("cache_horizon"),
		edit("C6-horizon", "h.ChangedAt < l.horizon", "true")},
	{"C6", "it is kept after a change at the horizon itself", horizonAtClient,
		edit("C6-horizon", "<", "<=")},
	{"C6", "it is kept though its epoch is not named", script("cache_horizon"),
		edit("C6-unnamed", "i < 0 || ", "")},
	{"C6", "it is kept with no horizon", horizonAtClient,
		edit("C6-unnamed", " || l.horizon == 0", "")},
	{"C6", "a renewal that came too late gives a horizon", horizonAtClient,
		edit("C6-lateHorizon", " && l.now < sentAt.Add(clock.LessDrift(cacheLease)-lost)", "")},
	{"C6", "the horizon allows for no drift", horizonAtClient,
		edit("C6-extend", "clock.LessDrift(cacheLease)", "cacheLease")},
	{"C6", "earlier epochs count in a renewal that has none", horizonAtClient,
		never("C6-previousAlone")},
	{"S4", "an altered horizon is believed", horizonAtClient,
		edit("S4-horizon", " || r.Horizon.Checksum != r.Horizon.ComputeChecksum(r.Epoch)", "")},
	{"C6", "epochs are named past one that made a change", script("cache_horizon"),
		skip("C6-anyEpoch")},
	{"C6", "the rise of the version is no change", recentEpochs,
		edit("C6-riseUntimed", " || raisesVersion", "")},
	{"C6", "an interest that the master takes away is no change", script("cache_horizon_interest"),
		edit("C6-takesInterest", "in.Number == AnyInterest", "false")},
	{"C6", "the horizon is counted from later than the master waits", script("cache_horizon"),
		edit("C6-horizonAt", "a.at", "a.at.Add(w.leases.LongestCacheLease())")},
	{"C6", "renewals that share a horizon have the latest", catcher{"master", "TestRenewalsInTheShortFormHaveTheEarliestHorizon"},
		always("C6-leastHorizon")},
	{"C6", "a proxy salts the epoch, but not the earlier ones", catcher{"relay", "TestEarlierEpochsAreSaltedWithThePresent"},
		edit("C6-previousUnsalted", "earlier^salt", "earlier")},
	{"C6", "the master ignores the reckoning", stoppedMaster,
		skip("C6-hearReckoning")},
	{"C6", "the entry that an acknowledgement frees is stamped without the lead", stoppedMaster,
		edit("C6-lateLead", "(now)", "(now) - int64(b.termClock.lead)")},
	{"C6", "an acknowledgement with no reckoning ends no horizon", stoppedMaster,
		edit("C6-oldAckTrusted", "cacheLease", "0 * cacheLease")},
	{"C6", "a proxy's reckoning stands still with the master's clock", stoppedMaster,
		edit("C6-noReckoning", "+ int64(", "+ 0*int64(")},
	{"C6", "a proxy does not reckon from answers", reckoning,
		edit("C6-leaveUnreckoned", "r.wide.reckoning.note(r.latest, d)", "if len(d.Replies) == 0 { r.wide.reckoning.note(r.latest, d) }")},
	{"C6", "it reckons though a batch had no term clock", reckoning,
		edit("C6-reckoningGap", " || k.hasGap", "")},
}
