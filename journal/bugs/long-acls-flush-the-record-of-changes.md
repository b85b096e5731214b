# Multis on nodes with a long ACL ended every feed

**Found by** an independent test of the change that made ZooKeeper's ACLs hold at every port, before its release.

**How it showed.** After three multis of 150 KB, another tenant's feed that was one write behind got `ErrMissed`.

**Cause.** Each change was recorded with two copies of its node's ACL, so one multi took about 40 MB of the record.

**Fix.** A revision keeps each long ACL once. Nodes whose long ACLs all differ still take that room, and the time to compare them is unchanged.

We then tried to record only a reference to an ACL that a write leaves alone, once a revision's links pass 32 KiB. Others' feeds survived, but we undid it.
After 200 such nodes were written and deleted, one page of their own feed took 25 times the work. After ten writes of each, that feed got `MISSED`, which it does not now.
Nor would it protect anybody from a hostile tenant: ten plain writes of 1 MB emptied the test's record as ten such multis do.

**Test.** `TestARevisionsGuardsKeepEachLongACLOnce`.
