# An import from another root did not stop one that was held up

**Found by** an independent test of [the fix for runs with one root](late-commit-of-an-import-revived-items.md).

**How it showed.** An import of `/app` from a ZooKeeper was paused after 125 of a queue's 3,000 items. An import of `/app/q` brought the rest, and a consumer finished them. When the first went on, 2,875 came back.

**Cause.** Runs stopped each other only by their first write, to their own roots. So a run with the same root was not stopped either, if it had read the tree after that write.
Imports of exports had the same mistake: each root has its own note.

**Fix.** No guard can ask about a node's children, and the log's entries are fixed. So each transaction of an import from a ZooKeeper now writes the parents that it adds to, unchanged, and guarded by their generations.
An export's import refuses to make an item below the note of an unfinished import with another root, unless it is going on with its own.
Another independent test found that such a run was not stopped if it had made other nodes, but no item and so no note. The note now follows the root, if the importer may write there (`TestAnImportThatIsOvertakenBeforeItsFirstItemStops`).

| also considered | why not |
|---|---|
| Write each parent once, and then only check it | A run that read the tree after that write would still pass. |
| Set the parent's ACL of the cell's, unchanged | It is small, but feeds and watches take it for a change of rights. |
| One node for the whole mount, or a lock | Imports of separate subtrees would stop each other, or a repeat would wait for a dead command's session. |

**Tests.** `TestAHeldUpRunAddsNoItemOnceAnotherHasAddedAny`, `TestParentsThatAreWrittenAgainFitAndRemainCopies` and `TestNoImportMakesTheItemsOfAnUnfinishedOneWithAnotherRoot`.

**Cost.** A parent's data is sent again with each transaction of its children, and its data watches fire. A client that sets its data or ACL stops the import.
An export's unfinished import holds up those of other queues within its root.

**Still open** (`TestKnownIssueRunThatCannotWriteAParentDoesNotStopAnother`).

- A run does not write the parent of its root, so it leaves no trace once that root is deleted.
- A parent is only checked if it does not fit in a request with its child, or below cell version 7, where to write it could undo a client's `setACL`.
- Some cases of an export's import remain after [a later fix](imports-did-not-see-each-others-notes.md).
