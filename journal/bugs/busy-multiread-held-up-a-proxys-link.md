# A busy multiRead held up its proxy's link

**Found by** an independent test of [the fix that lets one call bring all that has changed](zookeeper-answers-of-several-moments.md).

**How it showed.** Four clients made multiReads of 30 MB while their node was rewritten. On a link of 50 Mbit/s, another principal's small read waited 19 s, and the master changed.

**Cause.** One reply could have 32 MiB, and everything on the link waited behind it.

**Fix.** A call may bring at most 2 MiB more than usual. The longest wait was then 2.7 s.

**Test.** `TestNoCallOfABusyMultiReadHoldsUpTheLinkForLong`.

**Cost.** A multiRead of which over 3 MiB changes in every round trip ends in `OperationTimeout` (`TestKnownIssueMultiReadOfMegabytesThatKeepChangingTimesOut`).
By default ZooKeeper's own client takes no reply of over 1 MiB. To answer it in small parts, the master would have to keep each reader's whole answer; that was not built.
