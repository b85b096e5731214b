# A revert of a promoted copy redelivered a queue's item

**Found by** an independent test of the history and mirrors. It came with [the fix before](revert-took-a-name-for-a-queue-item.md).

**How it showed.** A revert brought back an item that had been consumed, and exited with 0, after `promote --keep-sequential`, or once the mirror's record had been deleted.

**Cause.** It took no number above the cell's revision for a sequential name, though that option keeps just those. And it took a record that is absent for one that never was.

**Fix.** A copied name is held to the source's revision, which is in the record. If the record is gone, or is newer than the file, the history says when there was one. A gap at the file's making leaves it unknown, and the file is skipped.

**Test.** `TestARevertOfAPromotedCopyBringsBackNoFinishedItem`.

**Cost.** A read, and a query of the history, for each directory above a file whose name ends in a large number.

**Left.** A caller who may not read the directory that had the deleted record is not shown its past, and takes the items for ordinary files. So does anybody, for a number that is still above the cell's revision, once the history has dropped the record's deletion.
