# A compaction that did not fit kept its disk full for good

## How it showed

Another program took 43% of each disk. Under overwrites a store began to rewrite itself, ran out of room, and waited for ever. A restart did not help.

## Cause

A write that finds no room waits for some, but here the unfinished copy was itself what took the room. At a start, the replica checked for room before it opened the store, which is what removes such a copy.

## Fix

A compaction that has written at least four flushes' worth, and has found no room for 2 s, fails. The replica starts again by itself, as it does after a sync that found no room.
If the disk is full at a start, `Dir.RemoveLeftovers` removes the files that the store's manifest does not name, which takes no room.

## Test

`TestRewriteThatFillsTheDiskGivesUpAndIsRemoved`. The original reproduction depends on timing, and also passed once without the fix.

## Cost

A replica whose disk fills during a large compaction restarts, where it used to wait. If the disk is still full after that, it takes no part in the cell until there is room.
