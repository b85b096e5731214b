# ZooKeeper's ACL kept nothing from the other ports

**Found by** an independent reading of the manual, which admitted it.

**How it showed.** A node under a `digest` ACL could be read, listed and followed by any principal that the cell's ACL admitted.

**Cause.** Only ZooKeeper's port judged that ACL.

**Fix.** From cell version 7 every read does, and a change of its readers is a revocation. See [the design](../zookeeper-acls-at-other-ports.md).

**Test.** `TestZooKeepersACLKeepsANodeFromOtherPorts`, `TestAMirrorUnderRandomChangesOfZooKeepersACLs`, `TestZooKeepersSetACLWaitsForCachers`,
`TestTheRiseThatClosesZooKeepersNodesWaitsForCachers` and `TestNoTenantsFeedCrossesTheRiseThatClosesZooKeepersNodes`.

**Cost.** Such a `setACL`, and the rise, can wait a cache lease. At the rise every tenant revalidates its cache. Readers at other ports need an `x509` grant.
