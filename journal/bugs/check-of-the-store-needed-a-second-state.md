# The check of the store, and its rebuild, needed memory for a second state

## How it showed

Found by [an independent test](check-of-the-store-lost-a-cell-of-one.md) of the check. A cell of one at its cap passed its limit on memory while it rebuilt its store, and to be killed then loses it.
A state of over a fifth of the memory was not checked for a dropped record at all.

## Cause

Only a load could work out the records' sum. The export for a rebuild also captured every record before it wrote the first.

## Fix

`state.CheckRecords` adds up the checksums as the records pass. We had thought that impossible, since interests are saved as a log. It replays that log sixteen times, each for a sixteenth of the sessions.
It replaces the load in the periodic check, in a rebuild, and in the sender of a refused snapshot. The export takes 256 records at a time.

There are now two ways to come to the sum, and a difference would strike every replica. So a wrong sum only stops a running replica, and the next start's load decides whether the data is set aside.
The simulator and the state's random tests compare the two at every load.

Three rebuilds of 950,900 files, with a limit of 1,024 MiB, in a build with cgo:

| | peak, MiB | from the backup's start to the restart |
|---|---|---|
| `fc763e37` | 1,142, 1,123, 1,184 | 4 s |
| now | 808, 837, 869 | 5 to 6 s |

## Test

`TestLargeStateIsCheckedForADroppedRecord` and `TestRebuildNeedsLittleMemory` fail without it.
`TestCheckFindsEveryDroppedRecordThatALoadFinds` and `TestCheckOfTheStorePassesWhatEachVersionSavesOrExports` hold the check to the load.

## Cost

A rebuild is slower, as above. A new kind of record must be added to the check as well as to the load.

## Still open

A cell of one that is killed between the damage and the end of its rebuild is lost: `TestKnownIssueCellOfOneThatIsKilledBeforeItsRebuildIsLost`.
No order of writes can help. From the moment of the damage only memory has the record, and a kill just then leaves the same disk as damage to a stopped replica.
A start could adopt a new store that was whole but not yet checked, which would spare only the last part of that time. To close it takes a second copy of everything, which is what a second replica is.

**Later:** [unread contents](../unread-contents.md) ended most of what this page leaves open, and replaced its tests of that.
