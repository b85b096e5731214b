# A salvage failed on a table's last sector, and after a wrong mend

Both were found by an independent test of [the salvage of a damaged block](damaged-block-cost-a-cell-of-one-every-node.md).

**The last sector.** Pebble opens no table without its footer and properties, so damage there failed the whole salvage, though every record was sound.
To call the table a gap would lose all that is older in its range, which is often everything. So `storage/tableend.go` finds the index by its header and checksum, and makes a new end in memory. Nothing is lost.
It knows the layout of Pebble's footer, and its test fails if that changes.

**The wrong mend.** One garbage in about a thousand passes for one wrong byte. The state's sum would have caught it, but Pebble or the decoder met it first, and panicked or blamed a later release.
Now any failure of a read after a mend counts as damage (`readGuesses`), so the salvage goes on without mending.

**Tests.** `TestSalvageLosesNothingToTheLastSectorOfEveryTable`, `TestTableWithADamagedEndIsReadWholeOrNotAtAll` and `TestSalvageSurvivesGarbageThatPassesForOneWrongByte`.

**What is left.** Damage that reaches the index still costs the table (`TestKnownIssueTableWithADamagedIndexCannotBeRead`). An index could be made from the blocks of records, but nothing would show that the last of those had been found.
