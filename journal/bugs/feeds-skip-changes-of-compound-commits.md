# Feeds and recursive watches skipped changes of compound commits

**Found by** an independent test of the feeds' index and guards, before their release.

| how it showed | cause | fix |
|---|---|---|
| A feed passed over an acknowledged write of a wide commit, and a mirror stayed stale. | The index stopped climbing at a path whose 32-bit hash it had entered already. The other path with that hash had other directories. | It stops by the path. |
| A follower kept, or never learnt of, the children of a ZooKeeper node that one commit both imported and gave an ACL. | Only a change of the kind `ACL_SET` counted as hiding or showing what is below. | Any change to a node that lasts counts. |
| A recursive watch missed nodes below a parent that one multi deleted and made again. | The chain of guards was remembered by the directory's path. | It is remembered by the draft's node too. |
| The wider test then found a blind persistent watch that was told nothing when its node was made again, readable, and at once closed. | It only read the node again, which was hidden once more. | An event that it had the right to closes its connection. |
| And a blind watch did not fire when its node went with a hidden parent. | Only the parent's deletion may be told. | That has the nodes of all blind watches read again. |

**Test.** `TestPathsWithOneHashHideNoChangeOfEachOther` searches for such a pair. `TestFeedsAndWatchesUnderRandomChangesOfRights` made one change in each commit. It now makes the other two kinds of commit, and failed for each.

**Cost.** A set of paths while a commit of eight or more changes is indexed.
