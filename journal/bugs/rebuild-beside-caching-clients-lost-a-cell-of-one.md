# A cell of one with caching clients could not rebuild its store, and lost everything

## How it showed

Found by an independent test of [our own fix](check-of-the-store-needed-a-second-state.md), which was never released. One bit flipped in the manifest while clients came, read and went.
Three times of three the replica logged `cannot write a new store`, set its data aside and exited. No salvage could use that data.

## Cause

That fix made the export take its records a few at a time, by the means that saves use. Its first take also had whatever was still unsaved, including pages of the old interest log.
The fresh log is numbered from 0, so those pages stayed beside it, and the new store failed its check. The one test of exports never filled a page.

## Fix

`State.Export` first drops the unsaved changes. All that it writes then comes from its walk of the state.

One failure no longer ends a rebuild. If the export fails for any reason, the replica copies the records that its open store can still read, and checks those. That is all of them if only the manifest is damaged.
If the disk refuses a new store, log or label, the process keeps its memory and tries again, as it did for a full disk.

## Test

`TestExportIsTheSameWhateverIsUnsaved` rebuilds at random moments, at every cell version, amid saves and with unsaved changes of every kind.
The export must equal, byte for byte, one with nothing unsaved, and a replica that runs on from it must agree with one that never stopped. It fails without the fix, as does `TestCellOfOneOutlivesARebuildThatFailsOrComesAtAStop`.

## Cost

A cell of one whose data is damaged, and whose disk refuses writes, now waits for the operator instead of exiting.

## Still open

If the damage is to contents that are not in memory, neither source is whole. The other files then [need a salvage](lost-contents-cost-a-cell-of-one-its-other-files.md).
