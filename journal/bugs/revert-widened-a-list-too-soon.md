# A revert gave a list its members back too soon

**Found by** an independent test of the history (the first case), and by reading (the others).

**How it showed.**
1. In a revert of over 16 lists, a list got its old members back while it still guarded another list, which they read until the revert came to it.
2. An ordinary or ephemeral file that was made under a list, while a long revert was writing, was opened to that list's old members.
3. A client's revert that stopped left a parent that it had made again with the writers of the directory above. A repeat found the parent there, and left it so.
4. A revert of lists with over 16,384 lines among them put them in one transaction, which the cell always refused.

**Cause.** Lists were restored in the order of their names. New files were looked for only before the first transaction. Parents got their last ACLs with the other directories, at the end. Lines were not counted.

**Fix.**
1. The lists that gain members come after all others. One of them whose present readers also gain members first gets its old readers, in a step of its own. No order alone would do, since two lists may guard each other.
2. The revert reads its subtree again before each later transaction that widens a list.
3. A parent gets its old ACL as soon as its one child is made.
4. The plan counts lines.

**Tests.** `TestARevertOfManyListsOpensNoListOnTheWay`, `TestARevertOpensNoFileThatIsMadeWhileItWrites`, `TestARevertThatStopsHasLeftNoParentWithWiderWriters`, `TestARevertOfLongListsKeepsToTheLinesOfATransaction`.

**Cost.** One more reading of the subtree, without contents, for each 16 lists that gain members.

**Left.** A file that is made between that reading and the transaction is as open as one that is made just after it. No guard can say that a subtree has no new file.
A chain of over 30 missing parents takes two transactions, and a stop between them can still leave one with wider writers.
