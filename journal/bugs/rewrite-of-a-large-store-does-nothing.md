# The rewrite of a large store did nothing, and its saves waited for ever

## How it showed

Found by [independent testing of the real programs](../runs/testing-reclaim-fixes.md). The release `847fe015` has the bug too.

A cell of one replica had 400 MiB of files. Its store came to be over half of the disk, after a kill under overwrites or because another program took room.
Overwrites then timed out for as long as we watched, also after a restart, with half of the disk free. Nothing was logged. No data was lost.

## Cause

Pebble compacts a table in the lowest level only if something from above spans it. So `compactAll` deleted two keys that never exist, one before all the others and one after.
In a store of over 320 MiB (ten times `TargetFileSizes[1]`) Pebble does not move such a table down whole. It compacts it, and drops both deletions, since they delete nothing.
Other saves usually hid this. But a store that is over its share takes none, so the rewrite did nothing. It still reported that it had made room, so the saves went on waiting.

## Fix

- `compactAll` saves the first key and the last again, unchanged. Pebble cannot drop those. No save can come between the read and the commit, and since no record or position changes, a crash or a View sees no difference.
- If no save has come in since the last Reclaim began, and this one leaves the store over its share and no smaller, it counts as having found nothing. The store is then full: it says so, and goes on saving.

## Test

`TestLargeStoreIsRewrittenWhileItsSavesWait` and `TestSavesDoNotWaitForARewriteThatFreesNothing` fail without the fix. `TestRelocationUndoesNoSave` and `TestRelocationChangesNothingWhereverThePowerIsCut` cover the new save too.
On the real programs, writes went on after the disk had shrunk.

## Cost

Each such compaction writes one record more, and saves wait while the last key is looked up. No format or protocol changed.
