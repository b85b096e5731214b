# The records of locks let files outgrow the cap

## How it showed

Found by comparing footprints with the bytes that are stored. A hundred files of 257 bytes with the longest paths, each locked once and released, were
stored in 367,683 bytes. Their footprint was 286,205.

## Cause

A footprint counts the path twice, for the keys of the node and of its contents. A lock's record is a third key, and it stays after the last claim has gone, since it holds the lock's generation.
A claim's weight pays for it only while there is a claim.

## Fix

From cell version 3, a lock that has no claims and a path of over 128 bytes is saved as a field of its node's record, and has no key of its own. The record of a shorter path
fits in the 256 bytes that a footprint allows for a node's fields, so ordinary locks are saved as before.

No footprint changes, so a raise moves nobody's usage, and a full cell grants locks as it did. Before the raise nothing new is written, so a replica can still be put back to the older release.
Whether a lock joins its node is decided when the lock changes, and not when it is saved. Replicas save at different times, and one that saved just after the raise would otherwise delete
the lock's record without writing the node's.

Two other fixes were considered and not built:

- To count the path three times. A cell that a tenant had filled with long paths would be 40% over its cap at the raise. That is more than the reserve, so nobody could create a file for a new lock.
- To charge for the record when the file is first locked. A full cell would then have to refuse locks.

## What remains

A lock from before the raise keeps its own record until it next changes or its file is deleted. No new one can be added. To move them all would be one long step at every replica.

This mends the disk only. In memory a lock still has its own copy of the path, which the footprint does not count. By estimate the files can so take half as much again as the cap in memory, which is an eighth of it.
In a test, 2,000 empty files with the longest paths, each written twice and locked once, held 6.9 MB. Their footprint was 5.1 MB, and without the locks they held 4.6.
The two fixes above have the same faults here. To give the lock the node's own string has not been tried: a node does not keep its path, and the lock's fields would still be uncounted.

## Test

`TestFootprintsCoverTheRecordsOfLocks` and `TestLocksAreSavedAlikeThroughRaisesAndRestarts` in `core/state`. `TestFootprintsCoverWhatIsStored` has the longest ACL names.
`TestFootprintsCoverTheRecordsOfLocksAtVersionTwo`, `TestFootprintsCoverTheRecordsOfLocksFromBeforeTheRaise` and `TestFootprintsCoverTheMemoryOfLocks` are expected to fail.

## Cost

A node's record has one more field in cell version 3. Each change to a lock with a long path saves that record again, with up to 256 bytes of contents.
