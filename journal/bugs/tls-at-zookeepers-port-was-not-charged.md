# What TLS held at ZooKeeper's port was not charged

**Found by** calculation, when [the same was fixed at the port for frames](connections-outgrew-a-small-server.md). **Still open: the fix was undone.**

**Cause.** Package tls makes room for a whole record once it has seen the header, and the port's reader then waits inside it. The port counts those buffers only after a whole request.

**What we tried** (`c2263d7c`). A callback ran before each such wait. The port charged the buffers then, and after each read, to the pool that evicts whoever holds most.

A real proxy had 2,000 sessions in TLS. Each sent a request of 15 KB, the length of another, and the header of a record. These are KiB of heap and stack for each connection, from one run.

| | held | charged | not charged |
|---|---|---|---|
| before | 83 | 9 | 74 |
| after | 85 | 37 | 48 |

We reckoned 56 KiB at worst, where it was 128. So with every budget full, 20,000 such connections would need a proxy of 3 GiB and not 6.

**Why it was undone.** An independent test gave a proxy of 1 GiB 16,000 honest clients in TLS, each with one write of 40 KB. It disconnected 6,554 of them, and none without the change.
A reader that waits for room has a record in hand, and the room does not bound those. That takes only plain use, and the old bug takes 20,000 hostile connections.

We tried a small test of that regression, with 1,000 clients. It told the two builds apart only with a pool of 24 MiB, and not with 16 or 32, so it was not kept.

**Test.** `TestKnownIssueUntrimmedConnectionsDoNotFitASmallProxy` is expected to fail.
