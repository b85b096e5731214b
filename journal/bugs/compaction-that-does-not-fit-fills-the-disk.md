# A compaction that did not fit kept its disk full for good

## How it showed

Found by an independent review.

Another program took 43% of each disk. Under overwrites a store began to rewrite itself, ran out of room, and waited for ever. A restart did not help.

## Cause

A write that finds no room waits for some, but here the unfinished copy was itself what took the room. At a start, the replica checked for room before it opened the store, which is what removes such a copy.

## Fix

A compaction that has written at least four flushes' worth, and has found no room for 2 s, fails. The replica starts again by itself, as it does after a sync that found no room.
If the disk is full at a start, `Dir.RemoveLeftovers` removes the files that the store's manifest does not name, which takes no room.

An independent review then found two faults:

- The replica began the same compaction again at its first flush. With 19 MiB of small files and 10 MiB free, all three replicas of a cell restarted nine times in a minute.
  A store that is opened on a full disk now starts no compaction of its own until a copy of its tables would fit, or for five minutes. Each replica then restarted once in that minute.
  Compactions that are to make room after deletions still run. The wait is bounded, because a large store's compactions mostly need far less room than its tables take.
- A snapshot that was half received, or a store that one had replaced, was no leftover. It kept a replica off a full disk that its own garbage had helped to fill. Both are now removed.

## Test

`TestRewriteThatFillsTheDiskGivesUpAndIsRemoved`. The original reproduction depends on timing, and also passed once without the fix.
The review added `TestStoreThatFoundItsDiskFullPutsOffCompactionsThatMayNotFit`, `TestSnapshotThatWasNeverInstalledIsALeftover` and `TestNoFileThatIsInUseIsALeftoverWhereverThePowerIsCut`.

## Cost

A replica whose disk fills during a large compaction restarts, where it used to wait, and under load does so again every five minutes until the compaction fits. If the disk is still full after that, it takes no part in the cell until there is room.
