# `export` dropped a ZooKeeper node's ACL

**Found by** an independent test of the operator's tools.

**How it showed.** A node that only ZooKeeper's ACL closed was exported as a file that anybody may read, and an import made such a file.

**Cause.** `export` refuses ZooKeeper's nodes, but knew them only by their children or their size.

**Fix.** If the root is a file, `export` tries to list it. That succeeds only for a ZooKeeper node, needs no other right, and works against every release. Any such node below the root has a parent that shows it.

**Test.** `TestAZooKeeperIsImportedAndThenReadBothWays`.

**Cost.** One more call to export a single file.
