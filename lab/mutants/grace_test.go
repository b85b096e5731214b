package mutants

func init() { table = append(table, graceMutants...) }

var graceMutants = []mutant{
	{"handover", "it ends the grace period of a session that is back", script("handover_late"),
		never("handover-inherit-earlier")},
	{"handover", "it starts that period again", script("handover_late"),
		edit("handover-inherit-back", " && s.EarlierGrace == 0", "")},
	{"handover", "it ends that period if the note has no room", catcher{"master", "TestSessionsThatAreBackAndLeftOutOfTheNoteKeepJustTheirGracePeriod"},
		skip("handover-leaveOut")},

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
