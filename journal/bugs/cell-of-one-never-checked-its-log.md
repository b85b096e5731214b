# A running cell of one never checked its log or its labels

## How it showed

Found by [an independent test](check-of-the-store-lost-a-cell-of-one.md) of the check of the store. One flipped bit in the log or in `STORE`, or a deleted manifest, went unnoticed.
The next start set the cell's only data aside, though the process before it had had all that was needed in memory.

## Cause

Only a start read those files. The check of the manifest could not tell one that was missing or cut short from one that was being written.

## Fix

A sole voter reads its log and labels from the disk with each check, and as it stops. If they are damaged it writes them again from memory, and starts again (`storage/relog.go`).
The new log has the same hard state, meta and last entry, so the witness's proof holds. It writes nothing if its lock file has been replaced, since the path may then be another cell's.

Every store remembers the length and checksum of what it has synced to its manifest, and checks Pebble's options and markers too (`storage/catalog.go`). That replaces our reader of the manifest's format.

## Test

`TestCellOfOneOutlivesDamageToItsLogAndLabels`, `TestCheckFindsDamageToWhatPebbleReadsOnlyAtAStart`, and those in `storage/relog_test.go`.
On the real programs each of the three faults, then a backup and a kill, lost the cell at `fc763e37`, and none does now.

## Cost

A cell of one reads its whole log about once a minute, and at each stop. The effect on its commits was not measured. Larger cells are spared that, since the others repair what a start finds.
