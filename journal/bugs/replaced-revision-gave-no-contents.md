# An event's `replaced` revision did not give what it replaced

**Found by** an independent test of the history.

**How it showed.** After an import of 200 files and one bad `put`, `revert --to` the revision after "was" deleted the file, and exited with 0. In a restored cell, `get --at` refused that revision.

**Cause.** It was the old node's generation. At that revision an import's file is still hidden, and an old file's lies before the history, or before a purge.

**Fix.** It is the revision just before the event. The state has always had that one, also after a failover's jump, and no gap or purge can lie between it and the event.

**Test.** `TestWhatAnEventReplacedIsGivenAtItsReplacedRevision`. The command's `history.txt` expected the generation. It now reads the deleted file at that revision, and the last write before it.

**Cost.** `replaced` no longer equals the earlier put's `revision`. The old generation is in what `get --at` returns.
