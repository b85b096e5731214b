package mutants

func init() { table = append(table, planMutants...) }

var (
	bothWays = catcher{"state", "TestAPlanChangesNoResult"}
	trails   = catcher{"state", "TestNoQuerySeesWhatTrailsTheState"}
)

var planMutants = []mutant{
	{"V4", "a plan ignores a rise of the version", catcher{"state", "TestAPlanKeepsToItsEntrysRules"}, always("V4-plan-rules")},
	{"V4", "a plan ignores its entry's lost interests", bothWays, skip("V4-plan-losses")},
	{"V4", "a plan ignores its entry's new interests", bothWays, skip("V4-plan-gains")},
	{"V4", "a plan ignores the interests that an end removes", bothWays, skip("V4-plan-end")},
	{"V4", "a plan ignores a release ahead of a fenced write", bothWays, skip("V4-plan-fences")},
	{"V4", "a plan ignores a trimming of lanes", catcher{"state", "TestAPlanHeedsATrimmingAheadOfIt"}, skip("V4-plan-trim")},
	{"V4", "a plan ignores a session's earlier commands", bothWays, skip("V4-plan-session")},
	{"V4", "a plan ignores a cancellation", bothWays, edit("V4-plan-cancelled", " && !sess.hasCancelled(c)", "")},
	{"V4", "a plan ignores a new quota", bothWays, edit("V4-plan-quota", "c.Change.GetQuota() == nil", "true")},
	{"V4", "a plan's guess of the revision is believed", bothWays, never("V4-plan-revision")},
	{"V4", "a plan ignores a change to a list", bothWays, never("V4-plan-lists")},
	{"V4", "a plan ignores a directory's new readers", bothWays, skip("V4-plan-readers")},
	{"V4", "a plan ignores what it adds to the cell", bothWays, skip("V4-plan-cap")},
	{"V4", "a plan ignores what it adds to an account", bothWays, never("V4-plan-usage")},
	{"V4", "a planned end leaves a file that the same entry made", bothWays, never("V4-plan-ephemerals")},
	{"A1", "a feed goes by an ACL from earlier in the entry", bothWays, always("A1-feed-plain")},
	{"C1", "an interest goes to a session that its entry has ended", bothWays, edit("C1-found-session", "!= f.session", "!= f.session && false")},
	{"C1", "an interest goes to a topic that its entry has removed", bothWays, edit("C1-found-topic", "!= f.name", "!= f.name && false")},
	{"S1", "a plan brings back contents that have been spilled", catcher{"state", "TestContentsMayLeaveMemoryWhileAPlanWaits"}, edit("S1-refresh", "e.next.contents =", "_ =")},

	{"S5", "a run of children is listed unchecked", catcher{"state", "TestEveryPageOfAListingShowsAMissingEntry"}, never("S5-leaf")},
	{"S5", "a child is altered before the index has it", catcher{"state", "TestWhatIsAlteredWhileItTrailsIsDamage"}, never("S5-unmade")},
	{"S5", "a listing's change is altered before it is sealed", catcher{"state", "TestWhatIsAlteredWhileItTrailsIsDamage"}, never("S5-unadded")},
	{"S5", "a listing runs ahead of the index", trails, skip("S5-settle")},
	{"changes", "a listing runs ahead of its changes", trails, skip("changes-settle")},
	{"P14", "a feed runs ahead of its record", trails, skip("P14-settle")},
	{"P14", "a waiting feed runs ahead of its record", trails, skip("P14-settle-2")},
}
