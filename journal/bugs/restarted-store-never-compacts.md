# A restarted store never compacted again

## How it showed

Found by an independent review.

After about one clean restart in three, a store's tables only grew in number. On disks of 400 MiB, rolling restarts and 12 s of overwrites stopped all writes, and a further restart did not help.

## Cause

Compactions are refused while the store opens, so that opening does not wait for one. Pebble does not ask again once it has been refused: it expects its scheduler to offer it a turn.
We used a scheduler that Pebble provides for its own tests, which has no timer to do that. A manual compaction waited in the same queue, so the store could not make room either.

## Fix

`storage/scheduler.go` is a scheduler of our own, with one turn. It offers the turn to Pebble whenever a compaction ends, after the first flush, and before a compaction that is to make room.
The last of those mends a store that has already outgrown its share, since such a store takes no saves and makes no flush.

## Test

`TestStoreThatIsRestartedOftenGoesOnCompacting` and `TestStoreThatIsOpenedOverItsShareMakesRoom`, on the real storage engine.

## Cost

None.
