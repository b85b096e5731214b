package mutants

func init() { table = append(table, resultMutants...) }

var resultMutants = []mutant{
	{"C2", "a sequential name is made while its absence is cached", catcher{"state", "TestACachedAbsenceOfASequentialNameIsInvalidated"},
		edit("C2-sequential", "!d.mayBeCached(path)", "true")},
	{"C2", "a cacher can hold up sequential names by guessing them", catcher{"state", "TestASequentialNameAvoidsWhatIsTakenOrCached"},
		never("sequential-unclaimed")},
	{"P9", "a parked watch does not hear of a sequential file", catcher{"master", "TestAParkedWatchHearsOfASequentialFileAtOnce"}, never("P9-wakePath")},
	{"A1", "an add tells a sum that may not be read", catcher{"state", "TestAnAddNeedsBothRights"}, edit("A1-add", "toRead", "toWrite")},
}
