package mutants

func init() {
	wholeCell := catcher{"admin", "TestARollGoesOnOnlyInAWholeCell"}
	onlyBackup := command("TestTheBackupRoleMayOnlyBackUp")
	table = append(table, []mutant{
		{"P12", "a roll goes on while a replica is behind", wholeCell, never("roll-follows")},
		{"P12", "a roll goes on though the master can spare none", wholeCell, never("roll-spare")},
		{"A1", "the backup role opens sessions", onlyBackup, never("backup-admit")},
		{"A1", "the backup role administers the cell", onlyBackup, never("backup-mayAsk")},
	}...)
}
