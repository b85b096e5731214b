# A long ZooKeeper name stopped work on a subtree

**Found by** reading, when [such names were allowed](../zookeeper-marks.md#long-names-and-many-ephemeral-nodes).

**How it showed.** One node with a name of over 255 bytes stopped `acl set --recursive`, and nothing could set its ACL. So a tenant could keep a node that no administrator could close.
A read of a subtree above it failed if its contents were not in the page, as when they are only on disk. `ls -R` was said to fail too, but it reads no contents.

**Cause.** Every ordinary request refused such a path.

**Fix.** Within a mount, a read that caches nothing and a `SET_ACL` may have one. Where the command cannot list, it reads the subtree, again for each level.
No entry changes its meaning: earlier releases refused such a request only before it reached the log. The master and the proxy must both be upgraded.

**Tests.** `TestALongPathCanBeFetchedAndGivenAnACLOnlyInAMount` and `TestLongZooKeeperNamesStopNoCommandOnASubtree`.

**Cost.** A `SET_ACL` of a long path in no mount is now refused by the master, and no longer by the Go library.

**Still open.** The libraries cannot cache, watch or list such a name (`TestKnownIssueOrdinaryClientCannotCacheAZooKeeperNodeWithALongName`).
That needs another format for listings, which have one byte for a length, and other bounds on interests.
