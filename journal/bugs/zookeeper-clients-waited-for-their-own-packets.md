# ZooKeeper's clients hung, because only their own packets renewed their leases

**Found by** an independent test of ZooKeeper's port.

**How it showed.** The C library, which sends no ping while it awaits a reply, got 235 of 320 large replies. A reconnection got no answer for a whole timeout,
beside a half-open connection or after an outage. A client with 2,000 held writes was hung up on, since its pings were not read.

**Cause.** A KeepAlive was sent only for a packet that had been read. If its renewal was lost or late, or had been used up, nothing asked again.

**Fix.** While a greeting, a pong or a reply is ready and the lease does not allow it, the server renews, again each second if need be.
While it has stopped reading a client that takes its replies, it presumes a ping four times in each timeout.

An independent test of that fix found that a dead client, with a thousand writes slowed by a quota, was renewed for each reply. So answers now get one renewal until the client is heard or takes a backlog
(`TestASilentClientIsRenewedOnceForItsRepliesUnlessItTakesThem`), and no ping is presumed once TCP is retransmitting.

**Tests.** `TestAClientThatOnlyAwaitsItsRepliesGetsThem`, `TestAClientThatMovesIsGreetedThoughARenewalIsLostOrLate`, `TestAPongWaitsForAnOutageAndNoLonger` and `TestAClientIsNotSilentWhileTheServerDoesNotReadIt`.

**Cost.** If a client freezes with a call that takes over a third of its timeout, or with requests that have yet to be read, its timeout counts from the end of that.

**Still open.** An independent test found that a live C client, which took 1,300 slow replies as they came, was starved after 336 of them. It has no backlog to take, so its answers get only the one renewal
(`TestKnownIssueClientThatOnlyTakesALongRunOfRepliesIsStarved`). No fix has been tried.
