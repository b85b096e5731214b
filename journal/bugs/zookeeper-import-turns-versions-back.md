# An import from ZooKeeper turned versions back, and kept finished items

**Found by** an independent test of the operator's commands.

**How it showed.** A parent's `cversion` went 1, 0, 1. A write for replaced data passed its version check. A second import left items that the source had finished.

**Cause.** An imported child was not counted as created, a node took the source's version whatever it had, and the plan looked only at the source's nodes.

**Fix.** Versions rise past the node's own. From cell version 7 a parent counts the children that it awaits, and each node keeps a mark of its parent at the source. A mere flag was tried first, and the random test showed that it took one source's nodes for those that another had deleted. The plan refuses, by name, copied nodes that the source has deleted, and sequential ones that were deleted here.

**Test.** `zkimport`'s `TestImportsOfRandomTreesOverOthers`, `TestEachImportedChildRaisesTheCversion` and `TestAZooKeeperIsImportedAndThenReadBothWays`.

**Cost.** Two fields in a node's record. An import still deletes nothing, so the operator deletes what it names. Below version 7 the `cversion` is as it was, and only sequential nodes are known to be copies.
