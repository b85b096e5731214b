package mutants

func init() { table = append(table, earlierMutants...) }

var earlierMissed = catcher{"state", "TestEarlierChangesBringWhatDecidesMissed"}

var earlierMutants = []mutant{
	{"P14", "a replica gives a range that it has yet to apply", catcher{"state", "TestReplicasThatHaveTakenEarlierChangesAnswerAsOneThatWasNeverLoaded"}, never("P14-earlier-behind")},
	{"A1", "earlier changes come without who has joined a list", earlierMissed, skip("A1-earlier-joined")},
	{"A1", "earlier changes come without who has left a list", earlierMissed, skip("A1-earlier-left")},
	{"A1", "earlier changes come without the last setting of readers", earlierMissed, skip("A1-earlier-readers")},
	{"import", "earlier changes come without their publications", earlierMissed, skip("import-earlier")},
	{"Z6", "earlier events are judged by today's lists", catcher{"state", "TestEarlierEventsOfADeletedNodeAreNotJudgedByTodaysLists"}, never("Z6-earlier")},
	{"S4", "an altered piece of earlier changes is taken", catcher{"state", "TestAlteredPieceIsNotTaken"}, edit("S4-earlier", "piece.Checksum != pieceChecksum(piece) || ", "")},
}
