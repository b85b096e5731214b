# After a power cut, voters wait for a learner that they never call

This is open.

**Found by** the simulator, with seed 255300128. Half of that seed's disks were bad, but the test below needs none. It has not been shown on the real programs.

**How it showed.** The cell lost power 0.26 s after r5 was added, and never had a master again. The voters said that they waited for r5. That was running, and said that it was not a member.

**Cause.** A replica does not save its commit index, so after a restart it has applied only what its store holds. Here no store had the entry that added r5.
But the voters' logs had it, and the announcement of r5's promotion too, and ended before the promotion.

- By the announcement rule (`history.go`), an election with no proofs then needs r5's answer.
- A replica dials only the members that it has applied (`Node.Replicas`), so no request for a vote reached r5. A learner does not campaign, so r5 asked nobody either.
- r5 had installed a snapshot from before its own addition. Its status also goes by the applied members, and so says "not a member of the cell".

By reading, one store with the addition is enough, since votes pass on the commit index. So is a log with the promotion, since a change is proposed only after the last has committed.
Thus the power must fail between the announcement and the promotion, which is about one commit, and before any voter's store has flushed the addition.

**The way back.** The voters' status gives a `bastion vouch` command. With sound disks that is truthful, and in the test the cell then elects a master and promotes the learner.
The learner's own advice, to stop it or to empty its directory, cannot help, since nobody calls it.
In the seed two of the four voters had old disks, so no majority could be vouched for. By the runbook, that leaves a salvage.

**Test.** `TestKnownIssuePowerCutBeforeALearnerIsSavedNeedsAVouch` grows a cell from three to five, holds its saves back, and cuts the power at the announcement.
`TestCellThatLosesPowerAsItGrowsElects` differs only in that the stores keep up.

## What was tried

`Node.Replicas` was made to list the announced learners too. Elections were then won, in the test and in the seed, but no master could commit. Each resigned because too few proven replicas answered it,
and in the seed, status no longer gave the vouch. By reading, its first commit needs the learner's answer too, and a master has followers only among the applied members. So that was worse, and was dropped.

A fix could have a master announce a promotion only once the addition is durable in enough stores, as a removal waits before it is acknowledged. Or a restart could take an announcement
as proof that the addition was committed. Each is a rule of membership, and needs `model/identity` first. Neither was tried.
