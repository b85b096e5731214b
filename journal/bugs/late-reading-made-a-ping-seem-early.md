# A request that was read late made a ping seem early

**Found by** an independent test of ZooKeeper's port, with a raw client that pings as Rust's library does. The library itself was not run.

**How it showed.** The client had a burst of writes held for 2 s, pinged when idle, and had a second burst held. That one got [a pong for no ping](presumed-ping-got-a-pong.md).

**Cause.** The silence before a ping was counted from when the last request was read. That was late, so a ping at two thirds of the timeout looked like Java's.

**Fix.** The reader adds up the time that it has spent away from the socket since the client last paused for 250 ms, and dates each packet so much earlier.
That would hide the habit of a busy Java client, so a ping that comes while a request is unanswered now shows it too.

**Tests.** `TestARequestThatWasReadLateMakesNoPingSeemEarly`, `TestAClientThatPingsWithARequestOutHasItsPingsPresumed` and `TestPacketsBehindAStoppedReaderAreDatedFromTheStopUntilTheClientPauses`.

**Cost.** Two readings of the clock for each request. After a long backlog, an idle client's habit is learned from its second ping.

**Still open.** The reader cannot see a delay in the network, or a pause of the server while it waits for a packet (`TestKnownIssueRequestThatTheNetworkDelaysMakesAPingSeemEarly`).
A request that the network has delayed by a third of the timeout, and Rust's ping after it, arrive just as Java's would. We considered asking for two early pings, and did not build it: it would disconnect more sound clients, and two delays would still deceive it.
A rule that no delay deceives was [built later](ping-by-a-timer-earned-a-pong-out-of-turn.md).

**Later.** [Another design](../zookeeper-pongs-in-order.md) replaced this one, and its tests.
