# `roll` gave a dead holder a grace period

**Found by** an independent test of the operator's tools.

**How it showed.** With restarts of under a second, a dead leader stayed for 59 s. It now goes after 12.
A later test found that such rolls also gave `ErrMissed` to 28 of 48 feeds of a quiet subtree, whose revisions were from before the successor had started. With the fix, none of 24 got it.

**Cause.** A successor believes a handover's note only if it has seen commits for 1.5 s. `roll` stopped the master as soon as the last follower was back.

**Fix.** `roll` waits until that follower has been back for 2 s. Restarts by other means can still be too quick, and then count as a failover, which is safe.

**Test.** `TestARollLetsTheLastFollowerSettleBeforeTheMaster`.

**Cost.** 2 s for each roll.
