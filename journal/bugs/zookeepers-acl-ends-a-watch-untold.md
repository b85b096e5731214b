# ZooKeeper's ACL ends a watch untold

**Found by** an independent check of a record against the promises. **Still open.**

**How it showed.** A watched node was closed by `setACL`, written, and opened again. A read showed the new data, no event came, and the watch was gone.
An `exists` watch on a closed node likewise missed its deletion. Debian's ZooKeeper 3.8.0 did the same in the same script. The manual had not said so.

**Cause.** The port follows ZooKeeper: the change uses up the watch, and the event goes only to those who may read the node.

**What we tried.** We closed the connection instead, as is done for the cell's ACLs. That took four lines in `fireThrough`, and the package's tests passed. We did not run it with real clients, and dropped it on two arguments:

- Programs that run undisturbed on ZooKeeper would be disconnected, and their leaders would step down. The cell's ACLs have no such precedent to keep to.
- The hang-up tells the watcher when a closed node changes, which is what the ACL hides.

To keep the watch for the next change would still miss the first, and would leave a data watch on a node that is gone.

**Test.** `TestKnownIssueWatchEndsUntoldWhileZooKeepersACLClosesItsNode` is expected to fail.

**Later.** [Another design](../zookeeper-watches-that-never-lie.md) replaced this one, and its tests.
