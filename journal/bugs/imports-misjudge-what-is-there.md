# The imports' plans misjudged what was there

**Found by** an independent test of the new plans, before their release.

| how it showed | cause | fix |
|---|---|---|
| A second import from a ZooKeeper kept deleted nodes, if their parent had been made again or the source had another address. | A copy was marked by its parent's creation, or at the root by the address as typed. | The mark is the source's. Any node that is still a copy shows which mark that has had. |
| A new `high-N` beside an old `low-M` was called finished, and the import refused. | Items were compared by directory. | They are compared by prefix. |
| `/acl` and its lists did not get the export's ACL. | The plan had that directory inherit, which it never does. | The plan knows that. |

**Test.** `TestANodeThatTheSourceHasDeletedIsFoundAtAnyAddressAndUnderANewParent`, `TestANewItemOfAnotherPrefixIsNotTakenForAFinishedOne` and `TestTheDirectoryOfListsGetsTheExportsACL`.

**Cost.** A source at a new address, none of whose copied nodes is left, looks like a second ZooKeeper. At the root the import then refuses, unless that root has never lost a child, so two ZooKeepers may have to be merged by subtrees. A chroot that has itself been made again was [mended later](remade-chroot-kept-its-old-copies.md).
