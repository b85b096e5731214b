# Deleting files beside a backup filled a full cell's disk

**Found by** an independent test of the fix that lets a full store send backups.

**How it showed.** In about one cell of six, a replica that was sending a slow backup while most files were deleted wrote its store until the disk was full, failed, and started again.

**Cause.** `Reclaim` judged whether a copy would fit by the size of the files in memory. Deletions leave memory before the store has saved them, and its saves were waiting for room. A build that printed the figures expected to copy 35 MiB into 53, where the store held 76. The estimate is older than that fix.

**Fix.** It adds up the values that the store itself holds, and takes that if it is more. It also remembers that figure, so it tries again beside a reader once the deletions have been saved.

Rejected: Pebble's own count of live values. Under overwrites it is far too high by the end of the first compaction, and would refuse copies that fit.

**Test.** `TestDeletionsThatAreYetToBeSavedMakeNoRoomForACopy`.

**Cost.** One pass over the keys before each `Reclaim`'s compaction of all the tables. No large value is read.
