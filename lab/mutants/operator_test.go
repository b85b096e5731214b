package mutants

func init() {
	wholeCell := catcher{"admin", "TestARollGoesOnOnlyInAWholeCell"}
	restarted := catcher{"admin", "TestARollGoesOnOnlyIfItsServerAloneHasRestarted"}
	onlyBackup := command("TestTheBackupRoleMayOnlyBackUp")
	table = append(table, []mutant{
		{"P12", "a roll goes on while a replica is behind", wholeCell, never("roll-follows")},
		{"P12", "a roll goes on though the master can spare none", wholeCell, never("roll-spare")},
		{"P12", "a roll goes on before its server has restarted", restarted, never("roll-restarted")},
		{"P12", "a roll passes over a missing proxy", catcher{"admin", "TestARollWaitsForAMissingProxyUntilItIsRetired"}, edit("roll-missing", "isMissing(status, addr)", "false")},
		{"P12", "a roll goes on while other replicas restart", restarted, never("roll-alone")},
		{"R2", "an import puts a queue out of order", catcher{"transfer", "TestAnImportThatWouldReorderAQueueIsRefused"}, edit("import-order", "> inName(reached)", `< ""`)},
		{"A1", "the backup role opens sessions", onlyBackup, never("backup-admit")},
		{"A1", "the backup role administers the cell", onlyBackup, never("backup-mayAsk")},
	}...)
}
