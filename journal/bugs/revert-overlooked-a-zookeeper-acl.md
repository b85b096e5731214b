# A revert overlooked a ZooKeeper ACL

**Found by** an independent test of the history.

**How it showed.** A node's ZooKeeper ACL was opened to the world. `revert` said "nothing to do", and exited with 0.

**Cause.** It refused only if it had planned a step for such a node, and it plans by what a `Stat` has. So it also passed a node that was made again with the same data, and a new one with an ephemeral child.

**Fix.** It refuses if the history shows that ZooKeeper's clients have changed a lasting node at all. A ZooKeeper ACL has no generation, so `Revert` also looks for such events since its plan.

**Test.** `TestARevertRefusesWhateverZooKeepersClientsHaveChanged`.

**Cost.** A node that was changed and changed back is refused too. Its version differs, and no reader is given its ACL to compare.
