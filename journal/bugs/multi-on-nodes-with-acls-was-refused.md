# A large multi on nodes with ACLs was refused

**Found by** an independent test of ZooKeeper's port.

**How it showed.** A `multi` that deleted 2,500 nodes, whose ACL named four users, got `SystemError`.

**Cause.** The bound of 1 MiB on the ACLs that one `multi` decodes counted every node that it looked at, and the parent each time.

**Fix.** A `multi` judges each ACL once. From cell version 7 it pays only for that, and for those that it stores. The manual now gives the bound.

**Test.** `TestALargeMultiPaysOnceForAnACLThatItsNodesShare`.

**Cost.** One entry may now copy and sum 5,120 nodes with ACLs of 4 KiB.
