# Trimming passed over a file with one large block

**Found by** `TestWhatOneReplicaHasTrimmedIsNoGap`, which failed once in 48 runs on a crowded machine.

**How it showed.** A busy path's oldest event was kept while later ones were dropped.

**Cause.** The keeper reads a few blocks of a file to judge whether it is worth trimming. That file had 22, of which one held nearly all its bytes, and each sample missed it.

**Fix.** A file with a block of over a quarter of its size is read whole.

**Test.** `TestTheOldestEventIsTrimmedFirstThoughItFollowsManySmallBlocks`.

**Cost.** More reading of such files, which are at most four blocks' worth of bytes.
