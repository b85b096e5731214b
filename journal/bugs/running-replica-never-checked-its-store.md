# A running replica never checked its store

## How it showed

Found by a review of the checksums. A store that dropped a record, or rotted where nothing read it, went unnoticed until a start, a snapshot or a backup.
A backup failed and had nobody repaired. A cell of one found out at its next start, when its memory, the last right copy, was gone.

## Cause

Only a load works out the sum of the records, and a running replica never loaded its store.

## Fix

Each replica reads its tables and loads its store now and then, and after each backup (`replica/selfcheck.go`). If that fails it stops, and is repaired as after any damage.

A cell's only voter writes a new store from its memory instead (`replica/rebuild.go`). The new store is staged as a snapshot is, loaded, held to the state's sum,
and only then made live by one rename. A crash before that leaves the old store, and one after it the new, which is no older than the log's base. If any step fails the old data is set aside, as before.

## Test

The tests in `replica/selfcheck_test.go`, `TestRebuildIsAtomicUnderPowerCuts` and `TestExportNeedsNothingButContentsOfTheOldStore`.

## Cost

By design, about 1% of a core, and a second copy of the state during a check. The effect on the main job was not measured.
A replica with a damaged store now stops when it finds that, even if the cell has none to spare. It used to go on until something read the damage.

## What it left

A state of over a fifth of the memory had no room for a second copy, so only its files' checksums were checked, until [a later fix](check-of-the-store-needed-a-second-state.md).
