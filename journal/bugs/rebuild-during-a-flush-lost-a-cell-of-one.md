# A rebuild during a flush lost a cell of one

**Found by** an independent test of the fixes to storage.

**How it showed.** A bit flipped in the manifest of a cell of one that was taking writes. Its rebuild failed with `invalid table`, the data was set aside, and no salvage could use it.

**Cause.** Once a store has stopped, its writes are dropped, and Pebble is told that they succeeded. A flush or compaction that was under way then replaced sound files with short or absent ones, and the rebuild read those.

**Fix.** Before Pebble is told of the first sync that was not made, the store pins a reader of the files as they are. A rebuild reads only through that.
To fail the sync of a table instead leaves a gap, since its blob file is finished later, and Pebble panics if that one's fails.

**Test.** `TestRebuildReadsNoFileThatWasCutShortByTheStop`.
