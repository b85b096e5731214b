# An import left secrets readable

**Found by** an independent test of the operator's commands.

**How it showed.** A closed subtree was imported over an open copy. The files got the secrets and kept their open ACLs, and the command exited 0.

**Cause.** An export leaves out an ACL that is its directory's, and the plan took that for "leave it". No write was guarded by an ACL's generation. Lists were written in order of path, among the files that name them.

**Fix.** Reading an export gives every node its ACL. Each write is guarded by the ACL of its node, or of the directory from which it inherits. Lists lose members first and gain them last.
The first try did not guard the missing directories above the root, which the new test showed. See [the design](../imports.md).

**Test.** In `transfer`: `TestImportsOfRandomTreesOverOthers`, `TestAnACLThatIsOpenedAfterThePlanGetsNoSecret` and `TestNobodyIsLetInByTheOldListsAndTheNewFiles`.

**Cost.** Without `--overwrite`, a node with another ACL now stops the import. One more step for each directory in a transaction.
