# A subtree that came alone by another address outlasted its source

**Found by** an independent test of the operator's tools.

**How it showed.** The whole tree was imported from `zk1,zk2`, and then a new subtree from `zk1/service`, as in the manual. The ZooKeeper deleted `/service`.
The next import of the whole exited 0, and the copies stayed, with a queue's finished item.

**Cause.** An import took a node whose address mark was not its parent's for another ZooKeeper's. But the import of a new subtree sees no copy to take a mark from, and so uses its own address's.

**Fix.** A new copy takes its parent's mark and an old one keeps its own, so one source's marks differ only at the root of an import.
Such a root, and what came with it, is doubted if it has the same path and the source's parent has lost a child (`zkimport/origin.go`).
To doubt every such child was tried first. Then the import of a second ZooKeeper over a first could not be run again once it had stopped.

**Tests.** `TestADeletedSubtreeIsFoundThoughItCameAloneByAnotherAddress`. This was the third such case, so `TestNoImportSucceedsAndLeavesACopyOfADeletedNode` now imports random subtrees of a changing source,
by a new address each time. It found one more: a subtree that came alone, below a parent that was made again.

**Cost.** A second ZooKeeper's subtree, at its own path, now makes a later import of the first refuse if that parent has ever lost a child. Its subtrees can be imported one by one.
