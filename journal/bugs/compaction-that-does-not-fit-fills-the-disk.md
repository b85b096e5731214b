# A compaction that did not fit kept its disk full for good

## How it showed

Found by an independent review.

Another program took 43% of each disk. Under overwrites a store began to rewrite itself, ran out of room, and waited for ever. A restart did not help.

## Cause

A write that finds no room waits for some, but here the unfinished copy was itself what took the room. At a start, the replica checked for room before it opened the store, which is what removes such a copy.

## Fix

A compaction that has written at least four flushes' worth, and has found no room for 2 s, fails. The replica starts again by itself, as it does after a sync that found no room.
If the disk is full at a start, `Dir.RemoveLeftovers` removes the files that the store's manifest does not name, which takes no room.

An independent review then found two faults:

- The replica began the same compaction again at its first flush. With 19 MiB of small files and 10 MiB free, all three replicas of a cell restarted nine times in a minute.
  A store that is opened on a full disk now starts no compaction of its own until a copy of its tables would fit, or for five minutes. Each replica then restarted once in that minute.
  Compactions that are to make room after deletions still run. The wait is bounded, because a large store's compactions mostly need far less room than its tables take.
- A snapshot that was half received, or a store that one had replaced, was no leftover. It kept a replica off a full disk that its own garbage had helped to fill. Both are now removed.

## Test

`TestRewriteThatFillsTheDiskGivesUpAndIsRemoved`. The original reproduction depends on timing, and also passed once without the fix.
The review added `TestStoreThatFoundItsDiskFullPutsOffCompactionsThatMayNotFit`, `TestSnapshotThatWasNeverInstalledIsALeftover` and `TestNoFileThatIsInUseIsALeftoverWhereverThePowerIsCut`.

## Cost

A replica whose disk fills during a large compaction restarts, where it used to wait, and under load does so again every five minutes until the compaction fits. If the disk is still full after that, it takes no part in the cell until there is room.

## It came back: old values filled the disk

Found by independent testing of the real programs. Another program took 185 to 215 MiB of one disk of 400, so the other two replicas went on taking overwrites of 90 MiB of files.
In 4 runs of 4 that replica's store grew to 167 MiB or more, and it stayed `full` after the load and after a restart. The first reproduction also still failed now and then. No data was lost.

**Cause.** The only way to free a blob file that still held a live value was to copy the whole store. Once that did not fit, the store counted as full, and a full store
saves without waiting, so that deletions get through. It saved the majority's overwrites too, until no room was left. None of its files was a leftover.

**Fix.**

- If a copy does not fit, or would take over a third of the disk, the store frees the blob files with the most old values, a few at a time (`storage/relocate.go`).
  It saves their live records again, unchanged, using at most half of the free room. Pebble can rewrite a blob file by itself, but it panics if that file is corrupt, and earlier releases would not find the new one.
- A full store with less than a quarter of its disk free waits for that work after each 32nd of the disk that it saves. If there is nothing to remove it goes on, so deletions still get through.
- The master offered a snapshot to the full replica five times a second, and logged each failure. It now waits 2 s if the follower says that it is backlogged, and logs one failure a minute.

**A fix that failed.** We also had compactions write smaller files on a small disk (`TargetFileSizes[1]`), so that each could be moved. On ordinary disks of 400 MiB under overwrites, a store then stayed
over its share with its saves waiting, and with one replica down the cell's writes stopped. We undid it. No test in CI saw this.
The cause was very probably [an older bug](rewrite-of-a-large-store-does-nothing.md), which the smaller files brought down from stores of 320 MiB to those of about 60. We have not tried them again since that was fixed.

**Test.** `TestOldValuesDoNotFillADiskThatHasNoRoomForACopy`, `TestFullStoreKeepsTheRoomToRemoveOldValues`, `TestRelocationUndoesNoSave`, `TestRelocationChangesNothingWhereverThePowerIsCut`,
`TestRelocationComesToAnEnd`, `TestSnapshotIsSentLessOftenToAFollowerWhoseDiskIsFull` and `TestFailuresToSendASnapshotAreLoggedOnceAMinute`.
On the real programs the replica stayed well with 185, 200, 215 and 240 MiB taken, and the first reproduction passed.

**Cost.** A store that is short of room copies live values more often, and its saves may pause. A follower that has just been given room waits up to 2 s for its snapshot. No format or protocol changed.

**A test that was loosened.** When the smaller files were undone, `TestOldValuesDoNotFillADiskThatHasNoRoomForACopy` went from files at 40% of the disk to 48%. It also lost its store that had been rewritten before,
and its check that a store under half is not full. The code does not meet the earlier test: at 40% the disk gets 55 to 57% full, just over the test's limit, and at 48% the store ends as full in about half of the runs.
With the change that is described next it passed at 40%, but at 60% a store that had been rewritten filled 77% of the disk, where 75 is allowed.
The earlier test is now kept as an expected failure, `TestKnownIssueOldValuesStayInAFileThatIsTooLargeToMove`.

## What it left

[A later fix](store-that-could-make-room-counted-as-full.md) mends the first of these, and the third on small disks.

With files at 36 to 39% of a shrunken disk, 5 to 8% of overwrites are refused as if the cell were full, for 0.1 to 0.2 s about every 2 s. [Independent testing](../runs/testing-reclaim-fixes.md) found this, and the fix above made it worse: before, under 0.5% were.
Relocation leaves the store just over three eighths, the next Reclaim finds nothing and pauses, and the store passes half meanwhile: `TestStoreThatCouldMakeRoomIsNotFull`.
We tried making a copy whenever it fits, even one of over a third of the disk. No overwrite was refused then. But with 185 MiB taken from one disk, that replica came to need a snapshot and stayed `full` in 2 runs of 5, against 0 of 5 without the change.
That is worse, so we left it out. We have not tried letting saves wait out the pause if the store was within its share when Reclaim found nothing.

A snapshot is received beside the old store. So a replica whose disk cannot hold the files twice, and its log, stays `full` once it has fallen behind the master's log:
`TestSnapshotFitsADiskThatHoldsOneCopyOfTheFiles`. On the real programs that happened with 160 MiB for 90 MiB of files, after 12 s away under load. It could drop its store first, but a crash would then leave it with a disk that has lost data,
and the cell with one fewer from which to recover (P7). Replicas that did so together could lose every copy but the master's. We left that choice to the operator, and have not tried it.

A blob file is moved only if its live values take at most half of the free room, and a compaction writes files of 32 MiB or more. So a disk with less than twice that free may keep such a file until most of it is old:
`TestKnownIssueOldValuesStayInAFileThatIsTooLargeToMove`. Smaller files are the fix that failed above. Its likely cause has been mended, but only the real programs showed that failure, so it needs long runs of them first.

A disk that has no room at all, because another program took the last of it or an earlier release filled it, also needs an operator to free some: `TestKnownIssueStoreWithNoRoomAtAllKeepsItsOldValues`.
A file that is kept in reserve, and deleted then, has not been tried. The other program could take that room too, and an earlier release would take the file for a stranger's.
