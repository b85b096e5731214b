# What TLS held at ZooKeeper's port was not charged

**Found by** calculation, when [the same was fixed at the port for frames](connections-outgrew-a-small-server.md). **Narrowed, and still open.**

**Cause.** Package tls makes room for a whole record once it has seen the header, and the port's reader then waits inside it. The port counted those buffers only after a whole request.

**Fix.** `trust.Conn.OnWait` calls back before each such wait. The port charges the buffers then, and after each read, to the pool that evicts whoever holds most.

A real proxy had 2,000 sessions in TLS. Each sent a request of 15 KB, the length of another, and the header of a record. These are KiB of heap and stack for each connection, from one run.

| | held | charged | not charged |
|---|---|---|---|
| before | 83 | 9 | 74 |
| after | 85 | 37 | 48 |

We reckon 56 KiB at worst, where it was 128. So with every budget full, 20,000 such connections need a proxy of 3 GiB and not 6, or a replica of 9 and not 17. That sum was not run.

**What remains.** An idle connection takes about 25 KiB, and may have 16 KiB of requests free of charge. To charge those too would close honest connections: a proxy of 1 GiB has 6.5 KiB of that pool for each of 20,000.
The port for frames is unchanged outside Linux, where we could not run it.

**Test.** `TestWhatTLSHoldsIsChargedWhileAReaderWaits` and `TestZooKeepersConnectionsFitALargeServer`. `TestKnownIssueZooKeepersConnectionsDoNotFitASmallProxy` is expected to fail.

**Cost.** Each read in TLS takes the connection's lock twice more, and an idle connection took 25.5 KiB where it had taken 22.6. Clients that are not being read count for their records, so thousands that flood a small proxy are disconnected sooner.
