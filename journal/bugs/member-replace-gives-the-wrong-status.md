# `member replace` said no and changed the members, or yes and did nothing

**Found by** three independent tests of the operator's commands.

**How it showed.** A replacement that was refused left its learner. The next one added a second, the master promoted both, and a cell of five had seven voters, with exit 1.
With its names in the wrong order, the command exited 0.

**Cause.** It was an addition and then a removal, and the master knew nothing of the whole. And "the old one is absent and the new one votes" was taken for a repeat.

**Fix.** The addition names the member that is to leave. The master judges the swap before it adds anybody, and refuses beside another learner.
From cell version 7 a member keeps the name of the one that it was added to replace, and only that passes as a repeat. A failure after the addition exits 3.
To refuse every repeat needed no record, but the runbook promises that the job can be repeated. The rule only limits what a master proposes, so the model of members is unchanged.

**Cost.** Below version 7, a repeat after the swap exits 1. A master of an earlier release makes none of the new checks.

**Tests.** `TestOnlyAReplacementThatWasMadeCanBeRepeated`, `TestAReplacementThatIsRefusedAddsNobody`, `TestReplacementIsJudgedBeforeItsLearnerIsAdded`.
