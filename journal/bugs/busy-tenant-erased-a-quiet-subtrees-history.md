# A busy tenant erased a quiet subtree's history

**Found by** an independent test of the history.

**How it showed.** With `--history-size 4`, 190,000 writes a second in 5,000 directories had the two events of a quiet subtree dropped within 10 s.

**Cause.** The keeper trimmed until the history was under seven eighths, which the recorder never let it be. So it never merged. Files with nothing but their trims filled the room, and the oldest files were then dropped whole. Purges and expiry waited too.

**Fix.** It trims in one pass, and then gives its other steps a turn. Before it drops a file it merges, and trims files that are hardly worth it.

At 316,000 writes a second the same load then left holes in every path's history: a busy cell put its Save off for a second, and the state keeps only 262,144 events for it. A Save is no longer put off once half of those are there.

**Tests.** `TestASaveIsNotPutOffUntilEventsAreDropped`, `TestAFloodThatOutrunsTheKeeperCostsAQuietSubtreeNothing`. A flood at a fixed rate did not show the bug: the test must refill the room as soon as it is made.

**Cost.** Above 131,000 events a second a cell saves more often than once a second. On four cores of a crowded machine the load then made 200,000 to 284,000 writes a second, with no hole; the two were not timed side by side. A store that takes as long for one Save as 262,144 events take to come still leaves a hole.
