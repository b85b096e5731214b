package mutants

func init() { table = append(table, openMutants...) }

var openMutants = []mutant{
	{"L2", "the first lease counts from the latest connection", catcher{"session", "TestFirstLeaseCountsFromTheFirstConnection"},
		edit("L2-Connected", "min(s.firstConnected, s.lease.now)", "s.lease.now")},
}
