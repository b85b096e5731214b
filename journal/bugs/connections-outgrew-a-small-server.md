# Clients' connections outgrew a server of the advised size

**Found by** [an independent review](../runs/review-bounds.md), and again by a check of the promises: P11 needed 2.5 GiB for a proxy and 9 for a replica, where the manual advises 1 and 4.

**Cause.** Each connection had 16 KiB of buffers free of charge, and the ports' budgets took no account of how many were connected.

**Fix.** Only 8 KiB are free, and the rest is rounded up. The budgets for clients' buffers and for strangers shrink as clients connect, down to their old lower bounds, and evict what no longer fits.
So no fewer clients are taken, which [the earlier remedies](pools-exhaust-a-small-server.md) would have needed.

A real proxy in TLS was told that it had 1 GiB. One tenant opened 18,400 sessions, left a small frame unfinished on 18,000, and one of 1 MiB on 400. There was one run of each.

| the small frame | live heap in MB, before | after | connections left, before | after |
|---|---|---|---|---|
| 11 KiB | 939 | 418 | 18,362 | 16,242 |
| 3 KiB | 541 | 407 | 18,241 | 18,121 |

No limit that kills was set, and garbage took each run to about its `GOMEMLIMIT`. With every other budget full too, the sum is 1,001 MiB for that proxy, which leaves little slack. That was not run.

**What remains.** ZooKeeper's port reads each connection on a goroutine that waits inside package tls, as every port does outside Linux. Those buffers cannot be trimmed or weighed meanwhile.

**Test.** `TestConnectionsFitASmallProxy`, `TestThePortsBudgetsGiveWayToClientsConnections`, `TestHostileConnectionsKeepLittleThatIsNotCharged`.

**Cost.** A connection with over 8 KiB of buffers takes two locks. A proxy of 1 GiB with over 12,000 clients has half the room for buffers, HTTP callers and strangers, in the clear too.
