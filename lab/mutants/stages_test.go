package mutants

// The rules that let the master's stages run side by side.
func init() {
	const aside = "TestAnswersThatShardsMakeAsideWaitForTheSameEvidence"
	table = append(table, []mutant{
		{"L1", "a shard's answers rest on a poll that has begun", catcher{"node", aside}, edit("L1-takeAnswers", "c.nextPoll()", "c.nextPoll() - 1")},
		{"V4", "a shard's answers wait for no sum", catcher{"node", aside}, skip("V4-takeAnswers")},
		{"S5", "a shard hands over what it read from a damaged state", catcher{"master", "TestShardSaysNothingOnceTheStateIsDamaged"},
			edit("S5-handOver", " && w.state.Damage() == nil", "")},
		{"C10", "a shard sends a wide invalidation after its renewals", catcher{"master", "TestNoRenewalOvertakesAWideInvalidation"},
			edit("C10-FlushShard", "slices.Insert(q.full, 0, ", "append(q.full, ")},
		{"C10", "a wide invalidation waits for its shard to have other work", catcher{"master", "TestWideInvalidationNeedsNoStop"}, skip("C10-askToFlush")},
		{"P11", "fetched contents pile up at a shard that is behind", catcher{"master", "TestContentsDoNotPileUpAtAShardThatIsBehind"},
			edit("P11-heldBytes", " && t.heldBytes < maxHeldBytes", "")},
		{"F6", "a shard serves a proxy that the roster has dropped", catcher{"master", "TestShardServesNoProxyThatTheRosterHasDropped"}, never("F6-vet")},
		{"revocation", "a new master forgets which proxies stand alone", catcher{"node", "TestNewMasterKnowsWhichProxiesStandAlone"}, skip("revocation-becomeMaster")},
	}...)
}
