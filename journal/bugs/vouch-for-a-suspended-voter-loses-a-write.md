# A true vouch for a suspended voter lost an acknowledged write

**Found by** the model, and then by an independent test of the real programs.

**How it showed.** One of three was suspended, a second went down, and the operator vouched for the first, as status advised. After a power cut the second returned, the third was an old image, and those two served without the later writes.

**Cause.** A vouch made a suspended voter sure, so it could commit with fewer than a majority of the rest. The logs of those that were passed over still excused it.

**Fix.** Such a voter counts only when every other is heard, if only on an empty disk: see [vouching](../vouching.md). A vouch no longer says anything of the future.

**Tests.** `TestVouchForASuspendedVoterPassesOverNobody` and `TestLostVoterIsAdmittedAfterAReturnAndInTheSameCommit`, each with a mutant. `TestSuspendedVoterReturnsBesideAnEmptyDisk` follows the advice.

**Cost.** A voter that is lost for good must be started on an empty disk before the vouch helps.
