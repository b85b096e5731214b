# An import skipped the items of a directory that had been removed

**Found by** an independent test of the operator's commands.

**How it showed.** An import was interrupted, its directory was removed, and it was run again. It exited 0 with 2,511 items of 3,000.

**Cause.** [Its note](import-reorders-and-revives-items.md) was above that directory, so it took the items that it had made for finished.

**Fix.** It refuses if the directory of any such item is absent, or younger than the note, and says how to start afresh. Items that are deleted one by one cannot be told from those that were served.

**Test.** `TestAnImportDoesNotTakeTheItemsOfARemovedDirectoryForFinished`.

**Cost.** None.
