# A wrong wall clock had live ZooKeeper nodes reaped

**Found by** an independent test of the core, which stepped one process's wall clock.

**How it showed.** With the master's clock an hour fast for 2 s, a node with a TTL of 600 s and a container that had just been emptied were deleted.
With a master 90 s slow, a node with a TTL of 60 s went just after a handover, 2 s after its last write.

**Cause.** Both the master and the entry compared the time of day in the node with a later one, perhaps another machine's.

**Fix.** Every replica counts each node's life on its lease clock, from when it applied the change. Followers count too, so a failover delays nothing.
From cell version 7 the entry carries the revision at which the nodes were named, and spares those changed since, whatever its time.
Below 7 the entry must still judge by its time. That at first left one case: a write that is in flight as the TTL really runs out, with a jump between its entry and the reaping.
So the reaping's entry is now stamped no later than any such write's, plus the time that has really passed (`master/zkupgrade.go`).

**Tests.** `TestBeforeTheRiseNoJumpOfTheClockReapsANodeThatHasJustBeenWritten`, `TestAWallClockThatJumpsShortensNoTTL` and `TestNoWallClockHasANodeReapedEarly`.

**Cost.** A replica that loads its state counts from then. A TTL that is longer than any master has been running does not run out. That was [mended later](restarts-kept-a-ttl-from-running-out.md).
The index has a second tree, about 24 bytes more for each such node, which the cap does not count.
