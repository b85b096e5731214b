# Small files lowered the disk cap

**Found by** CI on a busy machine, where `TestFullCellRefusesGrowthAndDoesAllElse` once saw the cap fall from 12.0 MiB to 11.9 after 300 tiny writes.

**Cause.** A replica's capacity was the lengths of its files, plus the free room. The rest of each file's last block was in neither. That this caused the failure is inferred: the run's files were not kept.

**Fix.** Each file counts in whole blocks of 4 KiB.

**Test.** `TestSmallFilesDoNotLowerTheCapacity`.

**Cost.** None.
