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

In memory a footprint still omits a node's own ACL, of about 100 bytes, and what the allocator rounds up. 2,000 empty files with short paths, each locked once and given an ACL, held a third more than their footprint.
Long paths that are rounded up can add a ninth. To count these would change every footprint, with the faults of the first fix above.

## The same in memory

A lock stayed in memory after its last claim, with its own copy of the path. 2,000 empty files, each written twice and locked once, held 1.4 to 1.7 times their footprint.

A lock with no claims now keeps only its generation, in a map by node, and its node then keeps one copy of the path where it may have had two. An entry in the index of listings takes 24 bytes where it took 40.
We also found that a directory kept the whole path of the child that made or last changed it, even once that child was deleted. It now has a copy of its own part.

| bytes for each empty file, written twice and locked once | footprint | held before | held now |
|---|---|---|---|
| path of 32 bytes | 325 | 469 | 288 |
| path of 1,024 bytes | 2,310 | 3,445 | 1,282 |

No record, audit or answer changes, so this holds at every cell version. The code from before and after ran the same 240 random histories of 500 entries, with raises, restarts and blocked locks.
A hash of all their replies, audits, listings and stores was the same.

We tried keeping one copy of the path at every overwrite. With a million files, the search of the index nearly doubled the time to apply a write, from 6 to 11 µs.

## Test

`TestFootprintsCoverTheRecordsOfLocks` and `TestLocksAreSavedAlikeThroughRaisesAndRestarts` in `core/state`. `TestFootprintsCoverWhatIsStored` has the longest ACL names.
`TestFootprintsCoverTheMemoryOfLocks` and `TestADirectoryKeepsNoPartOfAChildsPath` weigh the heap.
`TestFootprintsCoverTheRecordsOfLocksAtVersionTwo`, `TestFootprintsCoverTheRecordsOfLocksFromBeforeTheRaise` and `TestKnownIssueFootprintsOmitANodesOwnACL` are expected to fail.

## Cost

A node's record has one more field in cell version 3. Each change to a lock with a long path saves that record again, with up to 256 bytes of contents.
To free a lock, or to overwrite a file whose lock is free, takes one more search of the index: up to 5 µs among a million files.
