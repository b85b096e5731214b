# A revert of several transactions opened files, or shut its caller out

**Found by** an independent review of the known issues, and an independent test of the history.

**How it showed.** A directory was opened between two transactions. The revert succeeded, and a stranger read 172 of 300 files that had always been closed.
A client's revert gave a directory its old, read-only ACL before its files, stopped at 128 of 400, and no repeat did more.

**Cause.** Steps went in the order of paths, and each was guarded only by its own node. By reading, lists of principals also gained their old members before the files had lost their new contents,
a file that was made meanwhile stayed unnoticed, and files could grow into a quota before others had shrunk.

**Fix.** [The order of a revert](../order-of-a-revert.md).

**Tests.** `TestARevertLeavesThePastStateOrChangesNothingAndOpensNothingOnTheWay` holds random trees, ACLs and lists to a model after every transaction. `revertseams_test.go` has the single cases.

**Cost.** The subtree is read three times, where it was read twice. Below cell version 9, a directory that gains nodes takes one of a transaction's 128 steps.
