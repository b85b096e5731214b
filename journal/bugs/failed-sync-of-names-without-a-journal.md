# Without a journal, a name whose sync had failed was taken for durable

## How it showed

Found by [a check of the guarantees' arguments](../runs/check-of-what-cannot-be-fixed.md), which had assumed it away. We made ext4's loop device refuse writes for one sync of a folder, synced again, and ran `e2fsck` on a copy of the image.
With a journal the second sync failed too. Without one it succeeded, and the rename was not on the disk.
So a replica could write to a segment whose name a power cut would take. Its next start would then set all its data aside.

## Cause

The kernel counts a block as clean once it has failed to write it. A start only synced each folder, which then wrote nothing.

## Fix

A start makes and removes a file in the data directory, the log and the store before it syncs each (`settleNames`). It needs no note of the failure, and does not ask what the file system is.

| on ext4 without a journal, after a failed sync of | only sync | make and remove a file | replace the file with a copy |
|---|---|---|---|
| a rename, in one block | lost | kept | not run |
| a removal, in one block | lost | kept | not run |
| a rename, among 600 names | not run | kept, by the luck of the hash | the old name is back |
| a removal, among 600 names | not run | lost | there is no file to copy |

## Test

`TestLogKeepsItsNamesAfterAFailedSyncWithoutAJournal` fails without it. The real programs were not run on such a disk.

## Cost

Three empty files at each start.

## Still open

The guarantees keep their assumption. No call makes the kernel write a chosen block of a folder: `TestKnownIssueLargeFolderLosesANameAfterAFailedSyncWithoutAJournal`.
By calculation a log's names fit in a block of 4 KiB up to about 2.5 GiB. By reading, the blocks that map a file's data can be lost in the same way.
To close both, every start would have to link all files into new folders and copy the last segment. We did not build that: it needs room on a full disk, and such a file system does not make the swap of folders atomic either.

**Later:** [we built that](../no-journal.md), and replaced the test.
