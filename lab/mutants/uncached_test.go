package mutants

func init() { table = append(table, uncachedMutants...) }

var uncachedCatcher = catcher{"state", "TestOnlyAnUncachedNameNeedsNoInvalidation"}

var uncachedMutants = []mutant{
	{"C2", "the master's guess that nobody caches a name is believed", script("cache_uncached"), edit("C2-uncached", " && s.planner.isUncached(of)", "")},
	{"P9", "a parked watch does not hear of an uncached name", script("cache_uncached"), skip("P9-uncached")},
	{"V1", "an uncached name needs no invalidation at version 7", uncachedCatcher, edit("V1-uncached", "UncachedVersion", "0")},
	{"R1", "a write to an uncached name does not wait after a restore", uncachedCatcher, never("R1-uncached")},
	{"Q2", "a deletion does not name what it deletes", uncachedCatcher, edit("Q2-uncached", "!slices", "true || slices")},
	{"A2", "a revocation counts as uncached", uncachedCatcher, never("A2-uncached")},
}
