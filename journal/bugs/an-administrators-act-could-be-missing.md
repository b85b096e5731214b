# An administrator's act could be missing from the history, with no gap

**Found by** reading; it was a known issue.

**How it showed.** A replica that is stopped between an eviction and its logging leaves no event.

**Cause.** The act was logged after it was done, by the replica that had done it.

**Fix.** Before a handover, an eviction, a vouch, or a change of members, proxies or version, the replica logs that it was asked, once for all the repeats of a request. The event that says it was done still follows. A backup was already logged first, and now waits longer for that.
Each event is kept in a file until it is in the history, since a vouch is made while nothing can be logged.
The request waits a second for its event, or a quarter of one for a handover or a vouch, and then goes on: a history that is slow must not stop an operator who is mending the cell.

Not chosen: one entry for both the act and its event. A change of members is Raft's own entry, and a handover has none.

**Tests.** `TestAnActIsInTheHistoryThoughItsReplicaDiesAtOnce`, `TestAnActWhileThereIsNoMasterOutlastsARestart`.

**Cost.** Those acts have two events, and take one more commit. A request that is refused has the first.

**What is left.** An act that is made while the cell cannot commit is on one disk until it can, and is lost with that disk. A crash between its logging and the removal of its file can repeat it.
