# A vouch for a suspended voter lost a write during an upgrade

**Found by** an independent test of the operator's commands.

**How it showed.** As [before](vouch-for-a-suspended-voter-loses-a-write.md), with two replicas of three upgraded. It did not matter whether the sound voter ran `10c139ec`, or the suspended one.

**Cause.** Only the candidate kept the rule. One of `10c139ec` counts any voter that is vouched for as sure, itself too.

**Fix.** No vouch is used with such a release (`consensus/oldmaster.go`). A replica that is vouched for tells it that it is unproven, and a candidate of that release that is vouched for gets no vote.
`bastion vouch` also refuses a replica of that release (`TestEarlierReleaseIsNotVouchedFor`). At first it did so only once status blamed a suspension, and a second test lost a write by vouching sooner.

To do this only for a suspended voter would not be safe. A voter helps only a candidate whose log is at least as long as its own, and the suspension may be in the part that it lacks.

**What no fix can reach.** In a cell of five, the candidate, the suspended voter and the operator's command may all be of the earlier release. An upgraded voter then sees an ordinary failover.
The same holds in a cell of three whose only upgraded replica is down. `TestKnownIssueVouchFromThePreviousReleaseLosesAWrite` loses a write so with the real programs, and is expected to fail.

**Tests.** `TestEarlierReleaseIsNotToldOfAVouch` and `TestVouchedCandidateOfAnEarlierReleaseGetsNoVote`, each with a mutant.

**Cost.** If a cell needs a vouch in the middle of an upgrade, those that are vouched for must be upgraded first, and so must one with the longest log. The command and status name them.
