# Multis on nodes with a long ACL ended every feed

**Found by** an independent test of the change that made ZooKeeper's ACLs hold at every port, before its release.

**How it showed.** After three multis of 150 KB, another tenant's feed that was one write behind got `ErrMissed`.

**Cause.** Each change was recorded with two copies of its node's ACL, so one multi took about 40 MB of the record.

**Fix.** A revision keeps each long ACL once. Nodes whose long ACLs all differ still take that room, and the time to compare them is unchanged.

**Test.** `TestARevisionsGuardsKeepEachLongACLOnce`.
