# An old cell served beside its successor

**Found by** an independent check of the guarantees' arguments that no fix is possible.

**How it showed.** Three replicas of five were lost. The cell was restored on the other two machines and three new ones. The three returned, elected a master and took writes,
though they were calling the restored cell forty times a second. A client with the old list read the old cell's files.

**Cause.** A replica refused a peer of another cell, and did not say that its own had been restored from it. The guarantees took the case for one that nobody could see.

**Fix.** The refusal carries the cell's ancestors, and whether it has a master. A replica halts if that cell has a master and supersedes its own. In TLS it believes only a replica's certificate.
The halt is not saved: an operator who gives the restore up stops the new cell, and restarts the old. To the consensus a halt is a crash, so the models have nothing new to check.
An independent test of the fix found that it missed an old cell which `10c139ec` had itself restored, since that release kept no incarnation among the ancestors. Both cells now take theirs from their state.

**Not covered.** An old cell that shares no address with the new one, is cut off from it, or runs an earlier release. Nothing that it receives differs from what a sound cell would.
Clients that have met the successor could carry the news, but a client may lie, and one lie would then stop a cell.

**Tests.** `TestOldCellHaltsWhenItMeetsItsSuccessor`, `TestOldCellThatAnEarlierReleaseRestoredHaltsToo`, and `TestOldCellServesBesideARestoreThatHasNotTakenItsPlace` for what must not halt it.

**Cost.** Up to 64 more ids in a refusal.
