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

## Why it stays

We built the rule without that guess. No delay then earned a pong, but 3 of the simulator's 800 seeds failed. In each, the server had stopped reading a sound client, which then gave its connection up.
In 80000013 and 80000194 the client had pinged two or three times and then kept making requests, so no ping [waited in its socket](first-ping-was-not-read.md). In 80000243 one did.

We then looked for another way, with a mock server and the real clients of Java and C (3.8) and kazoo (2.8). Rust's library and later kazoo could not be installed, so what follows of those is from their source.

| way | what we saw |
|---|---|
| Know the library by its handshake or its pings | Java, C and kazoo sent the same 45 bytes, as Rust's does. Java, kazoo and Rust all count xids from 1, and their pings are the same 8 bytes. Only C stands out, by xids that begin at the time of day. |
| Know it by its requests | A Java or kazoo program may use only those that Rust's has. |
| Send an event with an error in its header, in place of the pong | Rust's logs and drops it. One each second kept Java, C and kazoo 2.8 for 9 s, where with silence they left within 4 s. But later kazoo pings by the time of its last send, and leaves unless that ping gets a pong. |
| Send the pong, and hold the replies until a ping with a request out proves the library, or else hang up | Not built. Java sends no ping while it keeps making requests, so it would lose its connection. |
| Hang up in place of the pong | That is the rule without the guess. |

So take three clients that have sent the same bytes at the same times, and whose next packets the server cannot read: a later kazoo, a busy Java client and `zookeeper-async`.
The first stays only if it gets a pong. The second stays only if its replies then follow, and it need never say anything that the third would not. The third mistakes any reply that follows that pong.
No rule serves all three, and the first two are far more common.

A ping just behind slow writes is the same choice. Kazoo's arrives so if the network has delayed those writes, and it needs the pong before their replies. A longer wait would only move the line, and cost kazoo that much of its margin.

**Later.** [Another design](../zookeeper-pongs-in-order.md) replaced this one, and its tests.
