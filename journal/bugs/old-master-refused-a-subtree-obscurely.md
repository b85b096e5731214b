# A master of `b30bd03c` refused a subtree with an obscure error

**Found by** [an independent review of the feed](../runs/review-of-the-feed.md).

**Cause.** That release has no feeds, and says "a request must ask exactly one thing".

**Fix.** If a cell at version 3 calls a feed invalid that the proxy found valid, the proxy replaces that message with one that says to upgrade the replicas. The code is the same.

**Test.** `TestSubtreeThatAnOldMasterRefusesSaysWhy`.

**Cost.** None.
