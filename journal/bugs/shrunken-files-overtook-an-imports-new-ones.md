# Shrunken files took the room of an import's earlier ones

**Found by** an independent test of [the last fix](import-over-anothers-files-stopped-at-its-quota.md).

**How it showed.** A tenant's import passed its check, and stopped at its quota after 1,076 of 1,200 files. Every rerun was refused.

**Cause.** Another's file that shrinks moves to the importer's account only while there is room. The plan counted in order, but a round commits in any order.

**Fix.** A transaction with such a file for which the plan had no room is committed alone.

**Test.** `TestShrunkenFilesOfAnothersDoNotTakeTheRoomOfEarlierOnes`.

**Cost.** A round trip for each such transaction.
