# No quota counted ZooKeeper's watches

**Found by** an independent test of the guards at each port.

**How it showed.** Six watches were set under a quota of two `interests`, though the manual says that the cell's quotas hold at that port.

**Cause.** The quota counts what the cell records. These watches are kept only by the client's server.

**Fix.** Each read's result says how much of the quota is left. The server refuses a new watch with `SystemError` if that principal's watches there would be more. Nothing in the log changes.

**Test.** `TestWatchesCountTowardAQuotaOfInterests`.

**Cost.** A few bytes in each result, for a principal that has such a quota. One that relied on the bug must have its quota raised.

**Still open.** Each server counts only its own, and none refuses a `setWatches` (`TestKnownIssueWatchesThatAreSetAgainPassAQuota`). We reasoned about both, and built neither.
The only way to refuse a `setWatches` is to hang up, so a lowered quota would disconnect a sound client for ever. To tell a sound one from a liar, or to count across servers, the cell would have to log each session's watches as they are set and fire.
