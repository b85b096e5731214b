# A handover disconnected watchers, if an ACL named no list

**Found by** an independent test of [an earlier fix](any-list-disconnected-zookeeper-watchers.md).

**How it showed.** One ZooKeeper node's readers named a missing list, in a cell with no `/acl`. A tenant that watched another node was hung up on in 5 and 6 of 10 handovers to a replica that had just restarted.

**Cause.** A state that had been loaded took such a list to have been deleted at its last revision.

**Fix.** `/acl` can have gone no later than the root's children last changed. Then it was 0 of 10.

**Test.** `TestALoadChangesNoRightsThoughAnACLNamesNoList`.

**Cost.** None.
