# A store that could make room counted as full, or kept old values in large files

## How it showed

Found by [independent testing](../runs/testing-reclaim-fixes.md). With files at 36 to 39% of a shrunken disk, 5 to 8% of overwrites were refused. On a small disk, old values also stayed in files that were too large to move.

## Cause

A Reclaim that found nothing while the store was within its share still marked it as exhausted, and paused. The store then counted as full as soon as it passed half.
And compactions wrote files of 32 MiB or more on any disk.

## Fix

A store is full only if a Reclaim that began while it was over its share could not mend that. Reclaim does not pause while saves wait for it.
Compactions' files start at the size of a flush, which is the same 32 MiB on disks of 4 GiB or more. That had [failed once](compaction-that-does-not-fit-fills-the-disk.md), very probably through a bug that has since been fixed.

## Test

`TestStoreThatCouldMakeRoomIsNotFull` and `TestRewriteMakesNoFileThatIsTooLargeToMove`, which were expected failures.

The real programs overwrote 90 MiB of files on disks of 400. With 160 taken from each and a replica down, `fc763e37` refused 243 of 696 commits in 10 s for want of room on the disks.
Now none of about 1,400 was, in 45 s. Nor was any with 185 or 215 taken from one disk, or on whole disks with a replica down, which is where the smaller files had failed. Each is one run.

## Cost

Saves wait for one Reclaim before a store counts as full. A small disk has more files.

## Still open

The two that concern snapshots have since been [closed](../refilling.md).

- **Large files** that an earlier release wrote stay large, as do those of a large disk that has shrunk to very little: `TestKnownIssueOldValuesStayInAFileThatIsTooLargeToMove`.
- **A disk with no room at all** cannot free any. Two ways were thought through, and not built. Holes punched in old values need no room, and would mend the large files too, but `fc763e37`'s check would take them for damage.
  A file in reserve gives its room to whichever program asks first.
- **A snapshot needs the disk for two copies.** To stage only the records that differ would not help after the overwrites that most often call for one. That was not built either.
- **A snapshot needs memory for two states:** `TestKnownIssueSnapshotIsLoadedBesideTheOldState`. We built [another way](../../journal/bugs/snapshot-loaded-at-a-restart.patch) for a state of over a fifth of the memory: check the snapshot on disk, install it, and start again to load it.
  With 2.5 million files and a limit of 1,280 MiB, in a build with cgo, the peak rose from 1,128 MiB to 1,288, probably through the check's garbage, and catching up took 10.5 s instead of 7.1. So we left it out.
- **A disk that shrinks quickly under overwrites** can be filled to the last byte by the replica itself, as an independent test found with files at 55 to 60% of it. No fix has been tried.
  After a kill it could not open its data in 2 runs of 4; with the earlier size of files in 1 of 4, and `fc763e37` in 1 of 4.
