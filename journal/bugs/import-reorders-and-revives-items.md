# An import reordered a queue, and a second run served finished items again

**Found by** an independent test of the operator's commands.

**How it showed.** A waiting consumer took item 384 before item 0. After a killed import was run again, the steps of `Done` took effect twice.

**Cause.** Batches were committed in any order, and the plan could not tell an item that had yet to come from one that was finished.

**Fix.** Batches with sequential files go in turn, and each notes how far it has come in a file, which a later run reads. With no such note, an item that is absent before one that is there is refused.

**Test.** `TestAQueueServesEachItemOnceAndInOrderThoughItsImportKeepsStopping`.

**Cost.** A queue is imported one transaction at a time, where it was sixteen. The note is one more file until the import ends.
