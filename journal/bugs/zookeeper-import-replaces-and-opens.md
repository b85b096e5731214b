# An import from ZooKeeper replaced the root unasked, opened nodes, and could not be run again

**Found by** an independent test of the operator's commands.

**How it showed.** A locked root became open to all without `--overwrite`. `--ignore-acls` reset existing ACLs. A second run refused what the first had written. A bad ACL stopped it halfway.

**Cause.** The plan could not see ZooKeeper's ACLs or versions in the cell, and guessed from generations.

**Fix.** An administrator's scan can ask for each node's record. The plan compares those, skips what is right, and checks ACLs as the state does. With `--ignore-acls` a node keeps its ACL, or takes its parent's. From cell version 7 a write is also guarded by `aversion`.

**Test.** `zkimport`'s tests of the plan, and `TestAnImportDoesNotUndoASetACLThatItHasNotSeen`.

**Cost.** The command needs a master of this release if the mount exists.
