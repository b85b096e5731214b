# A salvage took a passing failure of reads for damage

**Found by** reading the code, in an independent test of the operator's tools.

**How it showed.** Reads of a sound disk failed with EIO for two seconds. `backup --data --without-damaged-files` left out five files of five. A plain `backup --data` lacked the last five writes, with a `MISSING` line. Both exited 0.

**Cause.** The reads of contents, and the reading of the log's fragments, did not follow [the rule of 15 s](bad-sector-is-never-repaired.md).
And only an earlier reading of the log could give the warning that it was unreadable.

**Fix.** Both follow that rule. Contents are retried together (`storage.ReadEach`), since one bad block may hold thousands. A failure of either reading of the log is reported.

**Test.** `TestSalvageLosesNothingToAPassingFailureOfReads` begins the fault at each read in turn. `TestSalvageLeavesOutContentsThatTheDiskKeepsFailingToRead` is its control.

A test of the fix found that one failed `open` of a segment still lost its entries, with a warning. That is retried too (`TestSalvageLosesNothingToAPassingFailureToOpenTheLog`).
A second test found the same for want of descriptors or memory. The salvage now fails then (`TestSalvageFailsIfItLacksADescriptorForTheLog`).
That made `restore` pass over a neighbouring directory, and accept an incarnation that had been used, as a third test found. It now fails too (`TestRestoreDoesNotPassOverANeighbourForWantOfADescriptor`).
A fourth found that it had always passed over such a directory's labels and old addresses in the same way (`TestRestoreDoesNotPassOverANeighboursLabelsForWantOfADescriptor`).

**Cost.** On a disk that is truly bad, 15 s more for each segment that has a bad block, and 15 s for all the contents.

## A log whose end reads as zeros

The same test saw one short salvage with no warning, among 726 damaged directories. Its log had been overwritten with zeros to the end of a file.
Segments are zeroed ahead. So zeros from the start of a frame leave, byte for byte, the log of a replica that stopped there, and zeros from within a frame leave that of a power cut.
No rule for reading the directory can tell. It is a disk that was rolled back, which [the runbook](../../docs/runbook.md#salvage) says not to count.
The witness could tell, until the machine or the replica restarts. That was not built.
