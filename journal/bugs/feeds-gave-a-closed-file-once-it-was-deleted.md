# Feeds gave a closed file once it was deleted

**Found by** an independent test of purges and the history.

**How it showed.** A secret was put in an open directory, and closed. A stranger's feed from an earlier revision was refused, until the file was deleted too: then it gave the secret.
So did one through a directory that had been closed and removed. And after one transaction had closed and deleted a file, `get --at` gave it.

**Cause.** A feed tested today's rights by the nodes that still exist. A transaction kept only each path's first node and its last, so nothing recorded an ACL in between.

**Fix.** A change is also judged by the last readers of its node, and of each directory from the feed's root down, even if another node has the name now. They are in the feeds' record, whose index now has each path's changes of readers.
A transaction that changes a node's readers and deletes it adds an entry with no guards to that record, which release 0.8 passes over. From cell version 9 it also has a `set_acl` event before its `delete`. That takes a version since all replicas must number events alike.

Not chosen: a table of closed nodes that are gone, which would need a bound, and a way to travel between replicas. Nor ending every feed that is behind any change of readers.

**Tests.** `TestAFeedGivesNoContentsOfANodeThatEndedClosed` (against a model), `TestAFeedIsMissedIfItPassesAFileThatWasClosedAndDeleted`, `TestAFileThatOneTransactionClosesAndDeletesStaysClosed`.

**Cost.** A client's feed that is behind a change of readers looks into each later block's index for each deleted node that it meets, so its pages are shorter. If such a node's own changes of readers take over 8 MiB of the record, the feed is told `MISSED`.

**Left.** The history of a transaction from before version 9 lacks the ACL in between, and so does the feeds' record of a replica of 0.8.
