package mutants

func init() { table = append(table, versionMutants...) }

var versionMutants = []mutant{
	{"V1", "a cell runs below the floor", catcher{"node", "TestFirstEntryOfAMasterRaisesOldDataToTheFloor"},
		edit("V1-VersionToPropose", "version.Floor", "0")},
}
