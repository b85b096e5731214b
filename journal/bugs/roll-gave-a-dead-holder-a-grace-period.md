# `roll` gave a dead holder a grace period

**Found by** an independent test of the operator's tools.

**How it showed.** With restarts of under a second, a dead leader stayed for 59 s. It now goes after 12.

**Cause.** A successor believes a handover's note only if it has seen commits for 1.5 s. `roll` stopped the master as soon as the last follower was back.

**Fix.** `roll` waits until that follower has been back for 2 s. Restarts by other means can still be too quick, and then count as a failover, which is safe.

**Test.** `TestARollLetsTheLastFollowerSettleBeforeTheMaster`.

**Cost.** 2 s for each roll.
