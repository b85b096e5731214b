# A client that pings by a timer got pongs out of turn

**Found by** reading Rust's `zookeeper-async`, while trying to close [the case of a delayed packet](late-reading-made-a-ping-seem-early.md). It matches answers by their order. Requests do not reset its timer, which is two thirds of the timeout,
and can pass a ping that it has decided on. We showed both effects with a raw client, and did not run the library.

**How it showed.** With no delay at all, a ping just after a request earned the client [a pong for no ping](presumed-ping-got-a-pong.md). And of 20 pings that left just behind two writes, 17 were answered before those.

**Cause.** Any ping within half a timeout of the last packet was taken to show a library that tells pongs from replies.

**Fix.** A ping after less than an eighth of a timeout's silence shows nothing, since Java's and kazoo wait longer. Pings that are more frequent than Rust's can be, whatever the delays, now show it, which keeps Go's.
Until a client has shown it, a pong waits 125 ms for the replies before it.

**Tests.** `TestABusyClientThatPingsByATimerGetsPongsUnaskedOnlyIfThatIsFast` and `TestAPongKeepsItsPlaceAmongPromptRepliesIfTheClientMayMatchByOrder`.

**Cost.** Those pongs are up to 175 ms later.

**Still open.** A ping after a silence like Java's still earns pongs (`TestKnownIssueRequestThatTheNetworkDelaysMakesAPingSeemEarly`), and a pong still overtakes a slow reply (`TestKnownIssuePongOvertakesASlowReplyThoughTheClientMayMatchByOrder`).

We built the rule without that guess. No delay then earned a pong, but 3 of the simulator's 800 seeds failed. We looked at 80000013, where a sound client was disconnected.
To [look for its pings in the socket](first-ping-was-not-read.md) did not save it: it had pinged once, and then kept making requests, so it sent no more pings.
Only a pong for no ping keeps such a client, and `zookeeper-async` can have sent the same bytes at the same times. So a server must choose between that disconnection and this wrong answer.
