# A multiRead that the cell's ACLs refused timed out

**Found by** an independent test of [the fix for ZooKeeper's own ACLs](multiread-of-many-acls-timed-out.md).

**How it showed.** The cell's ACL closed 1,000 nodes with long, differing ZooKeeper ACLs. While others wrote, a `multiRead` of them got `OperationTimeout`, and not `NoAuth` for each.

**Cause.** The master charged for judging each ZooKeeper ACL, though it had not judged it. So no call reached the end of the list.

**Fix.** The cell's ACL is tested first, and its refusal is not charged so.

**Test.** `TestAMultiReadThatTheCellRefusesIsAnsweredWhateverItsNodesACLs`.

**Cost.** One more look at the cell's ACL for each read.
