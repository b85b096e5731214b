# The new rule for ZooKeeper's ACLs misjudged three cases

**Found by** an independent test of that rule, before its release.

| how it showed | cause | fix |
|---|---|---|
| A feed showed nodes below a closed parent, and a mirror kept them. | A guard leaves out a link that equals the one before. References to two long ACLs of one revision are equal. | No link is left out after a reference. |
| `getAllChildrenNumber` was refused to a tree's `digest` owner. | It shares the feeds' walk, which had come to apply the other ports' rule. | It takes only the cell's ACL from that walk. |
| To delete a tree with a long ACL gave others' feeds `MISSED`. | The reference named a node that had gone. | The ACL is taken from the record of that deletion. |

**Test.** `TestAFeedGoesByEachOfZooKeepersACLsThoughTheyAreLongAndHaveGone` and `TestZooKeepersACLKeepsNoCountOfDescendantsFromTheirOwner`.

**Cost.** The search can double a page's work. A subscriber that is further behind than it reaches still gets `MISSED`.
