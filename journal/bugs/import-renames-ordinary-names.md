# An import renamed ordinary files, and did not say so

**Found by** an independent review of the import.

**How it showed.** With `--rename-sequential`, a file such as `segment-00000000000000000042` got twenty more zeros.

**Cause.** Any twenty digits that were no higher than the export's revision counted as the cell's own.

**Fix.** Revisions stand for the time of day, and are far above counters and Unix times in milliseconds. The export's header gives the lowest number that may be a revision, if any name has a lower one. A file whose number is its instance lowers that bound, for a cell whose revisions were once small. The command prints each sequence that it has renamed.

To ask that every number be its file's instance would be exact, but for a queue that has itself been imported, which would then lose its order. A mark on each node's line would make earlier releases refuse the export.

**Test.** `TestAnOrdinaryNameThatEndsInTwentyDigitsIsNoItem`.

**Cost.** A name that a program has made from one of a cell's revisions is still taken for a sequential one, since an imported item looks the same. It is reported.
