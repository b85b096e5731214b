package mutants

func init() {
	noHole := catcher{"storage", "TestLogHasNoHoleAfterAFailedSync"}
	table = append(table, []mutant{
		{"S3", "the log is read from the page cache", noHole,
			edit("S3-log", "settle,", "func() error { _ = settle; return nil },")},
		{"S3", "a segment that is only begun hides the one in use", noHole,
			edit("S3-segments", "== 2", "== 1")},
		{"S3", "pages that stay in the cache are believed", noHole,
			edit("S3-copy", "!gone", "!gone && false")},
		{"S3", "files are removed on the word of a cached manifest", catcher{"storage", "TestStoreKeepsWhatItReadsAfterAFailedSync"},
			edit("S3-leftovers", "settleManifests(dir)", "dir.sync()")},

		{"S2", "a segment is ended before the next is begun", catcher{"storage", "TestSalvageSaysMissingAfterNoPowerCut"},
			always("S2-begin")},
		{"V1", "segments are begun at every version", catcher{"compat", "TestStorageWritesTheSameBytes"},
			edit("V1-begun", "d.version >= begunVersion", "true")},

		{"witness", "a copy with the same inode is believed", catcher{"storage", "TestWitnessFileKeepsItsWordsOnlyOnItsOwnMachine"},
			edit("witness-seal", "w.isSealed()", "true")},
	}...)
}
