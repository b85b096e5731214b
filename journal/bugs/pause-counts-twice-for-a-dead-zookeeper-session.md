# A master's pause counts twice for a dead ZooKeeper session (open)

**Found by** an independent check of clients' records.

**How it showed.** After a pause of 6 s, a dead client's node with a timeout of 4 s stayed for 12 s, not 6.

**Cause.** The lease stands still for the pause, and `longestLag` then adds the same pause.

**Not built.** The second count is the only time allowed for reading what was sent during the pause, since nothing times a KeepAlive in a socket. Without it a live session could end (`TestSessionWithNoGraceIsKeptWhileTheBacklogOfAPauseIsRead`).

**Test.** `TestKnownIssuePauseIsCountedTwiceForADeadSessionWithNoGrace`.
