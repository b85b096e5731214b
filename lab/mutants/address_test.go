package mutants

func init() {
	meant := catcher{"dial", "TestWhichCellIsMeant"}
	scenarios := catcher{"dial", "TestScenarios"}
	table = append(table, []mutant{
		{"identity", "an address that names its cell means any", meant, edit("identity-Matches", `i == ""`, "true")},
		{"restoration", "a caller takes the first cell that answers", meant, edit("restoration-awaited", "== 0", ">= 0")},
		{"restoration", "an address that the cell has not lost has little time to connect", scenarios, edit("restoration-lost", "isLost", "isLost || true")},
		{"restoration", "a server that has taken the connection has little time to answer", catcher{"..", "TestASlowRestorationBeatsTheOldCell"}, edit("restoration-hung", "isKnownHung", "isKnownLost")},
		{"restoration", "a lost packet hides a restoration", scenarios, never("restoration-redial")},
		{"restoration", "no proxy that the cell hears is greeted", scenarios, edit("restoration-sample", "sample-sampled", "-sample-sampled")},
		{"restoration", "a caller leaves for a restoration with no master", catcher{"dial", "TestLookoutLeavesOnlyForARestorationThatServes"}, edit("restoration-lookout", " && !w.NoMaster", "")},
		{"restoration", "a later session takes a cell that has been restored", catcher{"dial", "TestLaterSessionDoesNotTakeACellThatHasBeenRestoredMeanwhile"}, never("restoration-met")},
		{"restoration", "a caller takes a cell whose restoration has answered", meant, edit("restoration-replaced", "c.successorOf(id) != 0", "false")},
		{"identity", "silence counts as agreement", meant, edit("identity-Means", "c.cfg.Certified", "true")},
		{"identity", "a name means the first cell that has it", catcher{"dial", "TestNoCellIsChosenBeforeItsRivalsHaveHadARound"}, edit("identity-Means-2", " && c.HasTriedAll()", "")},
		{"identity", "lists count without a master", catcher{"dial", "TestNoSilenceOrOldListGivesAMinorityTheCaller"},
			edit("identity-Means-3", "c.cells[id].hasMaster()", "true")},
		{"identity", "an address that two cells list counts for each", meant, skip("identity-ownedBy")},
		{"identity", "a listed address counts before it is asked", catcher{"dial", "TestNoCellIsChosenBeforeItsRivalsHaveHadARound"}, edit("identity-ownedBy-2", "c.tried[server] && ", "")},
		{"identity", "an empty replica counts for any cell of its name", meant, edit("identity-newcomersTo", "!lacksOne", "(lacksOne || true)")},
		{"identity", "half of the addresses are enough", meant, edit("identity-isMajority", "owned > share", "owned >= share")},
		{"identity", "silence from before an outage ended counts", catcher{"dial", "TestSilenceFromBeforeACellAnsweredDoesNotCount"}, skip("identity-Answered")},
		{"identity", "a client believes the first server", catcher{"..", "TestWhichCellANewClientUses"}, edit("identity-confirm", "d.census != nil", "false")},
		{"identity", "a client leaves it to the server to check the cell", catcher{"dial", "TestScenarios"}, edit("identity-judge", "d.isOtherCell(w)", "false")},
		{"identity", "a hello from before the session serves for it", catcher{"dial", "TestHandshakeFromBeforeASessionIsNotUsedForIt"}, skip("identity-Opened")},
		{"identity", "a vote gives silent servers no time", catcher{"dial", "TestVoteGivesATurnEvenToAServerThatIsKnownToBeHung"},
			edit("identity-advanceVote", "e.isDue(now, v.endsAt)", "true")},
		{"identity", "a proxy joins a cell that has no master", catcher{"proxy", "TestWhichCellANewProxyJoins"},
			edit("identity-finding", " && !w.NoMaster", "")},
		{"identity", "an HTTP request for another cell is served", catcher{"../cmd/bastion", "TestEveryCallerKeepsToTheCellThatItNames"},
			edit("identity-cellGuard", "err != nil", "false")},
		{"identity", "the environment silently overrules a config file's cell", catcher{"../cmd/bastion", "TestScripts/settings"}, never("identity-fillFlag")},
	}...)
}
